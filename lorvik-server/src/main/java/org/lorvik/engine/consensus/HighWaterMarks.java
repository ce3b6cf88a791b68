package org.lorvik.engine.consensus;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.lorvik.storage.CorruptFileException;
import org.lorvik.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory in durable storage with one increasing mark per member, such as the last entry that
 * it committed as the leader. Each member writes only its own file, so none can lower the maximum.
 */
final class HighWaterMarks implements AutoCloseable {
  /** Precedes every log entry. */
  static final TermIndex NO_ENTRY = TermIndex.valueOf(0, -1);

  private static final Logger LOGGER = LoggerFactory.getLogger(HighWaterMarks.class);
  private static final long WRITE_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long OUTAGE_SECONDS = 5;

  private final ConsensusOptions options;
  private final String directory;
  private final Storage storage;
  private final CheckedRunnable<IOException> mountCheck;
  private final CheckedRunnable<IOException> lockCheck;
  private final Thread writer =
      Thread.ofPlatform().name("high-water-mark").daemon().unstarted(this::writeMarks);
  private Runnable onWritten = () -> {};
  private TermIndex requestedMark = NO_ENTRY;
  private volatile TermIndex writtenMark = NO_ENTRY;
  private long nextWriteNanos = System.nanoTime();
  private boolean isUrgent;
  private volatile @Nullable String writeError;
  private volatile @Nullable Long writeStartNanos;
  private boolean isFenced;
  private boolean isClosed;

  /**
   * {@code mountCheck} throws while {@code directory} is below an empty mount point, and {@code
   * lockCheck} while another process has this member's id.
   */
  HighWaterMarks(
      ConsensusOptions options,
      Storage storage,
      String directory,
      CheckedRunnable<IOException> mountCheck,
      CheckedRunnable<IOException> lockCheck) {
    this.lockCheck = lockCheck;
    this.mountCheck = mountCheck;
    this.directory = directory;
    this.options = options;
    this.storage = storage;
  }

  void startWriter(Runnable writeListener) {
    onWritten = writeListener;
    writer.start();
  }

  /**
   * Returns the highest intact mark, and passes the error of each other one to {@code onDamaged}.
   */
  TermIndex readHighestMark(Consumer<CorruptFileException> onDamaged) throws IOException {
    mountCheck.run();
    TermIndex highestMark =
        readHighestMark(storage, directory, options.addressesById().keySet(), onDamaged);
    mountCheck.run();
    return highestMark;
  }

  static TermIndex readHighestMark(
      Storage storage,
      String directory,
      Set<String> memberIds,
      Consumer<CorruptFileException> onDamaged)
      throws IOException {
    TermIndex highestMark = NO_ENTRY;
    for (String memberId : memberIds) {
      try {
        highestMark = selectLater(highestMark, readMark(storage, getLocation(directory, memberId)));
      } catch (CorruptFileException exception) {
        onDamaged.accept(exception);
      }
    }
    return highestMark;
  }

  /**
   * Returns the cause if the last write has failed, or the running one has not returned for long.
   */
  Optional<String> findOutage() {
    Long startNanos = writeStartNanos;
    if (startNanos != null && System.nanoTime() - startNanos > SECONDS.toNanos(OUTAGE_SECONDS)) {
      return Optional.of(
          "a write to %s has not returned for %d s".formatted(directory, OUTAGE_SECONDS));
    }
    return Optional.ofNullable(writeError);
  }

  /** Writes {@code entry} or a later mark, at once or else within the write interval. */
  synchronized void requestWrite(TermIndex entry, boolean isAwaited) {
    boolean wasIdle = requestedMark.equals(writtenMark);
    requestedMark = selectLater(requestedMark, entry);
    isUrgent |= isAwaited;
    if (wasIdle || isAwaited) {
      notifyAll();
    }
  }

  TermIndex getWrittenMark() {
    return writtenMark;
  }

  /** Writes the requested mark, unless storage takes longer than the write interval. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    try {
      NANOSECONDS.timedJoin(writer, WRITE_INTERVAL_NANOS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    writer.interrupt();
  }

  private static TermIndex readMark(Storage storage, String location) throws IOException {
    try {
      return ConsensusFile.decodeFile(
              location, ConsensusFile.MARK_MAGIC, storage.readFile(location))
          .entry();
    } catch (NoSuchFileException _) {
      return NO_ENTRY;
    }
  }

  private void writeMarks() {
    try {
      // Ahead of the first write, which a failover waits for.
      fenceEarlierWrites();
    } catch (IOException | RuntimeException _) {
      // The first write retries it and reports the failure.
    }
    try {
      while (awaitWriteTime()) {
        writeRequestedMark();
      }
    } catch (InterruptedException _) {
      // The member is closed.
    }
  }

  private synchronized boolean awaitWriteTime() throws InterruptedException {
    while (!isClosed) {
      long remainingNanos = nextWriteNanos - System.nanoTime();
      if (requestedMark.equals(writtenMark)) {
        wait();
      } else if (remainingNanos > 0 && (!isUrgent || writeError != null)) {
        NANOSECONDS.timedWait(this, remainingNanos);
      } else {
        return true;
      }
    }
    return writeError == null && !requestedMark.equals(writtenMark);
  }

  private void writeRequestedMark() {
    TermIndex mark;
    synchronized (this) {
      mark = requestedMark;
      isUrgent = false;
      nextWriteNanos = System.nanoTime() + WRITE_INTERVAL_NANOS;
    }
    writeStartNanos = System.nanoTime();
    try {
      fenceEarlierWrites();
      storage.replaceFile(
          getLocation(directory, options.memberId()),
          new ConsensusFile(mark, new byte[0]).encodeFile(ConsensusFile.MARK_MAGIC));
      mountCheck.run();
      // A copy that takes the lock after this check reads the mark.
      lockCheck.run();
      writeError = null;
      writtenMark = mark;
      onWritten.run();
    } catch (IOException | RuntimeException exception) {
      if (writeError == null) {
        LOGGER.warn("cannot write the high-water mark, retrying: {}", exception.toString());
      }
      writeError = String.valueOf(exception.getMessage());
      isFenced = false;
    } finally {
      writeStartNanos = null;
    }
  }

  /** Deletes the files of interrupted writes, whose delayed rename would lower the mark. */
  private void fenceEarlierWrites() throws IOException {
    mountCheck.run();
    lockCheck.run();
    if (!isFenced) {
      storage.deleteUncommittedFiles(getMemberDirectory(directory, options.memberId()));
      isFenced = true;
    }
  }

  static TermIndex selectLater(TermIndex first, TermIndex second) {
    return first.compareTo(second) >= 0 ? first : second;
  }

  private static String getLocation(String directory, String memberId) {
    return getMemberDirectory(directory, memberId) + "/mark";
  }

  /** In a shared directory, two members could fence each other's slow writes without end. */
  private static String getMemberDirectory(String directory, String memberId) {
    return directory + "/" + memberId;
  }
}
