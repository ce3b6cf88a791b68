package org.lorvik.formats.input.schema;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.InvalidValueException;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.ids.StringId;

/** What a job reads from a table whose rows are a vertex id and any number of values. */
public interface VertexTable {
  IdType idType();

  List<ValueColumn> valueColumns();

  boolean requiresNonNegativeValues();

  /** Returns null if the job ignores a topic column. */
  @Nullable Topics topics();

  /** Numbers the values of a table's topic column. */
  interface Topics {
    /** Called before the rows of {@code file}, or of a part of it. */
    void startFile(InputFile file, boolean hasColumn);

    /** Throws {@link InvalidValueException} if the table cannot have this topic. */
    int getNumber(String name);
  }

  /**
   * A column of doubles, of signed 64-bit integers or of text.
   *
   * @param defaultValue the value in a table without the column, or null if the column is required
   */
  record ValueColumn(String name, boolean isDouble, @Nullable Double defaultValue, boolean isText) {
    public ValueColumn(String name, boolean isDouble) {
      this(name, isDouble, null, false);
    }

    /** Returns a table's only value column, whose values are read like string ids. */
    public static ValueColumn createText(String name) {
      return new ValueColumn(name, false, null, true);
    }

    /** Returns a table's only value column, which holds weights if the table has it. */
    public static ValueColumn createOptional(String name, double defaultValue) {
      return new ValueColumn(name, true, defaultValue, false);
    }
  }

  /**
   * Receives the rows. {@code valueBits} is reused, and has one element per value column, and then
   * the number of a topic.
   */
  interface RowSink {
    /** Receives the value of a text column before its row is added. */
    default void setText(StringId text) {}

    /** Adds a row with an integer id, from which 2^63 is subtracted if it is unsigned. */
    void addRow(long id, long[] valueBits) throws IOException;

    void addRow(StringId id, long[] valueBits) throws IOException;

    /** Adds a row whose id is unsigned while the graph's ids are signed, or vice versa. */
    void addOutOfRangeRow(long idBits) throws IOException;
  }

  default boolean hasTextColumn() {
    return valueColumns().size() == 1 && valueColumns().getFirst().isText;
  }

  default boolean hasOptionalColumn() {
    return valueColumns().size() == 1 && valueColumns().getFirst().defaultValue != null;
  }

  /** Returns the buffer for a row's values, which holds the default of an optional column. */
  default long[] createValueBits(boolean hasTopic) {
    LongStream values =
        valueColumns().stream()
            .mapToLong(
                column ->
                    column.defaultValue == null ? 0 : Double.doubleToLongBits(column.defaultValue));
    return LongStream.concat(values, hasTopic ? LongStream.of(0) : LongStream.empty()).toArray();
  }

  default void startRows(InputFile file, boolean hasTopic) {
    Topics topics = topics();
    if (topics != null) {
      topics.startFile(file, hasTopic);
    }
  }

  /** Sets the last of {@code valueBits} to the topic's number. */
  default void setTopic(long[] valueBits, String name) {
    valueBits[valueBits.length - 1] = Objects.requireNonNull(topics()).getNumber(name);
  }

  default long convertId(long bits) {
    return idType() == IdType.UNSIGNED ? bits ^ Long.MIN_VALUE : bits;
  }

  /** Returns {@code bits}, or throws {@link InvalidValueException} if the value is not allowed. */
  default long checkValue(int column, long bits) {
    boolean isDouble = valueColumns().get(column).isDouble;
    double value = isDouble ? Double.longBitsToDouble(bits) : (double) bits;
    if (requiresNonNegativeValues() && !(value >= 0 && value < Double.POSITIVE_INFINITY)) {
      throw new InvalidValueException(
          "the value of '%s' must be finite and at least 0, but is %s"
              .formatted(
                  valueColumns().get(column).name,
                  isDouble ? Double.toString(value) : Long.toString(bits)));
    }
    return bits;
  }
}
