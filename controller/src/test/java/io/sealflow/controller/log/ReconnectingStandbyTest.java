package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby asks for a log while it is cut off, and its call arrives when it reconnects. */
class ReconnectingStandbyTest {
  private static final int STANDBY_NODE = 3;

  private final LogCluster cluster = new LogCluster(3, 6);
  private final RecordingWriter active = new RecordingWriter(cluster);

  @BeforeEach
  void openLog() {
    cluster.runUntil(() -> active.opened);
    cluster.runFor(6000);
  }

  @Test
  void doesNotFenceALiveWriterBeforeItCanHearIt() {
    RecordingWriter standby = openWhileCutOff();
    cluster.runFor(4000);
    assertThat(standby.opened).isFalse();
    assertThat(active.fencingReason).isNull();

    cluster.runFor(2000);
    assertThat(standby.opened).isTrue();
  }

  @Test
  void opensTheLogOfADeadWriterAtOnce() {
    active.process.crash();
    RecordingWriter standby = openWhileCutOff();
    cluster.runFor(2500);
    assertThat(standby.opened).isTrue();
  }

  @Test
  void aConnectedStandbyIsNotDelayed() {
    RecordingWriter standby = new RecordingWriter(cluster, STANDBY_NODE);
    cluster.runFor(200);
    assertThat(standby.opened).isTrue();
  }

  private RecordingWriter openWhileCutOff() {
    cluster.simulation.getNetwork().isolate(STANDBY_NODE);
    RecordingWriter standby = new RecordingWriter(cluster, STANDBY_NODE);
    cluster.runFor(8000);
    cluster.simulation.getNetwork().heal();
    return standby;
  }
}
