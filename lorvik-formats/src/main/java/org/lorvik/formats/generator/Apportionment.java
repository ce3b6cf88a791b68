package org.lorvik.formats.generator;

/** Divides a count exactly, in proportion to weights that are added and then taken in one order. */
final class Apportionment {
  private long remainingCount;
  private long remainingWeight;

  Apportionment(long count) {
    this.remainingCount = count;
  }

  void addWeight(long weight) {
    remainingWeight += weight;
  }

  /** Returns the next share, rounded to the nearest integer. */
  long takeShare(long weight) {
    return subtractShare(weight, Math.round(getExactShare(weight)));
  }

  /** Returns the next share, rounded up with a probability of its fractional part. */
  long drawShare(long weight, SplitMix random) {
    return subtractShare(
        weight, (long) Math.ceil(getExactShare(weight) - SplitMix.toFraction(random.nextLong())));
  }

  private double getExactShare(long weight) {
    return (double) remainingCount * weight / remainingWeight;
  }

  private long subtractShare(long weight, long roundedShare) {
    long share = weight == remainingWeight ? remainingCount : roundedShare;
    remainingWeight -= weight;
    remainingCount -= share;
    return share;
  }
}
