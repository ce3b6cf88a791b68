package org.lorvik.engine.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MessageLogTest {
  @Test
  void keepsExactlyWhatARedoReads() {
    MessageLog log = new MessageLog(0);
    List<LogSegment> segments = IntStream.range(0, 5).mapToObj(log::addSegment).toList();
    List<LogSegment> removed = new ArrayList<>();
    log.removeSegmentsBelow(2, removed::add);
    log.removeSegment(4, removed::add);
    log.removeSegment(5, removed::add);
    assertThat(removed).containsExactly(segments.get(0), segments.get(1), segments.get(4));
    assertThat(IntStream.range(0, 6).filter(log::hasSegment)).containsExactly(2, 3);
    assertThat(log.getSegment(2)).isSameAs(segments.get(2));
  }
}
