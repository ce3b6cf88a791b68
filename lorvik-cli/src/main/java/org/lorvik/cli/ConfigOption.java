package org.lorvik.cli;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Reads the defaults of a command's other options from a properties file. */
final class ConfigOption {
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
      valuesByOption.put("--" + key, value);
    }
    command.defaultValueProvider(
        argument ->
            argument instanceof OptionSpec option
                ? valuesByOption.get(option.longestName())
                : null);
  }

  private ParameterException createError(Path file, String message) {
    return new ParameterException(
        command.commandLine(), "configuration file " + file + ": " + message);
  }
}
