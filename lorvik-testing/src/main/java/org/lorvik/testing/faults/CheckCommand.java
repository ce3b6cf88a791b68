package org.lorvik.testing.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.lorvik.client.JobStatus;
import org.lorvik.storage.RoutingStorage;
import org.lorvik.testing.history.History;
import org.lorvik.testing.history.OutputSnapshot;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "check", description = "Checks recorded histories against the promises.")
final class CheckCommand implements Callable<Integer> {
  @CommandLine.Parameters(arity = "1..*", paramLabel = "HISTORY", description = "History files.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--read-outputs",
      description = "Reads each job's output again, for example after a power loss.")
  private boolean readsOutputs;

  @Override
  public Integer call() throws IOException {
    Report report = new Report();
    try (RoutingStorage storage = new RoutingStorage()) {
      for (Path file : files) {
        History history = History.readFile(file);
        if (readsOutputs) {
          String output =
              history.getValues(History.Kind.STATUS, JobStatus.class).getLast().output();
          history.addEntry(History.Kind.OUTPUT, OutputSnapshot.readDirectory(storage, output));
        }
        report.checkHistory(file, history);
      }
    }
    return report.printTotals();
  }
}
