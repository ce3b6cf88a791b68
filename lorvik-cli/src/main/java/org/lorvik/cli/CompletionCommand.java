package org.lorvik.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = "Prints the completion script for Bash and Zsh.",
    footer = "%nExample:%n  source <(lorvik completion)")
final class CompletionCommand implements Runnable {
  @Override
  public void run() {
    System.out.print(AutoComplete.bash("lorvik", Main.createCommandLine()));
  }
}
