package org.lorvik.storage.hdfs;

import java.io.IOException;
import org.apache.hadoop.security.UserGroupInformation;
import org.lorvik.storage.Locations;

/** Identifies a cached Hadoop client. */
record FileSystemKey(String scheme, String authority, UserGroupInformation user) {
  static FileSystemKey createKey(String location) throws IOException {
    try {
      return new FileSystemKey(
          Locations.getScheme(location),
          Locations.getAuthority(location),
          KerberosLogin.refreshUser());
    } catch (IOException exception) {
      throw HdfsStorage.translateInitializationFailure(exception);
    }
  }
}
