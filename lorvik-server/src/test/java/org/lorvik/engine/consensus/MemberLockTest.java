package org.lorvik.engine.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.lorvik.storage.Durability;
import org.lorvik.storage.GuardedStorage;
import org.lorvik.storage.InMemoryStorage;
import org.lorvik.storage.Storage;
import org.lorvik.storage.StorageOutput;

class MemberLockTest {
  @Test
  void ownerThatWasReplacedDuringPauseChangesNoFile() throws IOException {
    Storage files = new InMemoryStorage();
    var address = InetSocketAddress.createUnresolved("host1", 1);
    var options =
        new ConsensusOptions(
            "c0", Map.of("c0", address), address, Path.of("c0"), "boot", "mem:/m", "own", 1);
    AtomicLong nanos = new AtomicLong();
    MemberLock lock = new MemberLock(options, files, () -> {}, nanos::get);
    Storage storage = new GuardedStorage(files, lock);
    lock.acquireLock();
    storage.writeFile("mem:/m/file", new byte[1]);

    nanos.addAndGet(Duration.ofSeconds(5).toNanos());
    files.writeFile("mem:/m/identities/locks/own/c0/owner", "host2".getBytes(UTF_8));

    assertThatThrownBy(() -> storage.deleteRecursively("mem:/m/file"))
        .hasMessageContaining("host2");
    try (StorageOutput output = storage.createFile("mem:/m/file", Durability.DURABLE)) {
      assertThatThrownBy(output::commit).hasMessageContaining("host2");
    }
    assertThat(files.readFile("mem:/m/file")).hasSize(1);
  }
}
