package org.lorvik.engine.coordinator.metadata;

import org.lorvik.engine.proto.Command;
import org.lorvik.engine.proto.JobDataOrBuilder;

/**
 * The versions of the rules of the replicated state. A command is applied by the rules of its own
 * version, so a replay after an upgrade yields the same jobs. See journal/metadata-version.md.
 */
public enum MetadataVersion {
  /** Release 0.1.0. */
  INITIAL(1),
  /** Release 594b93c: a job keeps the checkpoint before its last one. */
  PREVIOUS_CHECKPOINT(2),
  /**
   * Release 83b555b: a job records its mount points and confirms its moves, and jobs expire in end
   * order.
   */
  MOUNT_RECORDS(3),
  /** Commands and snapshots store their version, and states have error codes. */
  ERROR_CODES(4),
  /** An epoch may have replay shards, and a move need not start from a checkpoint. */
  PRECOPY(5),
  /**
   * Release 950fe023: jobs have priorities, can be suspended, and can be active together on
   * disjoint workers.
   */
  SHARING(6),
  /**
   * Shards can be abandoned or saved, staged files have sizes, a claim names the cluster's storage,
   * and a program runs without ProgramSpec.uses_version6_rules.
   */
  VERIFIED_PUBLICATION(7);

  /** The version of the commands and snapshots that this build writes. */
  public static final MetadataVersion CURRENT = VERIFIED_PUBLICATION;

  private final int number;

  MetadataVersion(int number) {
    this.number = number;
  }

  /** Throws IllegalStateException if {@code number} is that of a later release. */
  static MetadataVersion fromNumber(int number) {
    for (MetadataVersion version : values()) {
      if (version.number == Math.max(number, INITIAL.number)) {
        return version;
      }
    }
    throw new IllegalStateException(
        ("the replicated state has metadata version %d, but this build reads versions up to %d;"
                + " install the release that wrote it")
            .formatted(number, CURRENT.number));
  }

  /** A command without a number gets the lowest version that applies it as its release did. */
  static MetadataVersion fromCommand(Command command) {
    if (command.getHasMountRecords() || command.getExpiresInEndOrder()) {
      return MOUNT_RECORDS;
    }
    return command.getCommitCheckpoint().getKeepsPrevious()
        ? PREVIOUS_CHECKPOINT
        : fromNumber(command.getMetadataVersion());
  }

  /** Returns the version of the command that submitted {@code job}. */
  static MetadataVersion fromJob(JobDataOrBuilder job) {
    return job.getHasMountRecords() ? MOUNT_RECORDS : fromNumber(job.getMetadataVersion());
  }

  public int getNumber() {
    return number;
  }

  boolean keepsPreviousCheckpoint() {
    return number >= PREVIOUS_CHECKPOINT.number;
  }

  public boolean recordsMountPoints() {
    return number >= MOUNT_RECORDS.number;
  }

  /** Returns whether a leader commits {@code confirm_moves} before it moves {@code _SUCCESS}. */
  boolean confirmsMoves() {
    return number >= MOUNT_RECORDS.number;
  }

  /**
   * Returns false for a job of 83b555b or earlier. It has full precision, no weights or topics in
   * its source file, no shortcuts in Louvain, and other default partitions.
   */
  public boolean hasCurrentAlgorithms() {
    return number > MOUNT_RECORDS.number;
  }

  /** Returns whether a job was accepted under this build's rules for text and Parquet files. */
  public boolean hasCurrentInputRules() {
    return number >= VERIFIED_PUBLICATION.number;
  }

  public boolean usesVersion6ProgramRules() {
    return number < VERIFIED_PUBLICATION.number;
  }

  public boolean namesStorageInClaims() {
    return number >= VERIFIED_PUBLICATION.number;
  }

  /** Returns false if ended jobs expire in submission order. */
  boolean expiresJobsInEndOrder() {
    return number >= MOUNT_RECORDS.number;
  }
}
