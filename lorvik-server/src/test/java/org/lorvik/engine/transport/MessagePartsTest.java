package org.lorvik.engine.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.proto.WorkerMessage;

class MessagePartsTest {
  @Test
  void reassemblesMessagesAroundMultiplesOfPartSize() throws IOException {
    Random random = new Random(1);
    MessageParts receiver = new MessageParts();
    WorkerMessage keepalive = WorkerMessage.newBuilder().setKeepalive(true).build();
    for (int index = 0; index < 16; index++) {
      byte[] text = new byte[(1 + index % 2) * MessageParts.PART_BYTES - index / 2];
      random.ints(1000, 0, text.length).forEach(offset -> text[offset] = 'x');
      WorkerMessage message =
          WorkerMessage.newBuilder().setActivityBytes(ByteString.copyFrom(text)).build();
      List<WorkerMessage> parts = MessageParts.splitMessage(message);

      assertThat(parts.size())
          .isEqualTo(Math.ceilDiv(message.getSerializedSize(), MessageParts.PART_BYTES));
      for (WorkerMessage part : parts.subList(0, parts.size() - 1)) {
        assertThat(receiver.addPart(part)).isNull();
        assertThat(receiver.addPart(keepalive)).isEqualTo(keepalive);
      }
      assertThat(receiver.addPart(parts.getLast())).isEqualTo(message);
    }
  }
}
