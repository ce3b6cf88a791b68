package org.lorvik.formats.input.summary;

import static org.lorvik.formats.input.summary.ReadingEvidence.getValue;

import java.util.List;
import org.lorvik.formats.input.InvalidInputException;

/** The keys of a {@link ReadingEvidence} for a text column of labels or topics, and their check. */
public final class LabelEvidence {
  /** The first unquoted label such as NA, or empty. */
  public static final String NULL_WORD = "label_null_word";

  /** Whether an unquoted label is no number, date, address or null word. */
  public static final String HAS_WORD = "has_label_word";

  /** The spaces around the unquoted labels, or empty if they are not compared. */
  public static final String SPACES = "label_spaces";

  private LabelEvidence() {}

  static void checkEvidence(InputReading part, List<InputReading> readings) {
    String nullWord = getValue(part, NULL_WORD);
    if (!nullWord.isEmpty()
        && readings.stream().noneMatch(other -> getValue(other, HAS_WORD).equals("true"))) {
      throw new InvalidInputException(
          "%s: the label or topic '%s' stands for a missing value, since the others are numbers, dates, host names, URLs or quoted; give its rows a value, or quote it if it is one"
              .formatted(part.location(), nullWord));
    }
    String spaces = getValue(part, SPACES);
    for (InputReading other : readings) {
      if (!spaces.isEmpty() && !List.of("", spaces).contains(getValue(other, SPACES))) {
        throw new InvalidInputException(
            "%s: the spaces around the labels or topics differ from those in %s%s"
                .formatted(part.location(), other.location(), ReadingEvidence.TRIM_ADVICE));
      }
    }
  }
}
