package org.lorvik.engine.job;

import java.io.IOException;
import org.lorvik.storage.AbsentStorageException;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageGuard;

/**
 * Finds the cluster's storage absent while its nonce is missing. A {@code file:} share may also
 * hold inputs and outputs, so its nonce covers every {@code file:} location.
 */
public final class NonceGuard implements StorageGuard {
  private static final String SUFFIX = "/nonce";

  private final Storage storage;
  private volatile String nonceLocation = "";

  public NonceGuard(Storage storage) {
    this.storage = storage;
  }

  public static String getNonceLocation(String clusterDirectory) {
    return clusterDirectory + SUFFIX;
  }

  /** Starts the checks. {@code location} is that of a nonce that has been written. */
  public void setNonceLocation(String location) {
    nonceLocation = location;
  }

  @Override
  public boolean coversLocation(String location) {
    String nonce = nonceLocation;
    if (nonce.isEmpty() || location.equals(nonce)) {
      return false;
    }
    int prefixLength = 1 + (nonce.contains("://") ? nonce.lastIndexOf('/') : nonce.indexOf('/'));
    return location.regionMatches(0, nonce, 0, prefixLength);
  }

  @Override
  public void checkPresence(String location) throws IOException {
    String nonce = nonceLocation;
    boolean isMissing;
    try {
      isMissing = storage.getStatus(nonce).isEmpty();
    } catch (IOException exception) {
      throw new AbsentStorageException(nonce, exception);
    }
    if (isMissing) {
      throw new AbsentStorageException(
          nonce,
          ("the cluster's file %s is missing; mount the storage, or, if its content is lost, create"
                  + " that file with the name of its directory as the only content")
              .formatted(nonce));
    }
  }
}
