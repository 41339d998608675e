package io.sealflow.storage.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of three zones has one server, and one reader for each shard. */
class SlowServerTest extends FeedFixture {
  private static final int ENTRIES_PER_SECOND = 4000;
  private static final Duration PERIOD = Duration.ofMillis(10);
  private static final int ZONE_COUNT = 3;

  /** The share of a server that one evaluation of the arriving rows takes. */
  private static final double LOAD = 0.3;

  private final class ZoneReader {
    final int zone;
    final SimulatedClient process = simulation.addClient(new Principal(Principal.Role.NODE, "r"));
    final long[] offsets = new long[LOG_COUNT];

    ZoneReader(int zone, int shard) {
      this.zone = zone;
      int[] preferredNodes = new int[LOG_COUNT];
      Arrays.fill(preferredNodes, zone);
      new FeedClient(process.getLoop(), process.getNetwork(), new FixedLocator(preferredNodes))
          .subscribe(SINK_LOGS, Feeds.ALL_LOGS, new FeedView.Rows(0, shard), offsets, this::accept);
    }

    private void accept(FeedChunk chunk) {
      for (FeedChunk.Range range : chunk.ranges()) {
        assertThat(range.fromOffset()).isEqualTo(offsets[range.logIndex()]);
        offsets[range.logIndex()] = range.toOffset();
      }
    }

    double getLagSeconds() {
      return (endOffset - Arrays.stream(offsets).min().orElseThrow()) / ENTRIES_PER_SECOND;
    }
  }

  private final List<ZoneReader> readers = new ArrayList<>();
  private final double[] replicaOffsets = new double[ZONE_COUNT];
  private IntToDoubleFunction replicaSpeeds = _ -> 1;
  private double endOffset;
  private long foreignChunkCount;
  private long avoidanceProbeCount;

  @BeforeEach
  void startReaders() {
    startReaders(1);
  }

  private void startReaders(long seed) {
    readers.clear();
    endOffset = 0;
    Arrays.fill(replicaOffsets, 0);
    shardCount = 4;
    nanosPerRow = (long) (LOAD * 1e9 / (ENTRIES_PER_SECOND * LOG_COUNT * ROW_COUNT));
    startCluster(seed, Principal.Role.NODE);
    for (int index = 0; index < ZONE_COUNT * shardCount; index++) {
      readers.add(new ZoneReader(index % ZONE_COUNT, index / ZONE_COUNT));
    }
    simulation
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (message instanceof FeedMessages.Data
                  && readers.stream()
                      .anyMatch(it -> it.process.getAddress() == receiver && it.zone != sender)) {
                foreignChunkCount++;
              }
              if (message instanceof FeedMessages.Probe probe && probe.avoidanceMillis() > 0) {
                avoidanceProbeCount++;
              }
              return true;
            });
    assertThat(runAndGetMaxLag(3)).isLessThan(0.2);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.15, 0.25})
  void leavesAServerWhoseProcessorIsSlow(double speed) {
    simulation.getNode(0).setCpuSpeed(speed);

    assertThat(runAndGetMaxLag(60)).isLessThan(1.2);
    assertThat(runAndGetMaxLag(5)).isLessThan(0.2);
  }

  /** With these seeds, the server's answers take about as long as the readers' timeout. */
  @ParameterizedTest
  @ValueSource(longs = {9, 13})
  void staysAwayFromAServerThatTimesOutRepeatedly(long seed) {
    startReaders(seed);
    simulation.getNode(0).setCpuSpeed(0.05);

    assertThat(runAndGetMaxLag(30)).isLessThan(6);
  }

  @Test
  void leavesAServerWhoseLinksAreSlow() {
    for (ZoneReader reader : readers) {
      simulation.getNetwork().setBandwidth(0, reader.process.getAddress(), 16_000);
    }

    assertThat(runAndGetMaxLag(60)).isLessThan(1.2);
  }

  @Test
  void leavesAReplicaThatComputesItsLogsSlowly() {
    replicaSpeeds = nodeId -> nodeId == 0 ? 0.6 : 1;

    assertThat(runAndGetMaxLag(60)).isLessThan(1);
  }

  @Test
  void sharesTheEvaluationOfTheOtherServers() {
    simulation.getNode(0).setCpuSpeed(0.1);
    runAndGetMaxLag(20);
    evaluatedRowCount = 0;

    runAndGetMaxLag(20);

    assertThat(getEvaluationCount(20)).isBetween(1.9, 2.1);
  }

  @Test
  void returnsToAServerThatHasRecovered() {
    simulation.getNode(0).setCpuSpeed(0.1);
    runAndGetMaxLag(2);
    assertThat(foreignChunkCount).isPositive();
    simulation.getNode(0).setCpuSpeed(1);
    runAndGetMaxLag(5);
    foreignChunkCount = 0;

    assertThat(runAndGetMaxLag(10)).isLessThan(0.2);
    assertThat(foreignChunkCount).isZero();
  }

  @Test
  void staysWhileAllServersAreOverloaded() {
    for (int nodeId = 0; nodeId < ZONE_COUNT; nodeId++) {
      simulation.getNode(nodeId).setCpuSpeed(LOAD / (1.3 + 0.2 * nodeId));
    }

    assertThat(runAndGetMaxLag(30)).isGreaterThan(5);
    assertThat(avoidanceProbeCount).isZero();
    long deliveredEntryCount =
        readers.stream().flatMapToLong(it -> Arrays.stream(it.offsets)).sum();
    assertThat((double) evaluatedRowCount * shardCount / (deliveredEntryCount * ROW_COUNT))
        .isLessThan(1.1);
  }

  @Test
  void staysWithAServerThatCatchesUp() {
    readers.stream().filter(reader -> reader.zone == 0).forEach(reader -> reader.process.pause());
    runAndGetMaxLag(8);
    readers.forEach(reader -> reader.process.resume());
    runAndGetMaxLag(10);

    assertThat(runAndGetMaxLag(1)).isLessThan(0.2);
    assertThat(foreignChunkCount).isZero();
  }

  private double getEvaluationCount(int seconds) {
    return (double) evaluatedRowCount / (seconds * ENTRIES_PER_SECOND * LOG_COUNT * ROW_COUNT);
  }

  /** Appends entries for {@code seconds}, and returns the greatest lag of any reader. */
  private double runAndGetMaxLag(int seconds) {
    double maxLagSeconds = 0;
    double entriesPerPeriod = ENTRIES_PER_SECOND * PERIOD.toMillis() / 1000.0;
    for (long count = Duration.ofSeconds(seconds).dividedBy(PERIOD); count > 0; count--) {
      endOffset += entriesPerPeriod;
      for (int nodeId = 0; nodeId < ZONE_COUNT; nodeId++) {
        replicaOffsets[nodeId] += entriesPerPeriod * replicaSpeeds.applyAsDouble(nodeId);
        committedOffsets[nodeId] = (long) replicaOffsets[nodeId];
      }
      simulation.runFor(PERIOD);
      for (ZoneReader reader : readers) {
        maxLagSeconds = Math.max(maxLagSeconds, reader.getLagSeconds());
      }
    }
    return maxLagSeconds;
  }
}
