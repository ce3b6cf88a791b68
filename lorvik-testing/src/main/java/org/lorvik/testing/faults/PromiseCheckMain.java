package org.lorvik.testing.faults;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The command line behind scripts/check-promises. It exits with 1 after any violation. */
@Command(
    name = "check-promises",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      CampaignCommand.class,
      SoakCommand.class,
      RecordCommand.class,
      MonitorCommand.class,
      CheckCommand.class
    })
public final class PromiseCheckMain {
  private PromiseCheckMain() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new PromiseCheckMain()).execute(arguments));
  }
}
