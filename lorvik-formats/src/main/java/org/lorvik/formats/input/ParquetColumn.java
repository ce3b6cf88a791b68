package org.lorvik.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The current batch of one Parquet column. Getters throw {@link InvalidValueException} for a value
 * that is not a valid id.
 */
final class ParquetColumn {
  private final ColumnReader reader;
  private final ColumnSchema schema;
  private final PhysicalType type;
  private final boolean isUnsigned;
  private final IntegerIds integerIds;
  private final StringId stringId = new StringId();
  private Validity validity = Validity.NO_NULLS;
  private int[] ints = new int[0];
  private long[] longs = new long[0];
  private float[] floats = new float[0];
  private double[] doubles = new double[0];
  private byte[] bytes = new byte[0];
  private int[] starts = new int[0];
  private int[] ends = new int[0];

  ParquetColumn(ColumnReader reader, IntegerIds integerIds) {
    this.integerIds = integerIds;
    this.reader = reader;
    this.schema = reader.getColumnSchema();
    this.type = schema.type();
    this.isUnsigned =
        schema.logicalType() instanceof LogicalType.IntType integer && !integer.isSigned();
  }

  static boolean isInteger(ColumnSchema column) {
    return (column.type() == PhysicalType.INT32 || column.type() == PhysicalType.INT64)
        && (column.logicalType() == null || column.logicalType() instanceof LogicalType.IntType);
  }

  static boolean isString(ColumnSchema column) {
    return column.type() == PhysicalType.BYTE_ARRAY
        && (column.logicalType() == null || column.logicalType() instanceof LogicalType.StringType);
  }

  static boolean isNumber(ColumnSchema column) {
    return isInteger(column)
        || column.type() == PhysicalType.FLOAT
        || column.type() == PhysicalType.DOUBLE
        || column.logicalType() instanceof LogicalType.DecimalType;
  }

  void loadBatch() {
    validity = reader.getLeafValidity();
    switch (type) {
      case INT32 -> ints = reader.getInts();
      case INT64 -> longs = reader.getLongs();
      case FLOAT -> floats = reader.getFloats();
      case DOUBLE -> doubles = reader.getDoubles();
      default -> {
        bytes = reader.getBinaryValues();
        starts = reader.getBinaryStarts();
        ends = reader.getBinaryEnds();
      }
    }
  }

  boolean isNull(int row) {
    return validity.isNull(row);
  }

  long getId(int row) {
    return type == PhysicalType.BYTE_ARRAY
        ? integerIds.parseText(getStringId(row).toString())
        : integerIds.checkRange(getInteger(row), isUnsigned);
  }

  StringId getStringId(int row) {
    String defect;
    if (type == PhysicalType.BYTE_ARRAY && !isNull(row)) {
      defect = stringId.setRange(bytes, starts[row], ends[row]);
    } else {
      long id = getInteger(row);
      byte[] digits = (isUnsigned ? Long.toUnsignedString(id) : Long.toString(id)).getBytes(UTF_8);
      defect = stringId.setRange(digits, 0, digits.length);
    }
    if (!defect.isEmpty()) {
      throw new InvalidValueException(defect);
    }
    return stringId;
  }

  double getWeight(int row) {
    if (schema.logicalType() instanceof LogicalType.DecimalType decimal) {
      BigInteger unscaled =
          type == PhysicalType.INT32 || type == PhysicalType.INT64
              ? BigInteger.valueOf(getInteger(row))
              : new BigInteger(bytes, starts[row], ends[row] - starts[row]);
      return new BigDecimal(unscaled, decimal.scale()).doubleValue();
    }
    return switch (type) {
      case DOUBLE -> doubles[row];
      case FLOAT -> floats[row];
      default -> (double) getInteger(row) + (isUnsigned && getInteger(row) < 0 ? 0x1p64 : 0);
    };
  }

  private long getInteger(int row) {
    if (isNull(row)) {
      throw new InvalidValueException("column '" + schema.name() + "' is null");
    }
    if (type == PhysicalType.INT64) {
      return longs[row];
    }
    return isUnsigned ? Integer.toUnsignedLong(ints[row]) : ints[row];
  }
}
