package org.lorvik.engine.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lorvik.engine.proto.JobData;
import org.lorvik.engine.proto.JobSpec;
import org.lorvik.storage.AbsentStorageException;
import org.lorvik.storage.FileStorage;
import org.lorvik.storage.GuardedStorage;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageGuard;

class JobSchedulerTest {
  @ParameterizedTest
  @CsvSource({
    "run { input { location: 'file:/a/out' } }, true",
    "run { input { location: 'file:/a' } }, true",
    "import_graph { vertex_file_location: 'file:/a/out/part-00000' }, true",
    "run { input { location: 'file:/a/o*' } }, true",
    "run { input { location: 'file:/a/*/part-0000[1-7].csv' } }, true",
    "run { input { location: 'file:/a/*/edges.csv' } }, false",
    "run { program { source_file { location: 'file:/a' } } }, true",
    "run { program { vertex_values { location: 'file:/a/out' } } }, true",
    "output_location: 'file:/a/out', true",
    "output_location: 'file:/a/out2' run { input { location: 'file:/a/o' } }, false",
    "output_location: 'file:/b' generate {}, false"
  })
  void detectsUseOfAnotherJobsOutput(String job, boolean expected) throws Exception {
    JobSpec writer = JobSpec.newBuilder().setOutputLocation("file:/a/out").build();

    JobSpec other =
        JobSpec.newBuilder()
            .setOutputLocation("file:/other")
            .mergeFrom(TextFormat.parse(job, JobSpec.class))
            .build();

    assertConflict(new InMemoryStorage(), writer, other, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "latest, results/, latest, true",
    "latest, results/day-2, latest, true",
    "latest, results, latest/day-*, true",
    "in/a/link, ../../results, in, true",
    "in/a/link, ../../results/day-2, in, true",
    "in/a/link, ../../results, in/*/l*/day-?, true",
    "in/a/link, ../../results, in/*/l*/day-1, false",
    "in/a/_link, ../../results, in, false",
    "in/a/link, .., in, false"
  })
  void followsLinksToUnwrittenOutput(
      String link, String target, String input, boolean expected, @TempDir Path root)
      throws Exception {
    Files.createDirectories(root.resolve("results"));
    Files.createDirectories(root.resolve("in/a"));
    // Path would remove a trailing slash.
    assertThat(new ProcessBuilder("ln", "-s", target, root + "/" + link).start().waitFor())
        .isZero();
    JobSpec writer =
        JobSpec.newBuilder().setOutputLocation("file:" + root + "/results/day-2").build();
    JobSpec.Builder reader = JobSpec.newBuilder().setOutputLocation("file:" + root + "/other");
    reader.getImportGraphBuilder().setLocation("file:" + root + "/" + input);

    assertConflict(new FileStorage(), writer, reader.build(), expected);
  }

  @ParameterizedTest
  @CsvSource({"out, false", "in/out, true"})
  void linkCycleBlocksOnlyOverlappingJob(String output, boolean expected, @TempDir Path root)
      throws Exception {
    Path input = Files.createDirectory(root.resolve("in"));
    Files.createSymbolicLink(input.resolve("link"), Path.of("link"));
    JobSpec.Builder reader = JobSpec.newBuilder().setOutputLocation("file:" + root + "/other");
    reader.getImportGraphBuilder().setLocation("file:" + input);
    JobSpec writer = JobSpec.newBuilder().setOutputLocation("file:" + root.resolve(output)).build();

    assertConflict(new FileStorage(), writer, reader.build(), expected);
  }

  @ParameterizedTest
  @CsvSource({"'', false", "tsv, false", "parquet, false", "csv, true"})
  void globMatchesOnlyOutputOfItsFormat(String format, boolean expected) {
    JobSpec.Builder writer = JobSpec.newBuilder().setOutputLocation("file:/data/ranks");
    writer.getRunBuilder().setOutputFormat(format);
    JobSpec.Builder reader = JobSpec.newBuilder().setOutputLocation("file:/other");
    reader.getImportGraphBuilder().setLocation("file:/data/*/*.csv");

    assertConflict(new InMemoryStorage(), writer.build(), reader.build(), expected);
  }

  @ParameterizedTest
  @CsvSource({
    "mem:/target, true, mem:/other, true",
    "mem:/target, true, mem:/target, false",
    "mem:/target, true, mem:/share/edges, false",
    "mem:/target, false, mem:/other, false",
    "'', true, mem:/other, false",
    "'', true, mem:/file, true",
    "'', true, mem:/graph, true",
    "'', true, mem:/completed, true",
    "'', true, mem:/directory, false",
    "'', false, mem:/file, false"
  })
  void overtakesJobOnAbsentShareIfItsLocationsAreKnown(
      String claimedLocation, boolean hasGraph, String nextInput, boolean expected)
      throws Exception {
    Storage files = new InMemoryStorage();
    for (String name :
        List.of("file", "graph/graph.manifest", "completed/_SUCCESS", "directory/a")) {
      files.writeFile("mem:/" + name, new byte[1]);
    }
    StorageGuard guard =
        new StorageGuard() {
          @Override
          public boolean coversLocation(String location) {
            return location.startsWith("mem:/share");
          }

          @Override
          public void checkPresence(String location) throws AbsentStorageException {
            throw new AbsentStorageException(location, "not mounted");
          }
        };
    JobData.Builder paused = JobData.newBuilder();
    paused
        .getSpecBuilder()
        .setOutputLocation("mem:/share/link")
        .getRunBuilder()
        .getInputBuilder()
        .setLocation("mem:/share/edges");
    paused.getClaimBuilder().setResolvedLocation(claimedLocation);
    if (hasGraph) {
      paused.getGraphBuilder().setVertexCount(1);
    }
    JobData.Builder next = JobData.newBuilder();
    next.getSpecBuilder()
        .setOutputLocation("mem:/next")
        .getImportGraphBuilder()
        .setLocation(nextInput);

    assertThat(isSecondJobIndependent(new GuardedStorage(files, guard), List.of(paused, next)))
        .isEqualTo(expected);
  }

  private static boolean isSecondJobIndependent(Storage storage, List<JobData.Builder> queue) {
    List<JobData> jobs =
        List.of(queue.get(0).setNumber(1).build(), queue.get(1).setNumber(2).build());
    return Set.of().equals(JobDependencies.findPrerequisites(storage, jobs).get(2L));
  }

  private static void assertConflict(
      Storage storage, JobSpec first, JobSpec second, boolean expected) {
    for (List<JobSpec> queue : List.of(List.of(first, second), List.of(second, first))) {
      assertThat(
              isSecondJobIndependent(
                  storage, queue.stream().map(spec -> JobData.newBuilder().setSpec(spec)).toList()))
          .isEqualTo(!expected);
    }
  }
}
