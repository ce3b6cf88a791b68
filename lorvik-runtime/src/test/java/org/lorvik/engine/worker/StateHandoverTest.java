package org.lorvik.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lorvik.engine.proto.Configure;

class StateHandoverTest {
  @Test
  void distinguishesAbsentCheckpointFromSuperstepZero() {
    Configure.Builder configuration = Configure.newBuilder();
    assertThat(StateHandover.getRestoreSuperstep(configuration.build())).isEqualTo(-1);

    configuration.getCheckpointBuilder().setSuperstep(0);
    assertThat(StateHandover.getRestoreSuperstep(configuration.build())).isZero();

    configuration.getPeerCheckpointBuilder().setSuperstep(3);
    assertThat(StateHandover.getRestoreSuperstep(configuration.build())).isEqualTo(3);
  }
}
