package org.lorvik.engine.compute;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.message.InputRun;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.memory.NativeMemory;

/**
 * Holds the messages to a whole partition, in their order. If they exceed a share of the memory,
 * they are divided into <i>pages</i>, and only the page of the latest read is pinned.
 */
public final class PartitionChannelReader extends ChannelReader {
  private static final int MEMORY_DIVISOR = 16;
  private static final int PAGE_LENGTH = 1 << 13;

  private final List<NativeBuffer> pages = new ArrayList<>();
  private int messageCount;
  private int pageLength;
  // Null for a single page, which the working set pins.
  private @Nullable NativeBuffer pinnedPage;
  // The readable messages.
  private long windowAddress;
  private int windowStart;
  private int windowEnd;

  public PartitionChannelReader(BoundChannel channel) {
    super(channel);
  }

  int getCount() {
    return messageCount;
  }

  /** {@code index} is below {@link #getCount}. It may block or throw like a pin. */
  long getLong(int index) {
    if (index < windowStart || index >= windowEnd) {
      pinPage(index / pageLength);
    }
    return NativeMemory.getLong(windowAddress, index - windowStart);
  }

  /** Copies the values, since the superstep frees the runs of the partition's own outbox. */
  @Override
  protected void readInput(Partition partition, ChannelInput input) {
    freePages();
    long count = 0;
    for (InputRun run : input.runs()) {
      count += run.getCount();
    }
    if (count > Integer.MAX_VALUE) {
      throw new JobFailedException(
          "a partition receives %d messages on channel '%s' in one superstep, but the limit is %d"
              .formatted(count, channel.getSpec().name(), Integer.MAX_VALUE));
    }
    if (count == 0) {
      return;
    }
    markReceived(0);
    BufferManager manager = partition.getState().getManager();
    if (count * Long.BYTES <= manager.getLimitBytes() / MEMORY_DIVISOR) {
      pageLength = (int) count;
      NativeBuffer page = addPage(manager);
      page.transferPinToWorkingSet();
      setWindow(0);
    } else {
      pageLength = PAGE_LENGTH;
    }
    for (InputRun run : input.runs()) {
      run.readMessages(messages -> appendValues(messages, manager));
    }
  }

  @Override
  protected boolean hasGatheredMessage(int vertex) {
    return false;
  }

  @Override
  protected void closePartition(Partition partition, int superstep) {
    freePages();
  }

  @Override
  public void close() {
    super.close();
    freePages();
  }

  private void appendValues(MessageRun run, BufferManager manager) {
    for (int start = 0; start < run.count(); ) {
      if (messageCount == windowEnd) {
        unpinPage();
        pinnedPage = addPage(manager);
        setWindow(pages.size() - 1);
      }
      int length = Math.min(run.count() - start, windowEnd - messageCount);
      NativeMemory.copyBytes(
          run.values() + (long) start * Long.BYTES,
          windowAddress + (long) (messageCount - windowStart) * Long.BYTES,
          (long) length * Long.BYTES);
      start += length;
      messageCount += length;
    }
  }

  private NativeBuffer addPage(BufferManager manager) {
    pages.add(manager.acquireBuffer((long) pageLength * Long.BYTES));
    return pages.getLast();
  }

  private void pinPage(int pageIndex) {
    unpinPage();
    pages.get(pageIndex).pin();
    pinnedPage = pages.get(pageIndex);
    setWindow(pageIndex);
  }

  private void setWindow(int pageIndex) {
    windowAddress = pages.get(pageIndex).getAddress();
    windowStart = pageIndex * pageLength;
    windowEnd = (int) Math.min(Integer.MAX_VALUE, (long) windowStart + pageLength);
  }

  private void unpinPage() {
    windowEnd = 0;
    if (pinnedPage != null) {
      pinnedPage.sealContent().unpin();
      pinnedPage = null;
    }
  }

  private void freePages() {
    pages.forEach(NativeBuffer::close);
    pages.clear();
    pinnedPage = null;
    messageCount = 0;
    windowEnd = 0;
  }
}
