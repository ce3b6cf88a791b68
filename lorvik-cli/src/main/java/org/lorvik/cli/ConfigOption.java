package org.lorvik.cli;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Reads the defaults of a command's other options from a properties file. */
final class ConfigOption {
  /**
   * A reference, up to its default value if it has one. picocli expands an unset variable to null.
   */
  private static final Pattern VARIABLE =
      Pattern.compile("(?<!\\$)\\$\\{(env:|sys:|)([^:}]*)(}|:-)");

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command = CommandSpec.create();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A file of 'option = value' lines. The command line overrides it.")
  void readDefaults(Path file) {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
    } catch (IOException | IllegalArgumentException exception) {
      throw createError(file, "cannot read it: " + exception);
    }
    List<String> knownKeys =
        command.options().stream()
            .filter(option -> option.arity().max() > 0)
            .map(option -> option.longestName().substring(2))
            .filter(key -> !key.equals("config"))
            .toList();
    Map<String, String> valuesByOption = new HashMap<>();
    for (String key : properties.stringPropertyNames()) {
      String value = properties.getProperty(key).strip();
      if (!knownKeys.contains(key)) {
        throw createError(file, "unknown key '" + key + "'; the keys are " + knownKeys);
      }
      if (value.isEmpty() || value.matches(".*\\s#.*|\".*\"|'.*'")) {
        throw createError(
            file, key + " needs a value without quotes or a trailing comment, but is: " + value);
      }
      checkExpansions(file, key, value);
      valuesByOption.put("--" + key, value);
    }
    command.defaultValueProvider(
        argument ->
            argument instanceof OptionSpec option
                ? valuesByOption.get(option.longestName())
                : null);
  }

  private void checkExpansions(Path file, String key, String value) {
    if (value.equals("~") || value.startsWith("~/")) {
      throw createError(file, key + " starts with ~, which is not expanded; use an absolute path");
    }
    Matcher matcher = VARIABLE.matcher(value);
    while (matcher.find()) {
      String prefix = matcher.group(1);
      String name = matcher.group(2);
      boolean isSet =
          (!prefix.equals("sys:") && System.getenv(name) != null)
              || (!prefix.equals("env:") && System.getProperties().containsKey(name));
      boolean hasDefault = matcher.group(3).equals(":-");
      if (isSet && hasDefault) {
        matcher.region(findDefaultEnd(value, matcher.end()), value.length());
      } else if (!isSet && !hasDefault) {
        throw createError(file, key + " refers to the variable '" + name + "', which is not set");
      }
    }
  }

  /** Returns the index after the brace that closes the default value at {@code start}. */
  private static int findDefaultEnd(String value, int start) {
    int index = start;
    for (int depth = 1; depth > 0 && index < value.length(); index++) {
      depth += value.startsWith("${", index) ? 1 : value.charAt(index) == '}' ? -1 : 0;
    }
    return index;
  }

  private ParameterException createError(Path file, String message) {
    return new ParameterException(
        command.commandLine(), "configuration file " + file + ": " + message);
  }
}
