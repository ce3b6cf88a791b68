package org.lorvik.formats.input;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Tests the guessed delimiter of an adjacency list with string ids. Any delimiter reads any such
 * line, so the guess must split more lines than each other one that occurs inside the ids, unless
 * such an id is both a source and a target. A tab that only ever follows the source, as in Hadoop's
 * text output, is no evidence for the delimiter between the targets.
 */
final class AdjacencyDelimiterCheck {
  private static final int MAX_RECORDED_ID_COUNT = 1 << 14;
  private static final int MAX_RECORDED_ID_LENGTH = 128;

  private final InputFile file;
  private final char delimiter;
  private final boolean isEnabled;
  private final Set<String> sampledLines;

  /** The number of lines with each other delimiter inside an id. */
  private final Map<Character, Integer> lineCountsByDelimiter = new TreeMap<>();

  /** The other delimiters in the only target of a line with a tab. */
  private final Set<Character> targetListDelimiters = new TreeSet<>();

  /** The other delimiters inside ids that are both a source and a target. */
  private final Set<Character> confirmedIdCharacters = new HashSet<>();

  private final Set<String> ambiguousSources = new HashSet<>();
  private final Set<String> ambiguousTargets = new HashSet<>();

  private boolean hasLineWithSeveralTargets;
  private int lineCount;
  private int splitLineCount;

  AdjacencyDelimiterCheck(InputFile file, TextLayout layout) {
    this.file = file;
    delimiter = layout.delimiter;
    sampledLines = Set.copyOf(layout.delimiterSample);
    isEnabled =
        file.isAdjacency() && file.options.hasStringIds() && !layout.delimiterSample.isEmpty();
    if (isEnabled) {
      layout.delimiterSample.forEach(this::countDelimiters);
    }
  }

  void addLine(LineBuffer lines) {
    boolean isTabConfirmed = delimiter == '\t' && hasLineWithSeveralTargets;
    if (isEnabled && !isTabConfirmed && lineCount < DelimiterCheck.MAX_LINE_COUNT) {
      String line = lines.getLineText();
      if (!sampledLines.contains(line)) {
        countDelimiters(line);
      }
    }
  }

  void checkCounts() {
    for (char other : targetListDelimiters) {
      // Punctuation may both separate URLs and occur in some of them.
      boolean isPartOfIds =
          other == FieldScanner.WHITESPACE && confirmedIdCharacters.contains(other);
      if (!hasLineWithSeveralTargets && !isPartOfIds) {
        throw createTargetListError(other);
      }
    }
    lineCountsByDelimiter.forEach(
        (other, count) -> {
          if (delimiter != '\t'
              && count >= splitLineCount
              && !confirmedIdCharacters.contains(other)) {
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
    recordIds(ids.stream().filter(id -> !id.isEmpty()).toList(), text.trim().contains("\t"));
  }

  private void recordIds(List<String> ids, boolean hasTab) {
    hasLineWithSeveralTargets |= ids.size() > 2;
    if (hasTab && ids.size() == 2) {
      targetListDelimiters.addAll(listDelimiters(ids.getLast()));
    }
    if (!ids.isEmpty()) {
      recordId(ids.getFirst(), ambiguousSources, ambiguousTargets);
      ids.stream().skip(1).forEach(id -> recordId(id, ambiguousTargets, ambiguousSources));
    }
  }

  private void recordId(String id, Set<String> sameRoleIds, Set<String> oppositeRoleIds) {
    if (oppositeRoleIds.contains(id)) {
      confirmedIdCharacters.addAll(listDelimiters(id));
    } else if (sameRoleIds.size() < MAX_RECORDED_ID_COUNT
        && id.length() <= MAX_RECORDED_ID_LENGTH
        && !listDelimiters(id).isEmpty()) {
      sameRoleIds.add(id);
    }
  }

  private List<Character> listDelimiters(String id) {
    return lineCountsByDelimiter.keySet().stream().filter(other -> id.indexOf(other) >= 0).toList();
  }

  private static boolean containsCharacter(List<String> ids, char character) {
    return ids.stream().anyMatch(id -> id.indexOf(character) >= 0);
  }

  private InvalidInputException createTargetListError(char other) {
    String advice =
        other == FieldScanner.WHITESPACE
            ? "set the option delimiter=whitespace"
            : "replace each '%c' with a tab".formatted(other);
    return file.createError(
        "the text after a tab contains '%s'; if it lists several neighbours, %s; if it is one id, set the option delimiter=tab"
            .formatted(Delimiters.getName(other), advice));
  }

  private InvalidInputException createError(char other) {
    return file.createError(
        "the delimiter may be '%s' or '%s'; set the option delimiter"
            .formatted(Delimiters.getName(delimiter), Delimiters.getName(other)));
  }
}
