package org.lorvik.engine.compute.message;

import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.memory.BufferManager;

/**
 * A partition's messages in send order, as consecutive lists. Only the last one stays in the
 * sender's working set, so a partition may send more than fits in memory.
 *
 * <p>The lists' bounds depend on the memory, so they must not change any result.
 */
public final class MessageSegments {
  private static final int MEMORY_PER_MESSAGE = 32 * 2 * Long.BYTES;
  private static final int MIN_SEGMENT_LENGTH = 1024;

  private final BufferManager bufferManager;
  private final int maxSegmentLength;
  private final boolean hasCountLimit;
  private final MessageList lastList;
  private List<MessageList> lists;

  /**
   * Unless {@code mayDivide}, there is only one list. If {@code hasCountLimit}, the limit of {@link
   * MessageList#checkCount} applies to all lists together.
   */
  public MessageSegments(BufferManager bufferManager, boolean mayDivide, boolean hasCountLimit) {
    this.bufferManager = bufferManager;
    this.hasCountLimit = hasCountLimit;
    this.maxSegmentLength =
        mayDivide
            ? Math.clamp(
                bufferManager.getLimitBytes() / MEMORY_PER_MESSAGE,
                MIN_SEGMENT_LENGTH,
                Integer.MAX_VALUE)
            : Integer.MAX_VALUE;
    this.lastList = MessageList.createEvictable(bufferManager);
    this.lists = List.of(lastList);
  }

  /** Returns the lists, valid until the next addition. Only the last one may be empty. */
  public List<MessageList> getLists() {
    return lists;
  }

  public MessageList getLastList() {
    return lastList;
  }

  /** Returns the list for the next messages, after it has moved a full one out of the way. */
  public MessageList prepareList() {
    if (lastList.getCount() >= maxSegmentLength) {
      checkCount();
      try (var _ = bufferManager.openWorkingSet()) {
        MessageList segment = insertList();
        segment.addRun(lastList.getRun(0, lastList.getCount()));
        segment.sealMessages();
      }
      lastList.setCount(0);
    }
    return lastList;
  }

  public void addMessage(long key, long value) {
    prepareList().addMessage(key, value);
  }

  /** Must follow the last addition, since the earlier checks depend on the lists' bounds. */
  public void checkCount() {
    if (hasCountLimit) {
      MessageList.checkCount(getCount());
    }
  }

  /** Returns the count at which a list is full. */
  public int getMaxListLength() {
    return maxSegmentLength;
  }

  /** Returns a new, empty list that precedes the last one. */
  public MessageList insertList() {
    lists = new ArrayList<>(lists);
    lists.add(lists.size() - 1, MessageList.createEvictable(bufferManager));
    return lists.get(lists.size() - 2);
  }

  public boolean isEmpty() {
    return lastList.getCount() == 0 && lists.size() == 1;
  }

  /** Adds a view of each list that is not empty to {@code runs}. */
  public void addViewsTo(List<InputRun> runs) {
    for (int index = 0; index < lists.size(); index++) {
      lists.get(index).addViewTo(runs);
    }
  }

  public long getCount() {
    long count = 0;
    for (int index = 0; index < lists.size(); index++) {
      count += lists.get(index).getCount();
    }
    return count;
  }

  /** Removes all messages and frees their memory. */
  public void clearMessages() {
    if (lists.size() > 1) {
      lists.forEach(MessageList::clearMessages);
      lists = List.of(lastList);
    }
    lastList.clearMessages();
  }
}
