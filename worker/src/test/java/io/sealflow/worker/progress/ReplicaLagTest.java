package io.sealflow.worker.progress;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.worker.progress.ProgressMessages.CheckpointOffer;
import io.sealflow.worker.progress.ProgressMessages.ReplicaProgress;
import io.sealflow.worker.shard.ShardId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaLagTest {
  private final ReplicaLag lag = new ReplicaLag();

  @ParameterizedTest
  @CsvSource({
    "1000, 1000000, true",
    "50000, 1000000, false",
    "1000, 20000000000, false",
    "0, 20000000000, true"
  })
  void copyIsChosenByReplayRateAndCheckpointSize(
      long entriesPerSecond, long sizeBytes, boolean expectedIsFaster) {
    addProgress(1, 200_000, sizeBytes);
    assertThat(lag.isCopyFaster(new InputPosition(0, 0), 0)).isFalse();
    assertThat(lag.isCopyFaster(new InputPosition(0, 2 * entriesPerSecond), 2_000_000_000L))
        .isEqualTo(expectedIsFaster);
  }

  @Test
  void onlyTheReplicaBehindTwoPeersIsNotNeeded() {
    addProgress(1, 100, 0);
    assertThat(lag.isNeededForQuorum(new InputPosition(0, 0))).isTrue();
    addProgress(2, 200, 0);
    assertThat(lag.isNeededForQuorum(new InputPosition(0, 99))).isFalse();
    assertThat(lag.isNeededForQuorum(new InputPosition(0, 100))).isTrue();
    assertThat(lag.isNeededForQuorum(new InputPosition(1, 0))).isTrue();
    assertThat(lag.findNodesWithLaterCheckpoint(new InputPosition(0, 0))).containsExactly(2, 1);
  }

  private void addProgress(int nodeId, long entryCount, long sizeBytes) {
    InputPosition position = new InputPosition(0, entryCount);
    CheckpointOffer offer = new CheckpointOffer(position, sizeBytes);
    lag.onProgress(nodeId, new ReplicaProgress(new ShardId(0, 0), position, offer, false), 0);
  }
}
