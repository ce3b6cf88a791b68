package org.lorvik.formats.input;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tests the guessed delimiter of an adjacency list with string ids. Any delimiter reads any such
 * line, so the guess must split more lines than each other one that occurs inside the ids.
 */
final class AdjacencyDelimiterCheck {
  private final InputFile file;
  private final char delimiter;
  private final boolean isEnabled;
  private final Set<String> sampledLines;

  /** The number of lines with each other delimiter inside an id. */
  private final Map<Character, Integer> lineCountsByDelimiter = new TreeMap<>();

  private int lineCount;
  private int splitLineCount;

  AdjacencyDelimiterCheck(InputFile file, TextLayout layout) {
    this.file = file;
    delimiter = layout.delimiter;
    sampledLines = Set.copyOf(layout.delimiterSample);
    isEnabled =
        file.isAdjacency()
            && file.options.hasStringIds()
            && delimiter != '\t'
            && !layout.delimiterSample.isEmpty();
    if (isEnabled) {
      layout.delimiterSample.forEach(this::countDelimiters);
    }
  }

  void addLine(LineBuffer lines) {
    if (isEnabled && lineCount < DelimiterCheck.MAX_LINE_COUNT) {
      String line = lines.getLineText();
      if (!sampledLines.contains(line)) {
        countDelimiters(line);
      }
    }
  }

  void checkCounts() {
    lineCountsByDelimiter.forEach(
        (other, count) -> {
          if (count >= splitLineCount) {
            throw createError(other);
          }
        });
  }

  private void countDelimiters(String line) {
    String text = line;
    if (file.options.allowsComments()) {
      if (line.matches("(?s)\\s*+[#%].*")) {
        return;
      }
      int commentIndex = delimiter == FieldScanner.WHITESPACE ? line.indexOf(" #") : -1;
      text = commentIndex < 0 ? line : line.substring(0, commentIndex);
    }
    if (delimiter == FieldScanner.WHITESPACE
        && text.contains("\t")
        && text.codePoints().anyMatch(Character::isLetter)
        && containsCharacter(Delimiters.splitLine(text, '\t'), ' ')) {
      throw createError('\t');
    }
    List<String> ids = Delimiters.splitLine(text, delimiter);
    lineCount++;
    splitLineCount += ids.size() > 1 ? 1 : 0;
    for (int index = 0; index < Delimiters.CANDIDATES.length(); index++) {
      char other = Delimiters.CANDIDATES.charAt(index);
      if (containsCharacter(ids, other)) {
        lineCountsByDelimiter.merge(other, 1, Integer::sum);
      }
    }
  }

  private static boolean containsCharacter(List<String> ids, char character) {
    return ids.stream().anyMatch(id -> id.indexOf(character) >= 0);
  }

  private InvalidInputException createError(char other) {
    return file.createError(
        "the delimiter may be '%s' or '%s'; set the option delimiter"
            .formatted(Delimiters.getName(delimiter), Delimiters.getName(other)));
  }
}
