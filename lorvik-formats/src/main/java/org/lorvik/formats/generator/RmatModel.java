package org.lorvik.formats.generator;

import java.util.ArrayDeque;
import java.util.Deque;

/** R-MAT with Graph500's probabilities. One alias table lookup draws six levels of recursion. */
final class RmatModel implements GraphModel {
  private static final double[] QUADRANT_PROBABILITIES = {0.57, 0.19, 0.19, 0.05};
  private static final int LEVEL_COUNT = 6;
  private static final int CELL_BITS = 2 * LEVEL_COUNT;
  private static final int CELL_COUNT = 1 << CELL_BITS;

  /** Per cell: a 19-bit threshold above the cell that is drawn when the threshold is exceeded. */
  private final int[] aliasTable = createAliasTable();

  private final long vertexCount;
  private final long edgeCount;
  private final int scale;

  RmatModel(long vertexCount, long edgeCount) {
    this.vertexCount = vertexCount;
    this.edgeCount = edgeCount;
    this.scale = Long.SIZE - Long.numberOfLeadingZeros(vertexCount - 1);
  }

  private static int[] createAliasTable() {
    int[] table = new int[CELL_COUNT];
    double[] masses = new double[CELL_COUNT];
    Deque<Integer> lightCells = new ArrayDeque<>();
    Deque<Integer> heavyCells = new ArrayDeque<>();
    for (int cell = 0; cell < CELL_COUNT; cell++) {
      table[cell] = cell;
      masses[cell] = CELL_COUNT;
      for (int level = 0; level < LEVEL_COUNT; level++) {
        int quadrant = 2 * (cell >>> (LEVEL_COUNT + level) & 1) + (cell >>> level & 1);
        masses[cell] *= QUADRANT_PROBABILITIES[quadrant];
      }
      (masses[cell] < 1 ? lightCells : heavyCells).push(cell);
    }
    while (!lightCells.isEmpty() && !heavyCells.isEmpty()) {
      int light = lightCells.pop();
      int heavy = heavyCells.pop();
      table[light] = (int) (masses[light] * (1 << 19)) << CELL_BITS | heavy;
      masses[heavy] -= 1 - masses[light];
      (masses[heavy] < 1 ? lightCells : heavyCells).push(heavy);
    }
    return table;
  }

  @Override
  public int getChunkCount() {
    return (int) Math.ceilDiv(edgeCount, CHUNK_EDGE_COUNT);
  }

  @Override
  public void generateChunk(int chunkIndex, SplitMix random, EdgeConsumer consumer) {
    long remainingCount = Math.min(CHUNK_EDGE_COUNT, edgeCount - chunkIndex * CHUNK_EDGE_COUNT);
    long mask = (1L << scale) - 1;
    while (remainingCount > 0) {
      long source = 0;
      long target = 0;
      for (int level = 0; level < scale; level += LEVEL_COUNT) {
        int cell = drawCell((int) (random.nextLong() >>> 33));
        source = source << LEVEL_COUNT | cell >>> LEVEL_COUNT;
        target = target << LEVEL_COUNT | (cell & ((1 << LEVEL_COUNT) - 1));
      }
      if ((source & mask) < vertexCount && (target & mask) < vertexCount) {
        consumer.addEdge(source & mask, target & mask);
        remainingCount--;
      }
    }
  }

  private int drawCell(int bits) {
    int entry = aliasTable[bits & (CELL_COUNT - 1)];
    int belowThresholdMask = ((bits >>> CELL_BITS) - (entry >>> CELL_BITS)) >> 31;
    return (entry ^ ((entry ^ bits) & belowThresholdMask)) & (CELL_COUNT - 1);
  }
}
