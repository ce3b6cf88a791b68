package org.lorvik.formats;

/**
 * Describes the weights of one split.
 *
 * @param hasWeights whether any edge had an explicit weight
 * @param invalidWeightMessage empty, or the first negative, NaN or infinite weight and its position
 */
public record SplitSummary(boolean hasWeights, String invalidWeightMessage) {}
