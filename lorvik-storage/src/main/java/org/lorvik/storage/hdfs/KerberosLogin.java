package org.lorvik.storage.hdfs;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.apache.hadoop.security.UserGroupInformation;

/** Repeats a login that found no ticket. Hadoop renews only a login that has succeeded once. */
final class KerberosLogin {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private static long nextAttemptNanos = System.nanoTime();
  private static boolean hasSucceeded;

  private KerberosLogin() {}

  /** Returns the user that a new file system would have. A file system keeps its user. */
  static synchronized UserGroupInformation refreshUser() throws IOException {
    UserGroupInformation user = UserGroupInformation.getLoginUser();
    hasSucceeded = hasSucceeded || hasTicket(user);
    if (!hasSucceeded
        && UserGroupInformation.isSecurityEnabled()
        && System.nanoTime() - nextAttemptNanos >= 0) {
      // Unlike loginUserFromSubject, getLoginUser also starts the ticket's renewal.
      UserGroupInformation.setLoginUser(null);
      try {
        UserGroupInformation newUser = UserGroupInformation.getLoginUser();
        user = hasTicket(newUser) ? newUser : user;
      } finally {
        UserGroupInformation.setLoginUser(user);
        nextAttemptNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
      }
    }
    return user;
  }

  private static boolean hasTicket(UserGroupInformation user) {
    return Objects.requireNonNullElse(user.getRealUser(), user).hasKerberosCredentials();
  }
}
