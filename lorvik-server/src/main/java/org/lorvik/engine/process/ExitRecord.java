package org.lorvik.engine.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lorvik.engine.proto.ProcessExit;

/**
 * The files in a worker's data directory that tell whether its last process caused its own exit.
 *
 * <p>It did if an {@link ExitHooks exit hook} has cleared the marker, or if the kernel's count of
 * OOM kills exceeds the one that the process last recorded.
 */
final class ExitRecord {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);
  private static final Pattern RECORD_PATTERN =
      Pattern.compile("([0-9]{1,18}) ([0-9]{1,18}) (\\S+) ([0-9]{1,18})\n");
  private static final Pattern OOM_KILL_PATTERN = Pattern.compile("(?m)^oom_kill ([0-9]{1,18})$");

  private final Path recordFile;
  private final Path markerFile;
  private final Path vmstatFile;
  private long recordedOomKillCount = -1;

  ExitRecord(Path dataDirectory) {
    this(dataDirectory, Path.of("/proc/vmstat"));
  }

  ExitRecord(Path dataDirectory, Path vmstatFile) {
    this.recordFile = dataDirectory.resolve("lorvik-exit-record");
    this.markerFile = dataDirectory.resolve("lorvik-exit-marker");
    this.vmstatFile = vmstatFile;
  }

  Path getMarkerFile() {
    return markerFile;
  }

  /** Returns the exit of the recorded process, unless the record is missing or unreadable. */
  Optional<ProcessExit> readExit() {
    try {
      // The reverse of recordStart's order, which another process may be running.
      boolean isMarkerCleared = isMarkerCleared();
      Matcher fields = RECORD_PATTERN.matcher(Files.readString(recordFile));
      if (!fields.matches()) {
        return Optional.empty();
      }
      // A power loss can also leave an empty marker.
      boolean isSameBoot = fields.group(3).equals(ProcessIdentity.readBootId());
      boolean hasOomKill = readOomKillCount() > Long.parseLong(fields.group(4));
      return Optional.of(
          ProcessExit.newBuilder()
              .setPid(Long.parseLong(fields.group(1)))
              .setStartTicks(Long.parseLong(fields.group(2)))
              .setIsInternal(isSameBoot && (isMarkerCleared || hasOomKill))
              .build());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Replaces the record of the previous process. */
  void recordStart(ProcessIdentity process) throws IOException {
    Files.deleteIfExists(recordFile);
    Files.writeString(markerFile, "running\n");
    refreshRecord(process);
  }

  /** Keeps the OOM kills of other processes from counting. Returns when interrupted. */
  void refreshPeriodically(ProcessIdentity process) {
    while (true) {
      try {
        Thread.sleep(REFRESH_INTERVAL);
        refreshRecord(process);
      } catch (IOException _) {
        // The next iteration repeats the write.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  void refreshRecord(ProcessIdentity process) throws IOException {
    long count = readOomKillCount();
    if (count > recordedOomKillCount) {
      // The text never shrinks, and without a truncation an exit cannot leave the file empty.
      Files.writeString(
          recordFile,
          process.pid() + " " + process.startTicks() + " " + process.bootId() + " " + count + "\n",
          CREATE,
          WRITE);
      recordedOomKillCount = count;
    }
  }

  private boolean isMarkerCleared() throws IOException {
    try {
      return Files.size(markerFile) == 0;
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  /** Returns 0 if the kernel does not provide the count. */
  private long readOomKillCount() throws IOException {
    Matcher line =
        OOM_KILL_PATTERN.matcher(Files.isReadable(vmstatFile) ? Files.readString(vmstatFile) : "");
    return line.find() ? Long.parseLong(line.group(1)) : 0;
  }
}
