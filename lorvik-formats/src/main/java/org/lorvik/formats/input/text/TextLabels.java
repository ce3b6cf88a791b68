package org.lorvik.formats.input.text;

import java.util.Map;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.InvalidValueException;
import org.lorvik.formats.input.filter.DateFormats;
import org.lorvik.formats.input.ids.FieldValues;
import org.lorvik.formats.input.ids.StringId;
import org.lorvik.formats.input.summary.LabelEvidence;

/** Reads a column of labels or topics by the rules of string ids, whatever the graph's ids are. */
final class TextLabels {
  private static final int MAX_NUMBER_BYTES = 32;

  private final LineBuffer lines;
  private final TextIds texts;
  private final int column;
  private final StringId label = new StringId();
  private final boolean checksSpaces;
  private final boolean keepsSpaces;
  private final boolean usesVersion6Rules;

  /** Whether the labels may be vertex ids that a job wrote, which are never nulls. */
  private final boolean isOutputOfIds;

  private String nullWord = "";
  private String spaces = "";
  private boolean hasWord;

  TextLabels(
      InputOptions options, TextLayout layout, LineBuffer lines, NumberParser numbers, int column) {
    usesVersion6Rules = options.usesVersion6Rules();
    InputOptions textOptions = usesVersion6Rules ? options : options.withIdType(IdType.STRING);
    this.lines = lines;
    this.column = column;
    texts = new TextIds(textOptions, layout, lines, numbers, column);
    checksSpaces = layout.checksSpaces(textOptions);
    keepsSpaces = options.getValue("trim").equals("false");
    isOutputOfIds = options.isTrue(InputOptions.JOB_OUTPUT) && options.hasStringIds();
  }

  /** Returns the label in a non-empty field, which is valid until the next call. */
  StringId readLabel(int start, int end) {
    if (usesVersion6Rules) {
      texts.setString(label, start, end);
      return label;
    }
    int style = TextIds.getStyle(lines.bytes, start, end);
    if ((!keepsSpaces || style == 0) && isDecimal(start, end)) {
      // Spaces around a number are padding.
      label.setValidRange(lines.bytes, start, end);
      return label;
    }
    try {
      texts.setString(label, start, end);
    } catch (InvalidValueException exception) {
      throw InvalidValueException.createError(
          "field %d is read like an id, and %s".formatted(column + 1, exception.getMessage()),
          exception.isSkippable);
    }
    if (style != TextIds.QUOTED) {
      recordUnquotedLabel(start, end, style);
    }
    return label;
  }

  void addEvidence(Map<String, String> evidence) {
    evidence.put(LabelEvidence.NULL_WORD, isOutputOfIds ? "" : nullWord);
    evidence.put(LabelEvidence.HAS_WORD, Boolean.toString(hasWord));
    evidence.put(LabelEvidence.SPACES, spaces);
  }

  private void recordUnquotedLabel(int start, int end, int style) {
    if (checksSpaces && spaces.isEmpty()) {
      spaces = Integer.toString(style);
    }
    if (FieldValues.isNullMarker(lines.bytes, start, end)) {
      nullWord = nullWord.isEmpty() ? label.toString() : nullWord;
    } else if (!hasWord && !isAddress(start, end)) {
      String text = label.toString();
      hasWord = !FieldValues.isNumber(text) && !DateFormats.isDate(text);
    }
  }

  private boolean isDecimal(int start, int end) {
    int index = lines.bytes[start] == '-' ? start + 1 : start;
    boolean isDecimal = index < end && end - start <= MAX_NUMBER_BYTES;
    for (; isDecimal && index < end; index++) {
      isDecimal = Character.isDigit(lines.bytes[index]) || lines.bytes[index] == '.';
    }
    return isDecimal;
  }

  /** Returns whether the field has a dot or a colon and no space, as a host name or a URL does. */
  private boolean isAddress(int start, int end) {
    boolean hasPunctuation = false;
    for (int index = start; index < end; index++) {
      byte character = lines.bytes[index];
      if (character == ' ') {
        return false;
      }
      hasPunctuation |= character == '.' || character == ':';
    }
    return hasPunctuation;
  }
}
