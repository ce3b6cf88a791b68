package org.lorvik.testing.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lorvik.testing.cluster.FileTrees;
import org.lorvik.testing.cluster.HeapHistogram;
import org.lorvik.testing.faults.ResourceUsage.Resource;

/** Measures local processes and directories. Each sample is printed and added to {@code usage}. */
record ResourceSampler(ResourceUsage usage) {
  /** The dead space that a full collection has not compacted. */
  private static final Pattern FILLER_ROW = Pattern.compile("(\\d+) +\\S+\\.FillerElement;");

  void sampleProcess(String owner, long pid) throws IOException {
    Path directory = Path.of("/proc/" + pid);
    String status = Files.readString(directory.resolve("status"));
    Map<Resource, Long> sample = new EnumMap<>(Resource.class);
    sample.put(Resource.THREADS, parseNumber(status, "Threads:"));
    sample.put(Resource.ANONYMOUS_RESIDENT_BYTES, parseNumber(status, "RssAnon:") << 10);
    try (Stream<Path> descriptors = Files.list(directory.resolve("fd"));
        Stream<String> mappings = Files.lines(directory.resolve("maps"))) {
      sample.put(Resource.FILE_DESCRIPTORS, descriptors.count());
      sample.put(Resource.MEMORY_MAPPINGS, mappings.count());
    }
    // This is last, because its garbage collection closes unreachable files.
    String histogram = HeapHistogram.readHistogram(pid);
    Matcher filler = FILLER_ROW.matcher(histogram);
    long fillerBytes = filler.find() ? Long.parseLong(filler.group(1)) : 0;
    sample.put(Resource.LIVE_HEAP_BYTES, parseNumber(histogram, "Total +\\d+") - fillerBytes);
    addSample(owner, sample);
  }

  void sampleDirectory(String owner, Path directory) {
    List<Path> files = FileTrees.listFiles(directory, "");
    Map<Resource, Long> sample = new EnumMap<>(Resource.class);
    sample.put(Resource.FILES, (long) files.size());
    sample.put(Resource.FILE_BYTES, files.stream().mapToLong(file -> file.toFile().length()).sum());
    addSample(owner, sample);
  }

  private void addSample(String owner, Map<Resource, Long> sample) {
    System.out.println("sample " + System.currentTimeMillis() + " " + owner + " " + sample);
    sample.forEach((resource, value) -> usage.addSample(owner, resource, value));
  }

  private static long parseNumber(String text, String prefixPattern) throws IOException {
    Matcher matcher = Pattern.compile("(?m)^" + prefixPattern + "\\s+(\\d+)").matcher(text);
    if (!matcher.find()) {
      throw new IOException("no line matches '" + prefixPattern + "' in: " + text);
    }
    return Long.parseLong(matcher.group(1));
  }
}
