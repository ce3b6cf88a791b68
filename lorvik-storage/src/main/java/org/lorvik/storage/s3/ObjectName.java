package org.lorvik.storage.s3;

import org.lorvik.storage.Locations;

/** The bucket and key of a location. The key of a bucket's root is empty. */
record ObjectName(String bucket, String key) {
  static ObjectName parseLocation(String location) {
    return new ObjectName(Locations.getAuthority(location), Locations.getRelativePath(location));
  }

  /** Returns the prefix of all keys below this location. */
  String getPrefix() {
    return key.isEmpty() ? "" : key + "/";
  }
}
