package org.lorvik.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class MessageLogTest {
  @Property(tries = 300, seed = "1")
  void keepsExactlyWhatARedoReads(@ForAll long seed) {
    Random random = new Random(seed);
    MessageLog log = new MessageLog(0);
    List<LogSegment> segments = new ArrayList<>();
    List<LogSegment> bases = new ArrayList<>();
    List<LogSegment> removed = new ArrayList<>();
    int checkpoint = 0;
    for (int superstep = 0; superstep < 30; superstep++) {
      boolean isBase = superstep == 0 || random.nextInt(4) == 0;
      if (isBase) {
        log.requestBaseSegment();
      }
      segments.add(log.addSegment(superstep));
      bases.add(isBase ? segments.getLast() : bases.getLast());
      if (random.nextInt(3) == 0) {
        checkpoint = random.nextInt(checkpoint, superstep + 1);
        log.removeSegmentsBelow(checkpoint, removed::add);
        List<LogSegment> expected = new ArrayList<>(segments.subList(0, checkpoint));
        expected.remove(bases.get(checkpoint));
        assertThat(removed).containsExactlyInAnyOrderElementsOf(expected);
      }
      for (int kept = checkpoint; kept <= superstep; kept++) {
        assertThat(log.getSegment(kept)).isSameAs(segments.get(kept));
        assertThat(log.getBaseSegment(kept)).isSameAs(bases.get(kept));
      }
    }
  }
}
