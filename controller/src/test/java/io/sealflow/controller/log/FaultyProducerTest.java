package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.simulator.SimulatedClient;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Appends entries through a bare writer, which applies none of the producer's checks. */
class FaultyProducerTest {
  static Stream<Object[]> getFaultyEntries() {
    byte[] wrongTypes = BatchCodec.encode(new BatchBuilder(List.of(FieldType.BOOL)).build());
    return Stream.of(
        new Object[] {createEvents(1, Arrays.asList(1, 99, 1)), "WINDOW_SEALED"},
        new Object[] {createEvents(1, Arrays.asList(1, 499, 6)), "WINDOW_SEALED"},
        new Object[] {createEvents(1, Arrays.asList(1, 500, 1001)), "max 1000"},
        new Object[] {createEvents(1, Arrays.asList(null, 500, 1)), "is required"},
        new Object[] {createEvents(0, Arrays.asList(1, 500, 1)), "do not ascend"},
        new Object[] {new LogEntry.Events(1, 1, new long[0], new long[0], wrongTypes), "1 columns"},
        new Object[] {
          new LogEntry.Events(1, 1, new long[0], new long[0], new byte[] {1}), "malformed"
        },
        new Object[] {
          new LogEntry.Events(5, 5, new long[0], new long[] {0, 4}, wrongTypes), "do not ascend"
        },
        new Object[] {
          new LogEntry.Events(5, 5, new long[0], new long[] {1}, wrongTypes), "do not ascend"
        },
        new Object[] {new LogEntry.StepComplete(1), "cannot hold"});
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("getFaultyEntries")
  void replicasRejectTheEntryAndKeepTheLogUsable(LogEntry entry, String expectedReason) {
    LogCluster cluster = new LogCluster(1, 3);
    CompletableFuture<Long> opened = new CompletableFuture<>();
    CompletableFuture<String> fenced = new CompletableFuture<>();
    LogWriter writer =
        LogCluster.createWriters(cluster.simulation.addClient())
            .openProducerWriter(
                new LogRequests.JoinSource(LogCluster.SOURCE, "first", true),
                new LogWriter.Listener() {
                  @Override
                  public void onOpened(long endOffset) {
                    opened.complete(endOffset);
                  }

                  @Override
                  public void onCommitted(long endOffset) {
                    assertThat(endOffset).isLessThanOrEqualTo(3);
                  }

                  @Override
                  public void onFenced(String reason) {
                    fenced.complete(reason);
                  }
                });
    cluster.await(opened);
    writer.append(new LogEntry.Mark(SealMap.ofAllKeys(100)));
    writer.append(new LogEntry.Mark(SealMap.ofRanges(List.of(KeyRange.of(5, 7)), 500)));
    writer.append(createEvents(0, List.of(0, 100, 1000)));
    writer.append(entry);
    assertThat(cluster.await(fenced)).contains(expectedReason);
    cluster.await(cluster.openProducer().send(List.of(2, 500, 1)));
    cluster.runUntil(() -> cluster.isFullyReplicated(LogCluster.FIRST_LOG, 4));
    assertThat(cluster.getServedIds(LogCluster.FIRST_LOG)).containsExactly(0L, 2L);
  }

  @Test
  void lateEventIsNotServedWhenSentOutOfOrderWithAFalseCommit() {
    LogCluster cluster = new LogCluster(1, 3);
    SimulatedClient process = cluster.simulation.addClient();
    cluster.await(cluster.openProducer(process).seal(100));
    long writerId = cluster.getRecord(LogCluster.FIRST_LOG).writerId();
    long segmentNumber = cluster.getRecord(LogCluster.FIRST_LOG).getOpenSegment().number();
    List<LogMessages.Append> appends =
        List.of(
            new LogMessages.Append(
                LogCluster.FIRST_LOG,
                writerId,
                segmentNumber,
                1,
                2,
                List.of(createEvents(1, List.of(1, 99, 1))),
                false),
            new LogMessages.Append(
                LogCluster.FIRST_LOG,
                writerId,
                segmentNumber,
                3,
                1,
                List.of(createEvents(0, List.of(0, 100, 1))),
                false));
    cluster.ingestNodes.forEach(
        node ->
            process.getNetwork().getPeer(node.getAddress()).send(new LogMessages.Appends(appends)));
    cluster.runFor(1000);
    assertThat(cluster.getServedIds(LogCluster.FIRST_LOG)).containsExactly(0L);
  }

  private static LogEntry createEvents(long sequence, List<Integer> values) {
    Batch batch = new BatchBuilder(LogCluster.SCHEMA).addRow(values).build();
    return new LogEntry.Events(
        sequence, sequence, new long[0], new long[0], BatchCodec.encode(batch));
  }
}
