package org.lorvik.engine.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lorvik.client.ClusterFile;
import org.lorvik.client.Sha256;
import org.lorvik.storage.FileStorage;
import org.lorvik.storage.Storage;
import org.lorvik.storage.TemporaryNames;

final class JarStoreTest {
  private final Storage storage = new FileStorage();
  private final Path root;
  private final JarStore store;

  JarStoreTest(@TempDir Path root) {
    this.root = root;
    store = createStore("secret");
  }

  @Test
  void recognizesUploadsOfOneJarInDifferentTerms() throws IOException {
    String jar = uploadJar(store, 1);

    assertThat(store.isSameJar(jar, uploadJar(store, 1, /* term= */ 2, List.of()))).isTrue();
    assertThat(store.isSameJar(jar, uploadJar(store, 2))).isFalse();
    assertThat(store.isSameJar("file:/a.jar", "file:/b.jar")).isFalse();
  }

  @Test
  void recognizesButDoesNotReuseUploadInEarlierStorage() throws IOException {
    String jar = uploadJar(store, 1);
    String earlierJar = jar.replace("/jars/", "/earlier/jars/");

    assertThat(store.isSameJar(earlierJar, jar)).isTrue();
    assertThat(store.isSameJar(uploadJar(createStore("other secret"), 1), jar)).isFalse();
    assertThat(uploadJar(store, 1, /* term= */ 1, List.of(earlierJar))).isEqualTo(jar);
  }

  @Test
  void sweepKeepsActiveUpload() throws IOException {
    InputStream content =
        new InputStream() {
          @Override
          public int read() throws IOException {
            store.deleteUnusedJars(Set.of());
            return -1;
          }

          @Override
          public int read(byte[] bytes, int offset, int length) throws IOException {
            return read();
          }
        };

    String jar = store.storeJar(Sha256.computeHex(new byte[0]), content, 1, List.of());

    assertThat(storage.getStatus(jar)).isPresent();
  }

  @Test
  void damagedUploadDoesNotReplaceStoredJar() throws IOException {
    String jar = uploadJar(store, 2);
    String hash = Sha256.computeHex(new byte[2]);

    assertThatThrownBy(
            () -> store.storeJar(hash, new ByteArrayInputStream(new byte[1]), 1, List.of(jar)))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(storage.readFile(jar)).hasSize(2);
  }

  @Test
  void deletesOnlyItsOwnUnusedJarsAfterTheGracePeriod() throws IOException {
    String used = uploadJar(store, 1);
    String unused = uploadJar(store, 2);
    String uploadedAgain = uploadJar(store, 3);
    String otherClustersJar = uploadJar(createStore("other secret"), 2);
    for (int sweep = 0; sweep < JarStore.GRACE_SWEEP_COUNT; sweep++) {
      store.deleteUnusedJars(Set.of(used));
    }
    assertThat(storage.getStatus(unused)).isPresent();

    uploadJar(store, 3);
    store.deleteUnusedJars(Set.of(used));
    assertThat(storage.getStatus(unused)).isEmpty();
    for (String location : List.of(used, uploadedAgain, otherClustersJar)) {
      assertThat(storage.getStatus(location)).as(location).isPresent();
    }
  }

  @Test
  void deposedLeaderDeletesNoJarOfLaterTerm() throws IOException {
    String oldJar = uploadJar(store, 1);
    for (int sweep = 0; sweep < JarStore.GRACE_SWEEP_COUNT; sweep++) {
      store.deleteUnusedJars(Set.of());
    }
    String newJar = uploadJar(createStore("secret"), 1, /* term= */ 2, List.of());
    store.deleteUnusedJars(Set.of());
    assertThat(storage.getStatus(newJar)).isPresent();
    assertThat(storage.getStatus(oldJar)).isEmpty();
  }

  @Test
  void jarOfRetainedJobKeepsItsLocationInLaterTerm() throws IOException {
    List<String> used = List.of("", uploadJar(store, 2), uploadJar(store, 1));
    assertThat(uploadJar(createStore("secret"), 1, /* term= */ 2, used)).isEqualTo(used.getLast());
  }

  @Test
  void deletesInterruptedUpload() throws IOException {
    String jar = uploadJar(store, 1);
    Path uncommittedFile =
        Files.createFile(Path.of(URI.create(jar)).resolveSibling(TemporaryNames.createName()));
    store.deleteUnusedJars(Set.of(jar));
    assertThat(uncommittedFile).doesNotExist();
  }

  @Test
  void jarKeepsItsLocationAfterChangeOfSecret() throws IOException {
    String id = "0123456789abcdef";
    assertThat(uploadJar(createStore(id, "new"), 1))
        .isEqualTo(uploadJar(createStore(id, "old"), 1));
  }

  private JarStore createStore(String secret) {
    return createStore(null, secret);
  }

  private JarStore createStore(String id, String secret) {
    var coordinator = new ClusterFile.Coordinator("c0", "127.0.0.1", 1, 2, 3);
    return new JarStore(
        storage,
        new ClusterFile(1, id, secret, "file:" + root, List.of(coordinator), false, false));
  }

  private static String uploadJar(JarStore store, int size) throws IOException {
    return uploadJar(store, size, /* term= */ 1, List.of());
  }

  private static String uploadJar(JarStore store, int size, long term, List<String> usedLocations)
      throws IOException {
    return store.storeJar(
        Sha256.computeHex(new byte[size]),
        new ByteArrayInputStream(new byte[size]),
        term,
        usedLocations);
  }
}
