package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.EntrySizes;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.wire.Message;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Producers that always have more events than their links or the replicas' disks take. */
class ProducerOverloadTest {
  private static final int PRODUCER_COUNT = 20;
  private static final int MAX_PENDING_BATCH_COUNT = 64;
  private static final long LINK_BYTES_PER_SECOND = 400_000;
  private static final Duration STEP = Duration.ofMillis(20);
  private static final Duration MAX_STALL = Duration.ofSeconds(2);

  private record Copy(int receiverAddress, long writerId, long segmentNumber, long offset) {}

  /** The range from which a delay is drawn for each node and direction. */
  private record Delays(int minMillis, int maxMillis, int stepsPerDraw) {}

  private static final class Load {
    final Producer producer;
    int pendingBatchCount;
    long savedEventCount;
    int stalledStepCount;

    Load(Producer producer) {
      this.producer = producer;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final CopyPipeline pipeline =
      new CopyPipeline(simulation, JournalSettings.DEFAULT, 6, NodeRole.INGEST, NodeRole.WORKER);
  private final SimulatedClient process = simulation.addClient();
  private final List<Load> loads = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();
  private final Set<Copy> sentCopies = new HashSet<>();
  private long retransmittedBytes;
  private int batchEventCount = 500;
  private int maxPendingBatchCount = MAX_PENDING_BATCH_COUNT;
  private int fetchCount;
  private int maxStalledStepCount;

  ProducerOverloadTest() {
    SealflowClient client = pipeline.connect(process);
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      loads.add(
          new Load(
              pipeline.waitFor(client.openProducer(ProducerOptions.of("events", "p" + index)))));
    }
    simulation.getNetwork().setFilter(this::recordMessage);
  }

  @Test
  void saturatedLinksSlowAllProducersAndCarryEachEntryOnce() {
    limitLinks();
    runLoad(Duration.ofSeconds(10));

    runMeasuredLoad(Duration.ofSeconds(20));

    assertThat(STEP.multipliedBy(maxStalledStepCount)).isLessThan(MAX_STALL);
    assertThat(retransmittedBytes).isZero();
    assertThat(fetchCount).isZero();
    // Each zone has two links, and an event takes 13 bytes.
    assertThat(countSavedEvents()).isGreaterThan(20 * 2 * LINK_BYTES_PER_SECOND / 13 * 9 / 10);
  }

  /** A recovery leaves the writer without contact, so its lease would expire. */
  @Test
  void logsRollBehindSaturatedLinksWithoutRecovery() {
    limitLinks();
    runLoad(Duration.ofSeconds(10));
    pipeline.waitFor(pipeline.client.openConsumer(CopyPipeline.CONSUMER));
    List<Long> epochs = listEpochs();

    simulation.getNodes().get(3).crash();
    runMeasuredLoad(Duration.ofSeconds(20));

    assertThat(listEpochs()).hasSize(PRODUCER_COUNT).isEqualTo(epochs);
    assertThat(pipeline.client.getMetadata().getWrittenLogs())
        .noneMatch(log -> log.segments().getLast().getNodeIds().contains(3));
    assertThat(STEP.multipliedBy(maxStalledStepCount)).isLessThan(MAX_STALL);
    assertThat(retransmittedBytes).isZero();
  }

  @Test
  void windowGrowsAgainAfterTheLatencyHasRisen() {
    runLoad(Duration.ofMillis(100));
    limitLinks();
    runLoad(Duration.ofSeconds(5));

    for (SimulatedNode node : simulation.getNodes()) {
      simulation
          .getNetwork()
          .setDelay(node.getAddress(), process.getAddress(), Duration.ofMillis(400));
    }
    runLoad(Duration.ofSeconds(15));
    runMeasuredLoad(Duration.ofSeconds(10));

    assertThat(countSavedEvents()).isGreaterThan(10 * 2 * LINK_BYTES_PER_SECOND / 13 * 8 / 10);
  }

  @Test
  void windowGrowsAgainAfterTheLatencyHasRisenWithJitter() {
    loads.subList(2, PRODUCER_COUNT).clear();
    runLoad(Duration.ofSeconds(2));

    SplittableRandom random = new SplittableRandom(1);
    runLoadWithJitter(Duration.ofSeconds(30), random);
    loads.forEach(load -> load.savedEventCount = 0);
    runLoadWithJitter(Duration.ofSeconds(10), random);

    long offeredCount = Duration.ofSeconds(10).dividedBy(STEP) * loads.size() * batchEventCount;
    assertThat(countSavedEvents()).isGreaterThan(offeredCount * 8 / 10);
  }

  /** {@code unthrottledRate} is the events per second that these delays allow without a window. */
  @ParameterizedTest
  @CsvSource({
    "1500, 1501, 1, 16000",
    "500, 1500, 1, 20000",
    "10, 1000, 50, 45000",
    "5, 300, 25, 100000"
  })
  void rateRecoversFromAnyRiseOfTheLatency(
      int minDelayMillis, int maxDelayMillis, int stepsPerDraw, long unthrottledRate) {
    loads.subList(2, PRODUCER_COUNT).clear();
    batchEventCount = 1000;
    maxPendingBatchCount = 256;
    runLoad(Duration.ofSeconds(2));

    SplittableRandom random = new SplittableRandom(1);
    Delays delays = new Delays(minDelayMillis, maxDelayMillis, stepsPerDraw);
    runLoadWithDelays(Duration.ofSeconds(30), delays, random);
    loads.forEach(load -> load.savedEventCount = 0);
    runLoadWithDelays(Duration.ofSeconds(30), delays, random);

    assertThat(countSavedEvents()).isGreaterThan(30 * unthrottledRate * 3 / 4);
  }

  /** An expected failure; see journal/bug-higher-latency-throttles-producers.md. */
  @Test
  void knownBugRateDropsUntilTheLongerPathIsMeasured() {
    loads.subList(2, PRODUCER_COUNT).clear();
    batchEventCount = 1000;
    maxPendingBatchCount = 256;
    runLoad(Duration.ofSeconds(2));

    SplittableRandom random = new SplittableRandom(1);
    Delays delays = new Delays(1500, 1501, 1);
    runLoadWithDelays(Duration.ofSeconds(5), delays, random);
    loads.forEach(load -> load.savedEventCount = 0);
    runLoadWithDelays(Duration.ofSeconds(10), delays, random);

    long unthrottledCount = 10 * 16_000;
    assertThat(countSavedEvents()).isPositive();
    assumeTrue(
        countSavedEvents() > unthrottledCount / 2,
        "expected failure: %d of %d events are saved"
            .formatted(countSavedEvents(), unthrottledCount));
  }

  @Test
  void pausesOfTheSenderDoNotShrinkTheWindow() {
    batchEventCount = 100;
    maxPendingBatchCount = 256;
    runLoad(Duration.ofSeconds(2));

    runLoadWithPauses(20);
    loads.forEach(load -> load.savedEventCount = 0);
    runLoadWithPauses(10);

    long offeredCount = Duration.ofSeconds(10).dividedBy(STEP) * loads.size() * batchEventCount;
    assertThat(countSavedEvents()).isGreaterThan(offeredCount * 8 / 10);
  }

  @Test
  void slowSyncsDoNotShrinkTheWindow() {
    for (SimulatedNode node : simulation.getNodes().subList(3, 9)) {
      node.getDisk().setSyncLatency(Duration.ofMillis(1), Duration.ofMillis(600));
    }
    batchEventCount = 100;
    runLoad(Duration.ofSeconds(8));

    runMeasuredLoad(Duration.ofSeconds(8));

    assertThat(retransmittedBytes).isZero();
    long offeredCount = Duration.ofSeconds(8).dividedBy(STEP) * PRODUCER_COUNT * batchEventCount;
    assertThat(countSavedEvents()).isGreaterThan(offeredCount * 9 / 10);
  }

  private void limitLinks() {
    for (SimulatedNode node : simulation.getNodes()) {
      simulation
          .getNetwork()
          .setBandwidth(process.getAddress(), node.getAddress(), LINK_BYTES_PER_SECOND);
    }
  }

  private void runLoadWithJitter(Duration duration, SplittableRandom random) {
    runLoadWithDelays(duration, new Delays(150, 300, 1), random);
  }

  private void runLoadWithDelays(Duration duration, Delays delays, SplittableRandom random) {
    for (long step = 0; step < duration.dividedBy(STEP); step++) {
      if (step % delays.stepsPerDraw == 0) {
        for (SimulatedNode node : simulation.getNodes()) {
          Duration requestDelay =
              Duration.ofMillis(random.nextInt(delays.minMillis, delays.maxMillis));
          Duration replyDelay =
              Duration.ofMillis(random.nextInt(delays.minMillis, delays.maxMillis));
          simulation.getNetwork().setDelay(process.getAddress(), node.getAddress(), requestDelay);
          simulation.getNetwork().setDelay(node.getAddress(), process.getAddress(), replyDelay);
        }
      }
      runLoad(STEP);
    }
  }

  /** The client's loop runs for less than a round trip in each of {@code secondCount} seconds. */
  private void runLoadWithPauses(int secondCount) {
    for (SimulatedNode node : simulation.getNodes()) {
      simulation.getNetwork().setDelay(node.getAddress(), process.getAddress(), STEP);
    }
    for (int second = 0; second < secondCount; second++) {
      process.pause();
      runLoad(Duration.ofSeconds(1).minus(STEP));
      process.resume();
      runLoad(STEP);
    }
  }

  private void runMeasuredLoad(Duration duration) {
    loads.forEach(load -> load.savedEventCount = 0);
    maxStalledStepCount = 0;
    runLoad(duration);
  }

  private void runLoad(Duration duration) {
    for (long step = 0; step < duration.dividedBy(STEP); step++) {
      for (Load load : loads) {
        if (load.pendingBatchCount < maxPendingBatchCount) {
          sendBatch(load);
        }
        maxStalledStepCount = Math.max(maxStalledStepCount, load.stalledStepCount++);
      }
      simulation.runFor(STEP);
    }
    assertThat(failures).isEmpty();
  }

  private void sendBatch(Load load) {
    load.pendingBatchCount++;
    var _ =
        pipeline
            .sendEvents(load.producer, batchEventCount)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    failures.add(failure);
                  }
                  load.pendingBatchCount--;
                  load.savedEventCount += batchEventCount;
                  load.stalledStepCount = 0;
                });
  }

  private List<Long> listEpochs() {
    return pipeline.client.getMetadata().getWrittenLogs().stream()
        .filter(log -> log.id().group().kind() == LogGroup.Kind.SOURCE)
        .map(WrittenLog::epoch)
        .toList();
  }

  private long countSavedEvents() {
    return loads.stream().mapToLong(load -> load.savedEventCount).sum();
  }

  private boolean recordMessage(int senderAddress, int receiverAddress, Message message) {
    fetchCount += message instanceof LogMessages.FetchEntries ? 1 : 0;
    if (senderAddress == process.getAddress() && message instanceof LogMessages.Appends appends) {
      for (LogMessages.Append append : appends.appends()) {
        for (int index = 0; index < append.entries().size(); index++) {
          long offset = append.firstOffset() + index;
          if (!sentCopies.add(
              new Copy(receiverAddress, append.writerId(), append.segmentNumber(), offset))) {
            retransmittedBytes += EntrySizes.estimateBytes(append.entries().get(index));
          }
        }
      }
    }
    return true;
  }
}
