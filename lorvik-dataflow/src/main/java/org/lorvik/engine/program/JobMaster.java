package org.lorvik.engine.program;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lorvik.engine.proto.GraphRequirements;
import org.lorvik.engine.proto.PreparedGraph;
import org.lorvik.engine.proto.ProgramSpec;
import org.lorvik.engine.proto.ShardReport;
import org.lorvik.engine.proto.SuperstepRecord;
import org.lorvik.storage.Storage;

/**
 * The program code that a job's leader needs. Calls block, and must not overlap, except for {@link
 * #close}. Every error in the program is a JobFailedException.
 */
public interface JobMaster extends AutoCloseable {
  /** Creates a master without blocking and without running program code. */
  interface Factory {
    JobMaster createMaster(ProgramSpec spec, Storage storage);
  }

  /** Constructs the program. It may be called again after an IOException. */
  GraphRequirements loadProgram() throws IOException;

  /** See {@link RecordBuilder#buildRecord}. */
  SuperstepRecord buildRecord(
      PreparedGraph graph, @Nullable SuperstepRecord previous, List<ShardReport> reports);

  /** Returns false if an earlier version of the program made {@code record}. Does not block. */
  default boolean canReproduceDigest(SuperstepRecord record) {
    return true;
  }

  /** Frees the program's resources. Thread-safe, and does not block. */
  @Override
  default void close() {}
}
