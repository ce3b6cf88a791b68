package org.lorvik.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class InMemoryStorageTest extends StorageContract {
  @BeforeAll
  void createStorage() {
    storage = new InMemoryStorage();
    rootDirectory = "file:/root";
  }

  @Test
  void contentCanBeReplaced() throws IOException {
    InMemoryStorage memory = new InMemoryStorage();
    memory.writeFile(file, createContent(5));
    memory.replaceContent(file, createContent(3));
    assertThat(memory.listAllFiles()).containsExactly(file);
    assertThat(memory.readFile(file)).isEqualTo(createContent(3));
  }
}
