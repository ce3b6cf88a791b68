package org.lorvik.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lorvik.storage.FencedDirectories;
import org.lorvik.storage.InMemoryStorage;

class OutputClaimTest {
  private static final String OUTPUT = "mem:/output";

  private final InMemoryStorage storage = new InMemoryStorage();
  private final OutputClaim claim = new OutputClaim(storage, "", OUTPUT, "cluster", "", "job-1");
  private final String directory = OUTPUT + "/" + claim.getDirectoryName(1);

  @BeforeEach
  void stageFiles() throws IOException {
    assertThat(claim.acquireClaim(1, Set.of())).isEmpty();
    for (String name : List.of("part-0", "part-1", "_SUCCESS")) {
      storage.writeFile(directory + "/" + name, new byte[0]);
    }
  }

  @Test
  void partialOutputKeepsItsClaimUntilItIsDeleted() throws IOException {
    storage.moveFiles(directory, OUTPUT, List.of("part-0"));

    assertThat(claim.abandonPublication()).isFalse();
    assertThat(storage.listAllFiles())
        .containsExactlyInAnyOrder(
            OUTPUT + "/part-0", FencedDirectories.getMarkerLocation(directory));

    storage.deleteRecursively(OUTPUT + "/part-0");
    assertThat(claim.abandonPublication()).isTrue();
    assertThat(storage.listAllFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void repeatedClaimKeepsClaimOfPartialOutput(long term) throws IOException {
    storage.moveFiles(directory, OUTPUT, List.of("part-0"));

    assertThat(claim.acquireClaim(term, Set.of()).orElseThrow()).contains("is not empty");
    claim.withdrawClaim(term);

    assertThat(storage.listAllFiles())
        .filteredOn(location -> location.endsWith("/_owner"))
        .containsExactly(FencedDirectories.getMarkerLocation(directory));
  }

  @Test
  void hiddenFileKeepsNoClaim() throws IOException {
    storage.writeFile(OUTPUT + "/.DS_Store", new byte[0]);

    assertThat(claim.abandonPublication()).isTrue();
    assertThat(storage.listAllFiles()).containsExactly(OUTPUT + "/.DS_Store");
  }

  @Test
  void completeOutputLosesItsClaim() throws IOException {
    storage.moveFiles(directory, OUTPUT, List.of("part-0", "part-1", "_SUCCESS"));

    assertThat(claim.abandonPublication()).isTrue();
    assertThat(storage.getStatus(directory)).isEmpty();
  }
}
