package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.controller.agent.NodeMessages;
import io.sealflow.protocol.log.EventTimeBound;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerProgress;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Each producer seals all merchants in its own random order, in 300 marks. The system properties
 * {@code sealflow.merchantCount} and {@code sealflow.producerCount} set the size.
 */
class KeyRangeSealTest {
  private static final int MERCHANT_COUNT = Integer.getInteger("sealflow.merchantCount", 30_000);
  private static final int PRODUCER_COUNT = Integer.getInteger("sealflow.producerCount", 12);
  private static final int MARK_COUNT = 300;
  private static final long HOUR_END = 3_600_000;

  private final ProducerProgress[] progress = new ProducerProgress[PRODUCER_COUNT];
  private long reportBytes;
  private long markBytes;

  @Test
  void exactlyTheMerchantsThatAllHaveSealedAreClosed() {
    SimulatedControlPlane cluster =
        new SimulatedControlPlane(
            1, 3, 3, _ -> Stream.of(progress).filter(Objects::nonNull).toList());
    cluster.deploy(PRODUCER_COUNT, Source.NO_TIMEOUT);
    cluster.simulation.getNetwork().setFilter(this::countReport);
    int[][] orders =
        IntStream.range(0, PRODUCER_COUNT)
            .mapToObj(KeyRangeSealTest::createOrder)
            .toArray(int[][]::new);
    int[] sealerCounts = new int[MERCHANT_COUNT];
    for (int mark = 0; mark < MARK_COUNT; mark++) {
      for (int producer = 0; producer < PRODUCER_COUNT; producer++) {
        int markSize = MERCHANT_COUNT / MARK_COUNT;
        int[] merchants =
            Arrays.copyOfRange(orders[producer], mark * markSize, (mark + 1) * markSize);
        IntStream.of(merchants).forEach(merchant -> sealerCounts[merchant]++);
        addMark(producer, merchants);
      }
      cluster.runForSeconds(1);
      SealMap closed = cluster.agents.get(8).getMetadata().getClosure(0).region();
      assertThat(
              IntStream.range(0, MERCHANT_COUNT)
                  .filter(
                      key ->
                          (closed.getTime(key) == HOUR_END)
                              != (sealerCounts[key] == PRODUCER_COUNT)))
          .as("merchants in the wrong state after mark %d", mark)
          .isEmpty();
    }
    double pairCount = (double) MERCHANT_COUNT * PRODUCER_COUNT;
    System.out.printf(
        "%d merchants, %d producers: %.2f bytes per pair in marks, %.2f in each ingest node's reports, %d steps%n",
        MERCHANT_COUNT,
        PRODUCER_COUNT,
        markBytes / pairCount,
        reportBytes / pairCount / 3,
        cluster.getMetadata().getLastStep());
    assertThat(markBytes / pairCount).isLessThan(2);
    assertThat(reportBytes).isLessThan(2 * 3 * markBytes);
  }

  private static int[] createOrder(int producer) {
    List<Integer> merchants =
        IntStream.range(0, MERCHANT_COUNT).boxed().collect(Collectors.toList());
    Collections.shuffle(merchants, new SplittableRandom(producer));
    return merchants.stream().mapToInt(Integer::intValue).toArray();
  }

  private void addMark(int producer, int[] merchants) {
    SealMap region =
        SealMap.ofRanges(
            IntStream.of(merchants).mapToObj(key -> KeyRange.of(key, key)).toList(), HOUR_END);
    markBytes += RecordCodec.of(LogEntry.class).encode(new LogEntry.Mark(region)).length;
    ProducerProgress previous = progress[producer];
    long offset = previous == null ? 1 : previous.marksOffset() + 1;
    SealMap marks = previous == null ? region : previous.marks().union(region);
    progress[producer] =
        new ProducerProgress(
            SOURCE_GROUP.getLog(producer),
            marks,
            offset,
            new ArrayDeque<>(),
            offset,
            offset,
            1,
            ProducerProgress.NEVER_HEARD,
            EventTimeBound.EMPTY,
            ProducerProgress.NO_SEGMENT,
            -1);
  }

  private boolean countReport(int senderAddress, int receiverAddress, Message message) {
    if (message instanceof NodeMessages.ReportBatch batch) {
      reportBytes += RecordCodec.of(NodeMessages.ReportBatch.class).encode(batch).length;
    }
    return true;
  }
}
