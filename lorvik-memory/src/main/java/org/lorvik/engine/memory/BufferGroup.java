package org.lorvik.engine.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Buffers that are pinned together. A buffer leaves its group when its owner closes it. */
public final class BufferGroup extends Pinnable {
  final List<NativeBuffer> buffers = new ArrayList<>();

  /** Creates an empty group with one pin. */
  public BufferGroup(BufferManager manager) {
    super(manager);
  }

  /** Returns an empty group without a pin. */
  public static BufferGroup createUnpinned(BufferManager manager) {
    BufferGroup group = new BufferGroup(manager);
    group.pinCount = 0;
    return group;
  }

  /** Returns the total size of the buffers. */
  public long getSize() {
    return manager.sumCapacities(List.of(this));
  }

  /** Returns {@link BufferManager#allocateBuffer}'s result, which only this group pins. */
  public NativeBuffer allocateBuffer(long size) {
    return addBuffer(manager.allocateBuffer(size));
  }

  /** Returns {@link BufferManager#acquireBuffer}'s result, which only this group pins. */
  public NativeBuffer acquireBuffer(long size) {
    return addBuffer(manager.acquireBuffer(size));
  }

  /** Takes over one pin of {@code buffer}, which has this group's manager, and returns it. */
  public NativeBuffer addBuffer(NativeBuffer buffer) {
    manager.addToGroup(this, buffer);
    return buffer;
  }

  @Override
  void pinContent() {
    buffers.forEach(NativeBuffer::addPin);
  }

  @Override
  void unpinContent() {
    buffers.forEach(NativeBuffer::removePin);
  }

  @Override
  void forEachBlock(Consumer<Block> action) {
    for (NativeBuffer buffer : buffers) {
      buffer.forEachBlock(action);
    }
  }
}
