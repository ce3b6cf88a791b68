package org.lorvik.engine.exchange;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.log.LogSegment;

/**
 * The first delivery of the outboxes that {@code partitions} fill in {@code superstep}.
 *
 * @param keyframeTargetIds the targets that may have been restored at {@code superstep}, and so
 *     cannot add up differences
 * @param logsKeyframe whether a later replay may have such a target
 * @param segment an empty segment in which to log the outboxes
 */
@SuppressWarnings("ArrayRecordComponent")
public record ExportRequest(
    Partition[] partitions,
    int superstep,
    Set<Integer> keyframeTargetIds,
    boolean logsKeyframe,
    Delivery delivery,
    @Nullable LogSegment segment) {}
