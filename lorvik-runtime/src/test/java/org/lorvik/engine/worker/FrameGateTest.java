package org.lorvik.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lorvik.engine.memory.NativeBuffer;
import org.lorvik.engine.protocol.Frame;

class FrameGateTest {
  @Test
  void passesOnlyFramesOfOpenAdvanceRound() {
    EpochFence fence = new EpochFence();
    List<Frame> passedFrames = new ArrayList<>();
    Frame earlyFrame = createFrame(5, -11);

    fence.acceptFrame(earlyFrame);
    fence.openAdvanceRound(5, -10, _ -> true, passedFrames::add);
    assertThat(passedFrames).isEmpty();
    fence.openAdvanceRound(5, -11, _ -> true, passedFrames::add);
    fence.acceptFrame(createFrame(5, -10));
    fence.acceptFrame(createFrame(4, -11));

    assertThat(passedFrames).containsExactly(earlyFrame);
    assertThat(fence.getRejectedFrameCount()).isEqualTo(2);
  }

  private static Frame createFrame(long epoch, int round) {
    return new Frame(
        Frame.Kind.CHUNK, 1, epoch, 1, 2, round, 0, 0, 0, 0, NativeBuffer.createEmpty());
  }
}
