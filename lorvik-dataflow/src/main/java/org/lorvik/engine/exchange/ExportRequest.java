package org.lorvik.engine.exchange;

import org.jspecify.annotations.Nullable;
import org.lorvik.engine.compute.Partition;
import org.lorvik.engine.log.LogSegment;

/**
 * The first delivery of the outboxes that {@code partitions} fill in {@code superstep}.
 *
 * @param sendsKeyframe whether a target may have been restored at {@code superstep}, and so cannot
 *     add up differences
 * @param logsKeyframe whether that may be so in a later replay
 * @param segment an empty segment in which to log the outboxes
 */
@SuppressWarnings("ArrayRecordComponent")
public record ExportRequest(
    Partition[] partitions,
    int superstep,
    boolean sendsKeyframe,
    boolean logsKeyframe,
    Delivery delivery,
    @Nullable LogSegment segment) {}
