package org.lorvik.engine.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.ratis.util.function.CheckedRunnable;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lock in storage on one member id. Any two majorities share an id, so a copy of a running
 * cluster gets no majority, even if storage is all that it shares with the original.
 *
 * <p>The file {@code owner} names a data directory, its addresses and its machine. Any other
 * process writes the file {@code claim}, which a running owner deletes. If the claim remains, the
 * claimant becomes the owner, and a former owner that resumes exits. A poll that finds no claim
 * gives the owner a lease, without which it changes no file.
 */
final class MemberLock implements StorageGuard {
  /** Another process runs with this member's id. */
  static final class LockedException extends IOException {
    private static final long serialVersionUID = 1;

    LockedException(String message) {
      super(message);
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(MemberLock.class);
  private static final long POLL_INTERVAL_MILLIS = 1000;

  /** A count instead of a timeout, so that slow storage gives the owner more time. */
  private static final int CLAIM_POLL_COUNT = 5;

  /** Shorter than the polls of a claimant. */
  private static final long LEASE_NANOS = Duration.ofSeconds(3).toNanos();

  private final ConsensusOptions options;
  private final LongSupplier nanoClock;
  private final Storage storage;
  private final CheckedRunnable<IOException> mountCheck;
  private final String ownerLocation;
  private final String claimLocation;
  private final String localName;
  private volatile long leaseEndNanos;

  /** {@code mountCheck} throws while the storage is unmounted. */
  MemberLock(
      ConsensusOptions options,
      Storage storage,
      CheckedRunnable<IOException> mountCheck,
      LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    leaseEndNanos = nanoClock.getAsLong();
    this.options = options;
    this.storage = storage;
    this.mountCheck = mountCheck;
    String directory =
        "%s/identities/locks/%s/%s"
            .formatted(options.storageLocation(), options.clusterId(), options.memberId());
    ownerLocation = directory + "/owner";
    claimLocation = directory + "/claim";
    // The file lock on the data directory excludes a second process with this name.
    localName =
        "%s (address %s, bound to %s, boot id %s)"
            .formatted(
                options.directory().toAbsolutePath(),
                options.addressesById().get(options.memberId()),
                options.bindAddress().getHostString(),
                options.bootId())
            .replace("/<unresolved>", "");
  }

  /** Throws {@link LockedException} if another owner runs. Waits only if there is another owner. */
  void checkAvailable() throws IOException {
    Optional<String> owner = readOtherName(ownerLocation);
    if (owner.isEmpty()) {
      return;
    }
    LOGGER.info("checking that coordinator {} has stopped in {}", options.memberId(), owner.get());
    writeLocalName(claimLocation);
    for (int pollCount = 0; pollCount < CLAIM_POLL_COUNT; pollCount++) {
      try {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while polling " + claimLocation);
      }
      Optional<String> claimant = readName(claimLocation);
      if (!claimant.equals(Optional.of(localName))) {
        mountCheck.run();
        throw createLockedException(claimant.orElse(owner.get()));
      }
    }
  }

  /** Follows {@link #checkAvailable}. The owner's own restart writes nothing. */
  void acquireLock() throws IOException {
    if (!readName(ownerLocation).equals(Optional.of(localName))) {
      writeLocalName(ownerLocation);
    }
  }

  /** Deletes other processes' claims until {@code isClosed} or the loss of the lock. */
  void monitorLock(BooleanSupplier isClosed, Consumer<IOException> onLost) {
    while (!isClosed.getAsBoolean()) {
      try {
        Thread.sleep(POLL_INTERVAL_MILLIS);
        pollLock();
      } catch (LockedException exception) {
        onLost.accept(exception);
        return;
      } catch (IOException | RuntimeException exception) {
        LOGGER.debug("cannot poll {}, retrying", ownerLocation, exception);
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  @Override
  public boolean coversLocation(String location) {
    return false;
  }

  @Override
  public void checkPresence(String location) {}

  @Override
  public void checkChange() throws IOException {
    if (nanoClock.getAsLong() - leaseEndNanos >= 0) {
      try {
        pollLock();
      } catch (IOException exception) {
        throw new IOException(
            "cannot confirm the coordinator's lock: " + exception.getMessage(), exception);
      }
    }
  }

  private void pollLock() throws IOException {
    long startNanos = nanoClock.getAsLong();
    Optional<String> claimant = readOtherName(claimLocation);
    Optional<String> owner = readName(ownerLocation);
    if (owner.isEmpty()) {
      mountCheck.run();
      // The storage may have been mounted since the first read.
      owner = readName(ownerLocation);
    } else if (claimant.isEmpty() && owner.get().equals(localName)) {
      leaseEndNanos = startNanos + LEASE_NANOS;
    }
    if (!owner.orElse(localName).equals(localName)) {
      throw createLockedException(owner.get());
    }
    if (claimant.isPresent()) {
      storage.deleteRecursively(claimLocation);
      LOGGER.warn("refused a second coordinator {} in {}", options.memberId(), claimant.get());
    }
  }

  private LockedException createLockedException(String ownerName) {
    return new LockedException(
        ("coordinator %s of the cluster in %s already runs in %s. Give each coordinator its own"
                + " id, and stop a cluster before starting a copy of it")
            .formatted(options.memberId(), options.storageLocation(), ownerName));
  }

  private void writeLocalName(String location) throws IOException {
    mountCheck.run();
    storage.writeFile(location, localName.getBytes(UTF_8));
  }

  private Optional<String> readOtherName(String location) throws IOException {
    return readName(location).filter(name -> !name.equals(localName));
  }

  private Optional<String> readName(String location) throws IOException {
    try {
      return Optional.of(new String(storage.readFile(location), UTF_8));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }
}
