package org.lorvik.engine.preparation.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.memory.BufferManager;

class LinkTableTest {
  private record Link(long key, long bits) {}

  @Property(tries = 40, seed = "1")
  void filteringPartsFirstKeepsTheSameLinks(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<Link> links = new ArrayList<>();
    for (int count = random.nextInt(20_000); count >= 0; count--) {
      int level = random.nextInt(4) == 0 ? 0 : LinkTable.chooseLevel(random.nextLong());
      long key = Long.numberOfTrailingZeros(random.nextLong());
      links.add(new Link(key, level == 0 ? 0 : LinkTable.createLink(count, level)));
    }
    List<Link> filteredParts = new ArrayList<>();
    for (int start = 0, end; start < links.size(); start = end) {
      end = start + 1 + random.nextInt(links.size() - start);
      filteredParts.addAll(filterLinks(links.subList(start, end)));
    }

    List<Link> actual = filterLinks(filteredParts);

    assertThat(listVotes(actual)).isEqualTo(listVotes(filterLinks(links)));
    assertThat(actual.stream().map(Link::key).distinct().toList())
        .isEqualTo(links.stream().map(Link::key).distinct().sorted().toList());
  }

  @Test
  void hubKeepsFewLinks() throws IOException {
    List<Link> links =
        new Random(1)
            .longs(200_000)
            .mapToObj(hash -> new Link(5, LinkTable.createLink(7, LinkTable.chooseLevel(hash))))
            .toList();

    assertThat(filterLinks(links)).hasSizeBetween(256, 700);
  }

  private static List<Long> listVotes(List<Link> links) {
    return links.stream().map(Link::bits).filter(bits -> bits != 0).sorted().toList();
  }

  private static List<Link> filterLinks(List<Link> links) throws IOException {
    List<Link> keptLinks = new ArrayList<>();
    try (LinkTable table = new LinkTable(new BufferManager())) {
      table.reserveLinks(links.size());
      links.forEach(link -> table.addLink(link.key(), link.bits(), 0));
      table.scanLinks(
          Long.SIZE + 1,
          batch -> {
            for (int index = 0; index < batch.count; index++) {
              keptLinks.add(new Link(batch.keys[index], batch.values[index]));
            }
          });
    }
    return keptLinks;
  }
}
