package org.lorvik.engine.compute;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lorvik.api.BytesChannel;
import org.lorvik.engine.program.FailureLatch;
import org.lorvik.engine.program.ProgramSchema;

/** One thread's buffers for a program's bytes properties and bytes channels. */
final class BytesAccess {
  private final List<String> propertyNames;
  private final WordCodec[] codecs;
  private final @Nullable BytesEndpoint[] endpoints;

  BytesAccess(ProgramSchema schema, ChannelReader[] readers, FailureLatch latch) {
    this.propertyNames = schema.getBytesPropertyNames();
    this.codecs =
        Stream.generate(WordCodec::new).limit(propertyNames.size()).toArray(WordCodec[]::new);
    this.endpoints = new BytesEndpoint[readers.length];
    for (int channel = 0; channel < readers.length; channel++) {
      if (readers[channel] instanceof UncombinedReader reader) {
        endpoints[channel] = new BytesEndpoint(reader, latch);
      }
    }
  }

  BytesEndpoint getEndpoint(BytesChannel channel) {
    return Objects.requireNonNull(endpoints[channel.index()]);
  }

  ByteBuffer getValue(Partition partition, int property, int vertex) {
    BytesColumn column = partition.getBytesColumn(property);
    return codecs[property].copyWords(column.getAddress(vertex), column.getLength(vertex));
  }

  /** Stores the remaining bytes of {@code value}, and returns their hash. */
  long setValue(Partition partition, int property, int vertex, ByteBuffer value) {
    WordCodec.checkLength(value, "property", propertyNames.get(property));
    return partition.getBytesColumn(property).setValue(vertex, value);
  }
}
