package io.sealflow.worker.progress;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.worker.progress.ProgressMessages.CheckpointOffer;
import io.sealflow.worker.progress.ProgressMessages.ReplicaProgress;
import io.sealflow.worker.shard.ShardId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaLagTest {
  private static final long SECOND = 1_000_000_000;
  private static final long PEER_RATE = 1000;

  private final ReplicaLag lag = new ReplicaLag();
  private long requestDelayNanos;

  @ParameterizedTest
  @CsvSource({
    "1000, 1000000, true, true",
    "1000, 1000000, false, false",
    "50000, 1000000, true, false",
    "1000, 20000000000, true, false",
    "0, 20000000000, true, true"
  })
  void neededReplicaCopiesFromACurrentPeerByReplayRateAndSize(
      long entriesPerSecond, long sizeBytes, boolean isCurrent, boolean expectedIsCopied) {
    addProgress(1, 200_000, new CheckpointOffer(createPosition(200_000), sizeBytes), isCurrent, 0);
    observeEarlierLag();

    assertThat(lag.update(createPosition(0), true, 0)).isFalse();
    assertThat(lag.update(createPosition(2 * entriesPerSecond), true, 2 * SECOND))
        .isEqualTo(expectedIsCopied);
    assertThat(lag.isSuspended()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "30000, 1500, 0, true",
    "30000, 20000, 0, false",
    "1000, 500, 0, false",
    "30000, 3000, 0, true",
    "30000, 3000, 20, false"
  })
  void unneededReplicaIsSuspendedOnlyIfItIsFarBehindAndGainsSlowly(
      long gap, long entriesPerSecond, int waitSeconds, boolean expectedIsSuspended) {
    requestDelayNanos = waitSeconds * SECOND;
    advancePeers(gap, 0, 1, true);
    observeEarlierLag();
    lag.update(createPosition(0), true, 0);
    advancePeers(gap, 2, 1, true);
    assertThat(lag.update(createPosition(Math.min(gap, 2 * entriesPerSecond)), true, 2 * SECOND))
        .isFalse();
    assertThat(lag.isSuspended()).isEqualTo(expectedIsSuspended);
  }

  @Test
  void suspendedReplicaCopiesOnlyANewCheckpointOfACurrentPeer() {
    suspendReplica();
    advancePeers(30_000, 3, 20_000, false);
    assertThat(lag.update(createPosition(0), true, 3 * SECOND)).isFalse();
    assertThat(lag.findAwaitedNode()).isNull();
    advancePeers(30_000, 5, 20_000, true);
    assertThat(lag.update(createPosition(0), true, 5 * SECOND)).isFalse();
    assertThat(lag.findAwaitedNode()).isEqualTo(1);
    advancePeers(30_000, 6, 35_000, true);
    assertThat(lag.update(createPosition(0), true, 6 * SECOND)).isTrue();
  }

  @Test
  void suspendedReplicaResumesWhenAPeerIsSilent() {
    suspendReplica();
    addProgress(1, 40_000, null, true, 4 * SECOND);
    lag.removeStalePeers(List.of(1, 2), 4 * SECOND);
    lag.update(createPosition(0), true, 4 * SECOND);
    assertThat(lag.isSuspended()).isFalse();
  }

  @Test
  void onlyTheReplicaBehindTwoPeersIsNotNeeded() {
    addProgress(1, 100, new CheckpointOffer(createPosition(100), 0), true, 0);
    assertThat(lag.isNeededForQuorum(createPosition(0))).isTrue();
    addProgress(2, 200, new CheckpointOffer(createPosition(200), 0), true, 0);
    assertThat(lag.isNeededForQuorum(createPosition(99))).isFalse();
    assertThat(lag.isNeededForQuorum(createPosition(100))).isTrue();
    assertThat(lag.isNeededForQuorum(new InputPosition(1, 0))).isTrue();
    assertThat(lag.findSourceNodes(createPosition(0))).containsExactly(2, 1);
  }

  @ParameterizedTest
  @CsvSource({"true, 1, 4", "false, 1, 16", "false, 0, 2"})
  void replicaCopiesAgainOnlyAfterALagUnlessItIsCutOff(
      boolean isBusy, long entriesSinceCopy, int expectedSecond) {
    lag.recordCopy(createPosition(0), 0);
    addProgress(1, 200, new CheckpointOffer(createPosition(200), 0), true, 0);

    int second = 0;
    while (second < 60 && !lag.update(createPosition(entriesSinceCopy), isBusy, second * SECOND)) {
      second += 2;
    }
    assertThat(second).isEqualTo(expectedSecond);
  }

  @Test
  void replicaIsNotSuspendedWhileNoPeerIsCurrent() {
    for (int second = 0; second <= 20; second += 2) {
      advancePeers(30_000, second, 1, false);
      lag.update(createPosition(0), true, second * SECOND);
      assertThat(lag.isSuspended()).isFalse();
    }
  }

  /** Lets the replica have seen the peers' present positions 4 s before the time 0. */
  private void observeEarlierLag() {
    lag.update(createPosition(0), true, -4 * SECOND);
    lag.reset();
  }

  private void suspendReplica() {
    advancePeers(30_000, 0, 1, true);
    observeEarlierLag();
    for (int second = 0; second <= 2; second += 2) {
      advancePeers(30_000, second, 1, true);
      lag.update(createPosition(0), true, second * SECOND);
    }
    assertThat(lag.isSuspended()).isTrue();
  }

  private void advancePeers(long start, int second, long checkpoint, boolean isCurrent) {
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      addProgress(
          nodeId,
          start + second * PEER_RATE,
          new CheckpointOffer(createPosition(checkpoint), 0),
          isCurrent,
          second * SECOND);
    }
  }

  private void addProgress(
      int nodeId, long entryCount, CheckpointOffer offer, boolean isCurrent, long nowNanos) {
    lag.onProgress(
        nodeId,
        new ReplicaProgress(
            new ShardId(0, 0),
            createPosition(entryCount),
            offer,
            isCurrent,
            requestDelayNanos,
            null,
            false),
        nowNanos);
  }

  private static InputPosition createPosition(long entryCount) {
    return new InputPosition(0, entryCount);
  }
}
