package org.lorvik.engine.preparation.derived.contract;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.lorvik.engine.graph.StoredGraph;
import org.lorvik.engine.graph.StringCursor;
import org.lorvik.engine.job.JobFailedException;
import org.lorvik.engine.preparation.derived.scan.DerivationStage;
import org.lorvik.engine.preparation.derived.scan.DerivationTask;
import org.lorvik.engine.preparation.derived.scan.IdKeys;
import org.lorvik.engine.preparation.derived.scan.SortedIds;
import org.lorvik.engine.preparation.derived.scan.VertexLookup;
import org.lorvik.engine.preparation.ids.StringMerger;
import org.lorvik.engine.preparation.task.EarlierRules;
import org.lorvik.engine.preparation.task.NextStep;
import org.lorvik.engine.proto.DerivationResult;
import org.lorvik.engine.proto.PreparationResult;
import org.lorvik.engine.proto.PreparationState;

/**
 * Finds the label of each vertex, and sorts the vertices by it. A pair's value is the first index
 * and the count of consecutive vertices, as two {@link IdKeys}. It also requests the edges'
 * endpoints.
 */
public final class LabelStage implements DerivationStage {
  static final String UNMATCHED_COUNT_NAME = "unmatched_mapping_ids";
  private static final int MAX_SAMPLED_ID_COUNT = 128;
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d{0,19}");

  public static NextStep planStage(DerivationTask planner, PreparationState.Builder state)
      throws IOException {
    StoredGraph graph = planner.getGraph();
    if (!planner.step.getContract().hasMapping() && graph.getDictionary() == null) {
      try (SortedIds ids = new SortedIds(graph)) {
        throw createIdError(planner, ids.formatId(0));
      }
    }
    if (planner.step.getContract().getBy().equals("domain")
        && !EarlierRules.usesVersion6Rules(planner.task.getContext())) {
      checkNotation(planner);
    }
    int taskCount = (int) Math.min(planner.chooseTaskCount(), graph.getVertexCount());
    DerivationTask.getStageBuilder(state)
        .addAllFirstEdges(DerivationTask.divideItems(graph.getEdgeCount(), taskCount));
    if (planner.step.getContract().hasMapping()) {
      state.addFirstStrings(ByteString.EMPTY);
      try (SortedIds ids = new SortedIds(graph)) {
        for (long rank :
            DerivationTask.divideItems(graph.getVertexCount(), taskCount).subList(1, taskCount)) {
          state.addFirstStrings(ByteString.copyFrom(ids.getKey(rank)));
        }
      }
    }
    return DerivationTask.planTasks(state, taskCount);
  }

  @Override
  public void runTask(DerivationTask task) throws IOException {
    try (SortedIds ids = new SortedIds(task.getGraph());
        PairSorter pairs = new PairSorter(task)) {
      Labeler labeler = new Labeler(task, ids, pairs);
      if (task.step.getContract().hasMapping()) {
        labeler.joinMapping();
      } else {
        labeler.labelByHost();
      }
      labeler.finishGroup();
      pairs.writePairs();
    }
    VertexLookup.requestEndpoints(task);
  }

  @Override
  public NextStep finishStage(DerivationTask planner, PreparationResult results) {
    return LabelNumberingStage.planStage(planner, results);
  }

  /** Refuses reversed host names. A single id may be valid in both notations, so a sample votes. */
  private static void checkNotation(DerivationTask planner) throws IOException {
    long vertexCount = planner.getGraph().getVertexCount();
    int sampleCount = (int) Math.min(MAX_SAMPLED_ID_COUNT, vertexCount);
    int voteSum = 0;
    int reversedCount = 0;
    String example = "";
    try (SortedIds ids = new SortedIds(planner.getGraph())) {
      for (int index = 0; index < sampleCount; index++) {
        long rank = vertexCount * index / sampleCount;
        String id = new String(ids.getKey(rank), UTF_8);
        int vote = HostNames.rateReversal(id);
        reversedCount += HostNames.isOnlyValidReversed(id) ? 1 : 0;
        voteSum += vote;
        example = vote > 0 && example.isEmpty() ? ids.formatId(rank) : example;
      }
    }
    // A crawl has a few malformed hosts, but a sample hardly ever has two of this kind.
    if (voteSum > 0 || reversedCount > 1) {
      throw createReversalError(planner, example);
    }
  }

  private static JobFailedException createReversalError(DerivationTask task, String id) {
    return new JobFailedException(
        "host names in the graph %s seem to start with their top-level domain, as '%s' does, but --by domain requires the order of www.example.com; import them in that order, drop the rows of malformed ids, or use --mapping"
            .formatted(task.step.getInput().getLocation(), id));
  }

  private static JobFailedException createIdError(DerivationTask task, String id) {
    return new JobFailedException(
        "the id '%s' in the graph %s is not a URL or a host name, which --by %s requires; drop its rows when you import the edges, or use --mapping"
            .formatted(id, task.step.getInput().getLocation(), task.step.getContract().getBy()));
  }

  /** Labels one task's share of the ranks, in ascending order. */
  private static final class Labeler {
    private final DerivationTask task;
    private final SortedIds ids;
    private final PairSorter pairs;
    private final long endRank;
    private long rank;
    // The consecutive vertices with the last label.
    private byte[] label = new byte[0];
    private long firstIndex;
    private long indexCount;
    // The last id of the mapping.
    private byte[] rowKey = new byte[0];
    private boolean isRowMatched;
    private long unmatchedCount;

    Labeler(DerivationTask task, SortedIds ids, PairSorter pairs) {
      this.task = task;
      this.ids = ids;
      this.pairs = pairs;
      rank = task.getShareStart(task.getGraph().getVertexCount());
      endRank = task.getShareEnd(task.getGraph().getVertexCount());
    }

    void labelByHost() throws IOException {
      boolean isByDomain = task.step.getContract().getBy().equals("domain");
      boolean usesVersion6Rules = EarlierRules.usesVersion6Rules(task.task.getContext());
      task.result.setHasNonSignedLabel(true).setHasNonUnsignedLabel(true);
      byte[] previous = new byte[0];
      // Every id with this many bytes of the previous one has its host.
      int prefixLength = 0;
      while (rank < endRank) {
        byte[] id = ids.getKey(rank);
        if (prefixLength > 0 && Arrays.mismatch(previous, id) >= prefixLength) {
          addVertex(label);
          continue;
        }
        String idText = new String(id, UTF_8);
        String host = HostNames.findHost(idText, usesVersion6Rules);
        if (host == null) {
          throw createIdError(task, ids.formatId(rank));
        }
        if (isByDomain && !usesVersion6Rules && HostNames.provesReversal(idText, host)) {
          throw createReversalError(task, ids.formatId(rank));
        }
        addVertex(
            (isByDomain ? HostNames.getRegistrableDomain(host, usesVersion6Rules) : host)
                .getBytes(UTF_8));
        previous = id;
        prefixLength = findPathStart(id) + 1;
      }
    }

    void joinMapping() throws IOException {
      int taskIndex = task.task.getTaskIndex();
      new StringMerger(task.task, taskIndex, taskIndex + 1)
          .mergeFiles(task.stage.getData().getPairFilesList(), (_, row) -> addRow(row));
      if (rank < endRank) {
        throw createMissingRowError();
      }
      task.addCount(UNMATCHED_COUNT_NAME, unmatchedCount);
    }

    void finishGroup() throws IOException {
      if (indexCount > 0) {
        pairs.addPair(
            label,
            Bytes.concat(IdKeys.encodeId(firstIndex, false), IdKeys.encodeId(indexCount, false)));
        indexCount = 0;
      }
    }

    /** Returns the index of the first slash that does not precede the host, or -1. */
    private static int findPathStart(byte[] id) {
      for (int index = 1; index < id.length; index++) {
        if (id[index] == '/' && "/\\:".indexOf(id[index - 1]) < 0) {
          return index;
        }
      }
      return -1;
    }

    private void addRow(StringCursor row) throws IOException {
      int keyLength = PairSorter.getKeyLength(row.getBytes());
      byte[] key = Arrays.copyOf(row.getBytes(), keyLength);
      byte[] rowLabel = Arrays.copyOfRange(row.getBytes(), keyLength + 1, row.getLength());
      if (Arrays.equals(key, rowKey)) {
        if (isRowMatched && !Arrays.equals(rowLabel, label)) {
          throw new JobFailedException(
              "the mapping %s has different labels for the id '%s'; keep one row per vertex"
                  .formatted(getMappingLocation(), ids.formatId(rank - 1)));
        }
        return;
      }
      int order = rank < endRank ? Arrays.compareUnsigned(ids.getKey(rank), key) : 1;
      if (order < 0) {
        throw createMissingRowError();
      }
      rowKey = key;
      isRowMatched = order == 0;
      if (isRowMatched) {
        recordLabelType(new String(rowLabel, UTF_8));
        addVertex(rowLabel);
      } else {
        unmatchedCount++;
      }
    }

    /** A label is an integer only in its shortest spelling, so that two labels never merge. */
    private void recordLabelType(String text) {
      DerivationResult.Builder result = task.result;
      if (!result.getHasNonSignedLabel() || !result.getHasNonUnsignedLabel()) {
        BigInteger number = INTEGER.matcher(text).matches() ? new BigInteger(text) : null;
        result.setHasNonSignedLabel(
            result.getHasNonSignedLabel() || number == null || number.bitLength() >= Long.SIZE);
        result.setHasNonUnsignedLabel(
            result.getHasNonUnsignedLabel()
                || number == null
                || number.signum() < 0
                || number.bitLength() > Long.SIZE);
      }
    }

    private void addVertex(byte[] newLabel) throws IOException {
      long index = ids.getIndex(rank++);
      if (indexCount == 0 || index != firstIndex + indexCount || !Arrays.equals(newLabel, label)) {
        finishGroup();
        firstIndex = index;
        label = newLabel;
      }
      indexCount++;
    }

    private JobFailedException createMissingRowError() throws IOException {
      return new JobFailedException(
          "the mapping %s has no row for the id '%s' of the graph %s; it needs one for every vertex, in the column that the option id_column selects"
              .formatted(
                  getMappingLocation(), ids.formatId(rank), task.step.getInput().getLocation()));
    }

    private String getMappingLocation() {
      return task.step.getContract().getMapping().getLocation();
    }
  }
}
