package org.lorvik.engine.channel.gather;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;

/**
 * One evictable buffer, or <i>tile</i>, for each group of partitions and band of blocks of {@link
 * GhostRuns}. Receiving pins a band, and computing pins a group.
 */
public final class TileMatrix implements AutoCloseable {
  private final BufferManager manager;
  private final int elementBytes;
  // Both by group and band. A tile is null until it is first written.
  private final int[][] elementCounts;
  private final @Nullable NativeBuffer[][] tiles;

  /** Creates a matrix without memory. {@code elementCounts} has each group's tile lengths. */
  public TileMatrix(BufferManager manager, int[][] elementCounts, int elementBytes) {
    this.manager = manager;
    this.elementCounts = elementCounts;
    this.elementBytes = elementBytes;
    this.tiles = new NativeBuffer[elementCounts.length][elementCounts[0].length];
  }

  public long getAddress(int group, int band) {
    return getTile(group, band).getAddress();
  }

  /** Pins the tiles of {@code group} for reading, in this thread's working set. */
  public void pinGroup(int group) {
    for (int band = 0; band < tiles[group].length; band++) {
      pinTile(group, band);
    }
  }

  /** Pins one tile for reading, in this thread's working set. */
  public void pinTile(int group, int band) {
    getTile(group, band).pinInWorkingSet();
  }

  /** Pins the tiles of {@code band} for reading by any thread, until {@link #unpinBand}. */
  public void pinBand(int band) {
    for (int group = 0; group < tiles.length; group++) {
      getTile(group, band).pin();
    }
  }

  /** Like {@link #pinBand}, for writing. The content is undefined unless {@code keepsContent}. */
  public void pinBandForWriting(int band, boolean keepsContent) {
    for (int group = 0; group < tiles.length; group++) {
      pinTileForWriting(group, band, keepsContent);
    }
  }

  public void unpinBand(int band) {
    for (int group = 0; group < tiles.length; group++) {
      unpinTile(group, band);
    }
  }

  @Override
  public void close() {
    freeTiles();
  }

  /** Discards the content. */
  void freeTiles() {
    for (@Nullable NativeBuffer[] groupTiles : tiles) {
      for (NativeBuffer tile : groupTiles) {
        if (tile != null) {
          tile.close();
        }
      }
      Arrays.fill(groupTiles, null);
    }
  }

  void pinTileForWriting(int group, int band, boolean keepsContent) {
    NativeBuffer tile = tiles[group][band];
    if (tile != null && keepsContent) {
      tile.pin();
    } else if (tile == null || !tile.tryPin()) {
      // A new buffer saves the read of an evicted one.
      tiles[group][band] = null;
      if (tile != null) {
        tile.close();
      }
      tile = manager.allocateBuffer((long) elementCounts[group][band] * elementBytes);
      tiles[group][band] = tile;
    }
    tile.unsealContent();
  }

  void unpinTile(int group, int band) {
    getTile(group, band).sealContent().unpin();
  }

  private NativeBuffer getTile(int group, int band) {
    return Objects.requireNonNull(tiles[group][band]);
  }
}
