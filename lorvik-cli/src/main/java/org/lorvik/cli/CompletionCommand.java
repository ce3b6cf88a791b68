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
    String script = AutoComplete.bash("lorvik", Main.createCommandLine());
    // picocli turns off Bash's file name completion for string options, which locations are.
    System.out.print(script.replace("compopt +o default", "compopt -o default"));
  }
}
