package org.lorvik.formats.input.parquet;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lorvik.formats.input.IdType;
import org.lorvik.formats.input.InputOptions;
import org.lorvik.formats.input.file.InputFile;
import org.lorvik.formats.input.file.PartitionValues;
import org.lorvik.formats.input.filter.RowFilter;
import org.lorvik.formats.input.schema.ColumnNames;
import org.lorvik.formats.input.schema.Columns;
import org.lorvik.formats.input.schema.DirectionColumn;
import org.lorvik.formats.input.schema.PartitionKeys;
import org.lorvik.formats.input.schema.TableSchema;

/** Selects the id and weight columns among a Parquet file's own and its partition columns. */
public final class ParquetTable {
  private static final Pattern LIST_LEVELS =
      Pattern.compile("\\.(list\\.(element|item)|bag\\.array(_element)?|array)(?=\\.|$)");

  /** An internal option with the names of the input's lists, one per line. */
  private static final String LIST_COLUMNS = "list_columns";

  private final InputFile file;
  private final List<ColumnSchema> storedColumns = new ArrayList<>();

  /** The stored columns of the null type that are lists in the input's other files. */
  private final BitSet nullLists = new BitSet();

  private final boolean hasDuplicatePaths;

  private final List<PartitionColumn> partitionColumns = new ArrayList<>();

  /** The names of the stored columns, then those of the partition columns. */
  final List<String> names = new ArrayList<>();

  final Columns columns;
  final DirectionColumn direction;
  final boolean isDeclaredUndirected;
  final RowFilter filter;

  /** The indexes of the source, target and weight columns that exist, in that order. */
  private final int[] selectedIndexes;

  ParquetTable(InputFile file, List<ColumnSchema> fileColumns) {
    this.file = file;
    hasDuplicatePaths =
        fileColumns.stream().map(column -> column.fieldPath().toString()).distinct().count()
            < fileColumns.size();
    fileColumns.forEach(this::addStoredColumn);
    filter = RowFilter.resolveColumns(file, names, /* isText= */ false);
    addPartitionColumns();
    columns =
        checkLinkKey(
            Columns.resolve(
                file,
                new TableSchema(
                    names, storedColumns.size(), this::isNumber, this::isList, _ -> false)));
    PartitionKeys.checkOtherKeys(file, names, columns);
    filter.markStringIds(columns.listIdColumns(), file.options);

    direction = DirectionColumn.findColumn(names, columns, file.options);
    isDeclaredUndirected =
        file.options.isTrue(InputOptions.DECLARE_UNDIRECTED)
            && !file.options.getValue("undirected").equals("false");
    PartitionKeys.checkDirectionKey(file, names);
    selectedIndexes =
        IntStream.of(columns.source(), columns.target(), columns.weight())
            .filter(index -> index != Columns.NONE)
            .toArray();
    for (int position = 0; position < selectedIndexes.length; position++) {
      if (isStored(selectedIndexes[position])) {
        checkType(selectedIndexes[position], position < 2);
      }
    }
    for (RowFilter.Term term : filter.terms()) {
      checkFilterType(term.index());
      checkFilterType(term.otherIndex());
      term.condition().hasBooleanType =
          storedColumns.get(term.index()).type() == PhysicalType.BOOLEAN;
      term.condition().hasFloatType = isFloat(term.index()) || isFloat(term.otherIndex());
    }
  }

  public static String getColumnName(ColumnSchema column) {
    String path = column.fieldPath().toString();
    return column.maxRepetitionLevel() == 0 ? path : LIST_LEVELS.matcher(path).replaceAll("");
  }

  /** A column of the null type stands for the list of its name, or for each field of that list. */
  private void addStoredColumn(ColumnSchema column) {
    String name = getColumnName(column);
    List<String> listNames =
        ParquetColumn.hasNullType(column) && column.maxRepetitionLevel() == 0 && !hasDuplicatePaths
            ? file.options
                .getValue(LIST_COLUMNS)
                .lines()
                .filter(listName -> listName.equals(name) || listName.startsWith(name + "."))
                .toList()
            : List.of();
    nullLists.set(names.size(), names.size() + listNames.size());
    for (String storedName : listNames.isEmpty() ? List.of(name) : listNames) {
      names.add(storedName);
      storedColumns.add(column);
    }
  }

  /** Returns {@code options} with the names of this file's lists, if an id column is one. */
  public InputOptions addListColumns(InputOptions options) {
    return columns.listIdColumns().stream().noneMatch(this::isList)
        ? options
        : options.withValue(
            LIST_COLUMNS,
            IntStream.range(0, storedColumns.size())
                .filter(this::isList)
                .mapToObj(names::get)
                .collect(Collectors.joining("\n")));
  }

  boolean hasTypedIdColumns() {
    return columns.listIdColumns().stream()
        .noneMatch(index -> isStored(index) && isNull(index) && !isList(index));
  }

  /** Makes it a weight problem if the weight is an ambiguous key of a link's target. */
  private Columns checkLinkKey(Columns selected) {
    int weight = selected.weight();
    return weight >= storedColumns.size() && PartitionValues.isAmbiguousKey(file, names.get(weight))
        ? new Columns(
            selected.source(),
            selected.target(),
            weight,
            "%s: the directory key '%s' of a symbolic link's target may not be a column; set the option weight_column to it or to none"
                .formatted(file.location, names.get(weight)))
        : selected;
  }

  /** Returns whether the position of the pandas index {@code name} could change the id columns. */
  boolean dependsOnIndex(String name) {
    List<String> idNames = columns.listIdColumns().stream().map(names::get).toList();
    boolean hasRoles = Columns.startsWithSourceAndTarget(idNames);
    boolean hasList = columns.listIdColumns().stream().anyMatch(this::isList);
    boolean isIndependent =
        idNames.contains(name)
            ? hasRoles || hasList || file.options.hasIdColumnOption()
            : !Columns.isUnselectedIdName(name, file.options)
                && (hasRoles || (hasList && idNames.stream().anyMatch(ColumnNames::isVertexName)));
    return !isIndependent && !columns.hasExplicitIds(names, file.options);
  }

  boolean hasPartitionIdColumn() {
    return !columns.listIdColumns().stream().allMatch(this::isStored);
  }

  private void checkFilterType(int index) {
    ColumnSchema column = storedColumns.get(index);
    boolean allowsList = isList(columns.source()) || isList(columns.target());
    if (!ParquetColumn.hasText(column) || column.maxRepetitionLevel() > (allowsList ? 1 : 0)) {
      throw file.createError(
          "the filter's column '%s' must hold one boolean, number, date or string per edge, but is %s%s"
              .formatted(
                  names.get(index), "a list of ".repeat(column.maxRepetitionLevel()), column));
    }
  }

  private void addPartitionColumns() {
    Map<String, String> values = PartitionKeys.getValues(file, names);
    String weightName = file.options.getValue("weight_column");
    if (!file.options.isVertexFile()
        && InputOptions.isColumnName(weightName)
        && PartitionValues.isTableColumn(file, weightName)
        && names.stream().noneMatch(weightName::equalsIgnoreCase)
        // A stored struct has only the names of its fields.
        && names.stream().noneMatch(name -> name.startsWith(weightName + "."))) {
      values.put(weightName, Objects.requireNonNull(PartitionValues.findValue(file, weightName)));
    }
    values.forEach(
        (key, value) -> {
          names.add(key);
          partitionColumns.add(new PartitionColumn(key, value, file.location, file.options));
        });
  }

  private boolean isStored(int index) {
    return index >= 0 && index < storedColumns.size();
  }

  private boolean isList(int index) {
    return isStored(index)
        && (storedColumns.get(index).maxRepetitionLevel() > 0 || nullLists.get(index));
  }

  private boolean isFloat(int index) {
    PhysicalType type = storedColumns.get(index).type();
    return type == PhysicalType.FLOAT || type == PhysicalType.DOUBLE;
  }

  private PartitionColumn getPartitionColumn(int index) {
    return partitionColumns.get(index - storedColumns.size());
  }

  /** Returns whether a column has only nulls, and so no type. */
  private boolean isNull(int index) {
    return isStored(index)
        ? ParquetColumn.hasNullType(storedColumns.get(index))
        : getPartitionColumn(index).isNull(0);
  }

  private boolean isNumber(int index) {
    if (isStored(index) && isNull(index)) {
      return Columns.isSelectedName(names.get(index), file.options);
    }
    return isStored(index)
        ? ParquetColumn.isNumber(storedColumns.get(index))
        : getPartitionColumn(index).isNumber();
  }

  private void checkType(int index, boolean isId) {
    ColumnSchema column = storedColumns.get(index);
    boolean allowsList =
        !file.options.isVertexFile() && isList(columns.source()) != isList(columns.target());
    if (!(isId ? ParquetColumn.isId(column) : ParquetColumn.isNumber(column))
        || column.maxRepetitionLevel() > (allowsList ? 1 : 0)) {
      throw file.createError(
          "column '%s' must hold one %s per row, but is %s%s"
              .formatted(
                  names.get(index),
                  isId ? "integer or string" : "number",
                  "a list of ".repeat(column.maxRepetitionLevel()),
                  column));
    }
  }

  /** Returns nothing if an id column has only nulls and no other has strings. */
  public Optional<IdType> findIdType() {
    List<Integer> indexes = IntStream.of(selectedIndexes).limit(2).boxed().toList();
    if (indexes.stream().anyMatch(index -> !isNull(index) && !isNumber(index))) {
      return Optional.of(IdType.STRING);
    }
    return indexes.stream().anyMatch(this::isNull) ? Optional.empty() : Optional.of(IdType.INTEGER);
  }

  public boolean hasBinaryIdColumn() {
    return IntStream.of(columns.source(), columns.target())
        .filter(this::isStored)
        .mapToObj(storedColumns::get)
        .anyMatch(ParquetColumn::isBinary);
  }

  /** Returns the stored columns to read, of which one is always needed to count the rows. */
  List<ColumnSchema> getProjection() {
    List<ColumnSchema> projection =
        Stream.of(
                IntStream.of(selectedIndexes),
                IntStream.of(direction.index()),
                filter.terms().stream()
                    .flatMapToInt(term -> IntStream.of(term.index(), term.otherIndex())))
            .flatMapToInt(indexes -> indexes)
            .filter(this::isStored)
            .mapToObj(storedColumns::get)
            .distinct()
            .toList();
    return projection.isEmpty() ? storedColumns.subList(0, 1) : projection;
  }

  /** Returns the source, target and weight columns that exist, in that order. */
  ColumnValues[] openColumns(ParquetBatch readers) {
    return IntStream.of(selectedIndexes)
        .mapToObj(index -> openColumn(readers, index))
        .toArray(ColumnValues[]::new);
  }

  ColumnValues openColumn(ParquetBatch readers, int index) {
    return isStored(index)
        ? new ParquetColumn(
            readers.getColumnReader(storedColumns.get(index)), file.options, nullLists.get(index))
        : getPartitionColumn(index);
  }
}
