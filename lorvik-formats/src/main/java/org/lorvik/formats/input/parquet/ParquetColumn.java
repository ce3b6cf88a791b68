package org.lorvik.formats.input.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.BinaryValues;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.LayerKind;
import dev.hardwood.schema.ColumnSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.InvalidValueException;
import org.lorvik.formats.input.ids.IntegerIds;
import org.lorvik.formats.input.ids.StringId;
import org.lorvik.formats.input.schema.DirectionColumn;

/** The current batch of one column that a Parquet file stores. */
final class ParquetColumn implements ColumnValues {
  private final ColumnReader reader;
  private final ColumnSchema schema;
  private final PhysicalType type;
  private final boolean isNullList;
  private final boolean isUnsigned;
  private final boolean isInteger;
  private final boolean isText;
  private final boolean isTextDetected;
  private final IntegerIds integerIds;
  private final StringId stringId = new StringId();
  private Validity validity = Validity.NO_NULLS;
  private int[] listOffsets = new int[0];
  private boolean[] booleans = new boolean[0];
  private int[] ints = new int[0];
  private long[] longs = new long[0];
  private float[] floats = new float[0];
  private double[] doubles = new double[0];
  private @Nullable BinaryValues binaries;

  ParquetColumn(ColumnReader reader, InputOptions options) {
    this(reader, options, /* isNullList= */ false);
  }

  /** If {@code isNullList}, the column has the null type, and each row is an empty list. */
  ParquetColumn(ColumnReader reader, InputOptions options, boolean isNullList) {
    this.isNullList = isNullList;
    this.integerIds = new IntegerIds(options);
    this.reader = reader;
    this.isTextDetected =
        !options.hasValue("binary_ids") || options.isTrue(InputOptions.BINARY_IDS_DETECTED);
    this.schema = reader.getColumnSchema();
    this.type = schema.type();
    this.isInteger = isInteger(schema);
    this.isText =
        isBinary(schema)
            ? !options.getValue("binary_ids").equals("hex")
            : type == PhysicalType.BYTE_ARRAY && !isNumber(schema);
    this.isUnsigned =
        schema.logicalType() instanceof LogicalType.IntType integer && !integer.isSigned();
  }

  private static boolean isInteger(ColumnSchema column) {
    return (column.type() == PhysicalType.INT32 || column.type() == PhysicalType.INT64)
        && (column.logicalType() == null || column.logicalType() instanceof LogicalType.IntType);
  }

  /** Returns whether a column holds bytes without a logical type, as old writers store text. */
  static boolean isBinary(ColumnSchema column) {
    return column.logicalType() == null
        && (column.type() == PhysicalType.BYTE_ARRAY
            || column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY);
  }

  static boolean isId(ColumnSchema column) {
    return (isNumber(column) && column.type() != PhysicalType.FLOAT)
        || isBinary(column)
        || column.logicalType() instanceof LogicalType.StringType
        || column.logicalType() instanceof LogicalType.EnumType
        || column.logicalType() instanceof LogicalType.UuidType;
  }

  /** Returns whether {@link #getText} supports a column. */
  static boolean hasText(ColumnSchema column) {
    return isId(column)
        || isNumber(column)
        || column.type() == PhysicalType.BOOLEAN
        || column.logicalType() instanceof LogicalType.DateType;
  }

  /** pandas gives this type to a column of only nulls, which can stand for any other type. */
  static boolean hasNullType(ColumnSchema column) {
    return column.logicalType() instanceof LogicalType.NullType;
  }

  static boolean isNumber(ColumnSchema column) {
    return isInteger(column)
        || hasNullType(column)
        || column.type() == PhysicalType.FLOAT
        || column.type() == PhysicalType.DOUBLE
        || column.logicalType() instanceof LogicalType.DecimalType;
  }

  @Override
  public void loadBatch() {
    validity = reader.getLeafValidity();
    switch (type) {
      case BOOLEAN -> booleans = reader.getBooleans();
      case INT32 -> ints = reader.getInts();
      case INT64 -> longs = reader.getLongs();
      case FLOAT -> floats = reader.getFloats();
      case DOUBLE -> doubles = reader.getDoubles();
      default -> binaries = reader.getBinaryValues();
    }
    boolean isOutermost = true;
    for (int layer = 0; layer < reader.getLayerCount(); layer++) {
      if (reader.getLayerKind(layer) == LayerKind.REPEATED) {
        int[] offsets = reader.getLayerOffsets(layer);
        // Nested lists are flattened.
        listOffsets =
            isOutermost
                ? offsets
                : Arrays.stream(listOffsets, 0, reader.getRecordCount() + 1)
                    .map(index -> offsets[index])
                    .toArray();
        isOutermost = false;
      }
    }
  }

  /** Returns whether the column is binary, and the batch has a value that is not valid text. */
  boolean hasBinaryId() {
    loadBatch();
    return isBinary(schema)
        && IntStream.range(0, reader.getValueCount())
            .anyMatch(index -> !isNull(index) && !viewBytes(index).isEmpty());
  }

  @Override
  public boolean isList() {
    return schema.maxRepetitionLevel() > 0 || isNullList;
  }

  @Override
  public int getFirstIndex(int row) {
    return isNullList ? 0 : isList() ? listOffsets[row] : row;
  }

  @Override
  public boolean isNull(int index) {
    return validity.isNull(index);
  }

  @Override
  public long getId(int index) {
    checkNotNull(index);
    return isInteger ? integerIds.checkRange(getInteger(index), isUnsigned) : convertId(index);
  }

  private long convertId(int index) {
    if (type == PhysicalType.DOUBLE) {
      return integerIds.checkRange(IntegerIds.convertDouble(doubles[index]), false);
    }
    return schema.logicalType() instanceof LogicalType.DecimalType decimal
        ? integerIds.convertInteger(getWholeDecimal(index, decimal))
        : integerIds.parseString(getStringId(index).toString());
  }

  @Override
  public StringId getStringId(int index) {
    checkNotNull(index);
    String defect;
    if (isText) {
      defect = viewBytes(index);
    } else {
      byte[] text = formatId(index).getBytes(UTF_8);
      defect = stringId.setRange(text, 0, text.length);
    }
    if (!defect.isEmpty()) {
      throw isBinary(schema) && stringId.getLength() > 0
          ? InvalidValueException.createError(
              "a binary id is not valid text; set the option binary_ids=hex, or binary_ids=text if"
                  + " the row is malformed",
              !isTextDetected)
          : new InvalidValueException(defect.replace(StringId.ENCODING_ADVICE, ""));
    }
    return stringId;
  }

  /** Points {@code stringId} at a value, and returns its defect or an empty string. */
  private String viewBytes(int index) {
    BinaryValues values = Objects.requireNonNull(binaries);
    return stringId.setRange(values.buffer(index), values.start(index), values.end(index));
  }

  private String formatId(int index) {
    if (isInteger) {
      long id = getInteger(index);
      return isUnsigned ? Long.toUnsignedString(id) : Long.toString(id);
    }
    if (type == PhysicalType.DOUBLE) {
      return Long.toString(IntegerIds.convertDouble(doubles[index]));
    }
    if (schema.logicalType() instanceof LogicalType.DecimalType decimal) {
      return getWholeDecimal(index, decimal).toString();
    }
    if (schema.logicalType() instanceof LogicalType.UuidType) {
      ByteBuffer bytes = ByteBuffer.wrap(copyBytes(index));
      return new UUID(bytes.getLong(), bytes.getLong()).toString();
    }
    return HexFormat.of().formatHex(copyBytes(index));
  }

  private byte[] copyBytes(int index) {
    return Objects.requireNonNull(binaries).getBinary(index);
  }

  private BigInteger getWholeDecimal(int index, LogicalType.DecimalType decimal) {
    BigDecimal value = getDecimal(index, decimal);
    return decimal.scale() == 0
        ? value.unscaledValue()
        : IntegerIds.requireInteger(value, value.toPlainString());
  }

  private BigDecimal getDecimal(int index, LogicalType.DecimalType decimal) {
    return type == PhysicalType.INT32 || type == PhysicalType.INT64
        ? BigDecimal.valueOf(getInteger(index), decimal.scale())
        : new BigDecimal(new BigInteger(copyBytes(index)), decimal.scale());
  }

  @Override
  public double getWeight(int index) {
    if (schema.logicalType() instanceof LogicalType.DecimalType decimal) {
      return getDecimal(index, decimal).doubleValue();
    }
    return switch (type) {
      case DOUBLE -> doubles[index];
      case FLOAT -> floats[index];
      default -> (double) getInteger(index) + (isUnsigned && getInteger(index) < 0 ? 0x1p64 : 0);
    };
  }

  @Override
  public boolean isUndirected(int index, DirectionColumn direction) {
    if (type == PhysicalType.BOOLEAN) {
      return direction.isUndirected(Boolean.toString(booleans[index]));
    }
    if (isNumber(schema)) {
      double value = getWeight(index);
      return (value == 0 || value == 1) && direction.isUndirected(value == 0 ? "0" : "1");
    }
    return binaries != null
        && direction.isUndirected(
            binaries.buffer(index), binaries.start(index), binaries.end(index));
  }

  /** Returns a value as a text file would hold it. A null is empty. */
  String getText(int index) {
    if (isNull(index)) {
      return "";
    }
    if (schema.logicalType() instanceof LogicalType.DecimalType decimal) {
      return getDecimal(index, decimal).toPlainString();
    }
    if (schema.logicalType() instanceof LogicalType.DateType) {
      return LocalDate.ofEpochDay(ints[index]).toString();
    }
    return switch (type) {
      case BOOLEAN -> Boolean.toString(booleans[index]);
      case FLOAT -> Float.toString(floats[index]);
      case DOUBLE -> Double.toString(doubles[index]);
      default -> isText ? new String(copyBytes(index), UTF_8) : formatId(index);
    };
  }

  private void checkNotNull(int index) {
    if (isNull(index)) {
      throw new InvalidValueException("column '" + schema.fieldPath() + "' is null");
    }
  }

  private long getInteger(int index) {
    if (type == PhysicalType.INT64) {
      return longs[index];
    }
    return isUnsigned ? Integer.toUnsignedLong(ints[index]) : ints[index];
  }
}
