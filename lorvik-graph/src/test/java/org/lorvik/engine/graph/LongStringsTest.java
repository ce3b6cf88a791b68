package org.lorvik.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.formats.input.ids.StringId;
import org.lorvik.storage.Durability;
import org.lorvik.storage.InMemoryStorage;

class LongStringsTest {
  @Test
  void indexHoldsSmallFractionOfLongStrings() throws IOException {
    var storage = new InMemoryStorage();
    byte[] text = new byte[StringId.MAX_BYTES];
    try (var writer =
        new StringFileWriter(
            new BufferManager(), storage, "file:/g/ids", Durability.TEMPORARY, 4096)) {
      for (int index = 0; index < 100; index++) {
        Arrays.fill(text, (byte) index);
        writer.addString(text, text.length, index);
      }
      var file = writer.commitFile("ids");
      var dictionary = new StringDictionary(new BufferManager(), storage, "file:/g", List.of(file));

      assertThat((long) file.getIndexLength()).isLessThan(8L * text.length);
      assertThat(dictionary.getMaxStringBytes()).isEqualTo(text.length);
      assertThat(dictionary.readStrings(new long[] {99})[0]).isEqualTo(text);
    }
  }
}
