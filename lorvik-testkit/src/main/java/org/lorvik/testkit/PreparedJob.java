package org.lorvik.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.master.RecordBuilder;
import org.lorvik.engine.program.ProgramClass;
import org.lorvik.engine.program.ProgramColumns;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.RunSpec;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.storage.FileStatus;
import org.lorvik.storage.Storage;

/** A job whose graph is imported, and that can run any number of times. */
record PreparedJob(Storage storage, RunSpec run, ProgramClass programClass, PreparedGraph graph) {
  private static final String RUN_DIRECTORY = "mem:/run";

  int getPartitionCount() {
    return graph.getPartitionCostsCount();
  }

  /** Runs the job. With crashes, a worker and the master are replaced after every superstep. */
  LocalResult runOnWorkers(int workerCount, boolean hasCrashes) throws IOException {
    List<SuperstepRecord> records = new ArrayList<>();
    ProgramClass.Instance master = createMaster();
    try (InProcessCluster cluster = new InProcessCluster(this, workerCount)) {
      cluster.startWorkers();
      while (records.isEmpty() || !records.getLast().getHalted()) {
        int superstep = records.size();
        if (run.getSuperstepLimit() > 0 && superstep > run.getSuperstepLimit()) {
          throw new JobFailedException(
              "the job had not halted after superstep %d; see setSuperstepLimit"
                  .formatted(run.getSuperstepLimit()));
        }
        SuperstepRecord previous = records.isEmpty() ? null : records.getLast();
        List<ShardReport> reports = cluster.runSuperstep(previous);
        records.add(
            RecordBuilder.buildRecord(master, graph, previous, reports)
                .setDigest(reports.stream().mapToLong(ShardReport::getDigest).sum())
                .build());
        if (hasCrashes) {
          crashWorker(cluster, superstep % workerCount, records, reports);
          master = createMaster();
        }
      }
      cluster.writeOutput(RUN_DIRECTORY + "/output");
      return new LocalResult(
          master.schema().getColumns().getOutputColumns().stream()
              .map(ProgramColumns.Column::name)
              .toList(),
          readValues(RUN_DIRECTORY + "/output"),
          records);
    } finally {
      storage.deleteRecursively(RUN_DIRECTORY);
    }
  }

  private ProgramClass.Instance createMaster() {
    ProgramClass.Instance master = programClass.createInstance();
    return master;
  }

  /** Replaces a worker, and takes a checkpoint afterwards if one is due. */
  private void crashWorker(
      InProcessCluster cluster,
      int worker,
      List<SuperstepRecord> records,
      List<ShardReport> reports)
      throws IOException {
    int superstep = records.size() - 1;
    if (cluster.recoverWorker(worker, records).getDigest() != reports.get(worker).getDigest()) {
      throw DeterminismCheck.createError(
          this,
          "after a crash",
          "superstep %d gave other messages, aggregates or bytes values when it was recomputed"
              .formatted(superstep));
    }
    if (superstep > 0 && superstep % run.getCheckpointInterval() == 0) {
      cluster.takeCheckpoint(superstep, RUN_DIRECTORY + "/checkpoint-" + superstep);
    }
  }

  private SortedMap<Long, String> readValues(String directory) throws IOException {
    SortedMap<Long, String> values = new TreeMap<>();
    for (FileStatus file : storage.listDirectory(directory)) {
      new String(storage.readFile(file.location()), UTF_8)
          .lines()
          .map(line -> line.split("\t", 2))
          .forEach(fields -> values.put(Long.parseLong(fields[0]), fields[1]));
    }
    return values;
  }
}
