package org.lorvik.engine.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.memory.BufferManager;
import org.lorvik.engine.proto.StringFile;
import org.lorvik.storage.Durability;
import org.lorvik.storage.InMemoryStorage;

class StringDictionaryTest {
  private static final int STRINGS_PER_FILE = 500;
  private static final int STRING_COUNT = 3 * STRINGS_PER_FILE;

  private final InMemoryStorage storage = new InMemoryStorage();

  @Property(tries = 50, seed = "1")
  void readsAnyIdsInAnyOrder(@ForAll Random random) throws IOException {
    StringDictionary dictionary = createDictionary();
    for (int batch = 0; batch < 3; batch++) {
      int idCount = random.nextInt(1 << random.nextInt(13));
      checkStrings(dictionary, random.longs(idCount, -20, STRING_COUNT + 20).toArray());
    }
  }

  @Test
  void readsScatteredIdsOnce() throws IOException {
    StringDictionary dictionary = createDictionary();
    checkStrings(dictionary, 1200, 7, 300);
    storage.deleteRecursively("mem:/graph");
    checkStrings(dictionary, 7, 1200);
  }

  private static void checkStrings(StringDictionary dictionary, long... ids) throws IOException {
    assertThat(
            Arrays.stream(dictionary.readStrings(ids))
                .map(text -> new String(text, UTF_8))
                .toList())
        .isEqualTo(Arrays.stream(ids).mapToObj(StringDictionaryTest::formatId).toList());
  }

  private static String formatId(long id) {
    return id < 0 || id >= STRING_COUNT ? "" : "page-" + (10_000 + id);
  }

  private StringDictionary createDictionary() throws IOException {
    List<StringFile> files = new ArrayList<>();
    for (int first = 0; first < STRING_COUNT; first += STRINGS_PER_FILE) {
      try (var writer =
          new StringFileWriter(
              new BufferManager(), storage, "mem:/graph/" + first, Durability.TEMPORARY, 128)) {
        for (int id = first; id < first + STRINGS_PER_FILE; id++) {
          byte[] text = formatId(id).getBytes(UTF_8);
          writer.addString(text, text.length, 0);
        }
        files.add(writer.commitFile(Integer.toString(first)));
      }
    }
    return new StringDictionary(new BufferManager(), storage, "mem:/graph", files);
  }
}
