package org.lorvik.engine.shard;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.compute.message.KeySpace;
import org.lorvik.engine.compute.message.MessageList;
import org.lorvik.engine.compute.message.MessageRun;
import org.lorvik.engine.exchange.ExchangeContext;
import org.lorvik.engine.graph.IdMap;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.memory.NativeMemory;
import org.lorvik.engine.proto.ShardAssignment;

/** The messages to ids of a job's last superstep, whose targets no receiver checks. */
final class UndeliveredMessages {
  private UndeliveredMessages() {}

  /** Fails the job if one of {@code partitions} has sent to a missing vertex. Can be retried. */
  static void checkTargets(JobContext context, List<Partition> partitions) {
    List<MessageList> lists = new ArrayList<>();
    for (Partition partition : partitions) {
      for (int channel = 0; channel < context.channels.size(); channel++) {
        MessageList list = partition.getOutbox(channel).getMessages(KeySpace.ID);
        if (list.getCount() > 0) {
          lists.add(list);
        }
      }
    }
    if (lists.isEmpty()) {
      return;
    }
    context.runLoop(
        lists.size(),
        (threadIndex, index) ->
            context.exchange.sorters[threadIndex].sortMessages(lists.get(index), null));
    context.runReadLoop(
        context.graph.getPartitionCount(),
        () -> false,
        (_, range) -> checkRange(context.graph, lists, range));
  }

  private static void checkRange(StoredGraph graph, List<MessageList> sortedLists, int rangeIndex)
      throws IOException {
    IdMap idMap = graph.getIdMap();
    if (idMap.hasEveryId(rangeIndex)) {
      return;
    }
    ShardAssignment target =
        ShardAssignment.newBuilder().setFirstPartition(rangeIndex).setPartitionCount(1).build();
    List<MessageRun> runs =
        sortedLists.stream()
            .map(list -> ExchangeContext.selectRun(list, idMap.getFirstIds(), target))
            .toList();
    if (MessageRun.sumCounts(runs) == 0) {
      return;
    }
    try (IdMap.Range range = idMap.loadRange(rangeIndex)) {
      for (MessageRun run : runs) {
        for (int index = 0; index < run.count(); index++) {
          long id = NativeMemory.getLong(run.keys(), index);
          if (range.findPosition(id) < 0) {
            throw graph.createUnknownTargetException(id);
          }
        }
      }
    }
  }
}
