package org.lorvik.formats.input;

import java.util.List;
import java.util.Optional;

/**
 * How to read the lines of one text file. {@link Preamble} and {@link TableDetector} fill it in.
 */
final class TextLayout {
  /** Lines that start before this offset are the preamble or the header. */
  long dataOffset;

  char delimiter = FieldScanner.WHITESPACE;
  Columns columns = new Columns(0, 1, 2, "");
  List<String> header = List.of();

  /** Whether the header was detected by its names alone, and is a valid row if ids are strings. */
  boolean mayHeaderBeData;

  int minFieldCount = 2;
  int maxFieldCount = 3;

  /** The field count of the first row, if single tabs separate its fields, and otherwise 0. */
  int tabSeparatedFieldCount;

  /** The first field of every DIMACS edge line, or 0 for another format. */
  char edgeTag;

  /** 1 or -1 if each edge stands also for its reverse, with the weight times this, otherwise 0. */
  int reverseWeightFactor;

  boolean negatesTargets;

  /** Sources are 1 to this count. It and the next two are -1 if the file declares none. */
  long declaredSourceCount = -1;

  long declaredTargetCount = -1;
  long declaredEdgeCount = -1;

  /** Empty if the file has no rows. */
  Optional<IdType> sampledIdType = Optional.of(IdType.INTEGER);
}
