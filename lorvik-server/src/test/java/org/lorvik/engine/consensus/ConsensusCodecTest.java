package org.lorvik.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lorvik.engine.consensus.ConsensusFile.SNAPSHOT_MAGIC;
import static org.lorvik.engine.process.RuntimeFixtures.encodeTexts;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Positive;
import net.jqwik.api.constraints.Size;
import org.apache.ratis.server.protocol.TermIndex;
import org.lorvik.engine.proto.Command;
import org.lorvik.storage.CorruptFileException;

class ConsensusCodecTest {
  @Property(tries = 100, seed = "1")
  void decodesIntactFileAndRejectsDamagedOne(
      @ForAll @Positive long term,
      @ForAll @Positive long index,
      @ForAll byte[] payload,
      @ForAll int position)
      throws IOException {
    TermIndex entry = TermIndex.valueOf(term, index);
    byte[] bytes = new ConsensusFile(entry, payload).encodeFile(SNAPSHOT_MAGIC);
    ConsensusFile decoded = ConsensusFile.decodeFile("name", SNAPSHOT_MAGIC, bytes);
    assertThat(decoded.entry()).isEqualTo(entry);
    assertThat(decoded.payload()).isEqualTo(payload);

    int offset = Math.floorMod(position, bytes.length);
    byte[] truncated = Arrays.copyOf(bytes, offset);
    bytes[offset] ^= 1;
    for (byte[] damaged : List.of(bytes, truncated)) {
      assertThatThrownBy(() -> ConsensusFile.decodeFile("name", SNAPSHOT_MAGIC, damaged))
          .isInstanceOf(CorruptFileException.class);
    }
  }

  @Property(tries = 20, seed = "1")
  void writesVersionsThatEarlierReleasesRefuse(@ForAll @Positive long term) throws IOException {
    byte[] snapshot =
        new ConsensusFile(TermIndex.valueOf(term, 0), new byte[0]).encodeFile(SNAPSHOT_MAGIC);
    assertThat(ByteBuffer.wrap(snapshot).getInt(Integer.BYTES)).isEqualTo(3);

    // The steps of a reader of version 1.
    var input =
        CodedInputStream.newInstance(new CommandBatch(term, List.of()).encodeBatch().toByteArray());
    input.readInt64();
    assertThat(input.isAtEnd()).isFalse();
    assertThatThrownBy(input::readByteArray).isInstanceOf(IOException.class);
  }

  @Property(tries = 100, seed = "1")
  void decodesEncodedState(
      @ForAll boolean hasJoined,
      @ForAll boolean lacksMarkedEntry,
      @ForAll long term,
      @ForAll long index,
      @ForAll @Size(max = 5) Set<String> ids)
      throws IOException {
    var state =
        new MemberState(
            hasJoined,
            lacksMarkedEntry,
            new VoteGuard.Bounds(TermIndex.valueOf(term, index), term + 1),
            ids);
    assertThat(MemberState.decodeState(ByteBuffer.wrap(state.encodeState()))).isEqualTo(state);
  }

  @Property(tries = 100, seed = "1")
  void decodesEncodedBatch(@ForAll long term, @ForAll @Size(max = 5) List<String> texts) {
    var batch =
        new CommandBatch(
            term,
            texts.stream()
                .map(
                    text ->
                        Command.newBuilder().setUnknownFields(encodeTexts(List.of(text))).build())
                .toList());
    assertThat(CommandBatch.decodeBatch(batch.encodeBatch())).isEqualTo(batch);
  }
}
