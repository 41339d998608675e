package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.batch.BatchBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One window of long keys is larger than the heaps of its workers. */
class SmallHeapTest {
  private static final int KEYS_PER_BATCH = 1000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"160MiB, 48, 1500000, count(*)", "512MiB, 1, 1200000, count(distinct amount)"})
  void backfillEndsNoWorker(String memory, int shardCount, int keyCount, String aggregate)
      throws InterruptedException {
    String text =
        """
        pipeline: payments
        sources:
          payments:
            fields: {event_time: timestamp, session: string, amount: int64}
            derived: {day: "window(event_time, '1d')"}
            seal: [event_time]
            producers: 1
        components:
          repeats: {type: aggregate, input: payments, by: [session, day], compute: {total: %s}, having: total > 1}
        sinks: [repeats]
        """
            .formatted(aggregate);
    ClusterLayout layout = new ClusterLayout(3, 3, 3, 0, Map.of("memory", memory));
    try (var pipeline =
        new DeployedPipeline(LocalCluster.start(directory, layout), text, shardCount)) {
      Producer producer = pipeline.openProducers("payments", 1).getFirst();
      List<Object> expectedKeys = new ArrayList<>();
      for (int from = 0; from < keyCount; from += KEYS_PER_BATCH) {
        BatchBuilder batch = new BatchBuilder(pipeline.topology.sources().getFirst().schema());
        LongStream.range(from, from + KEYS_PER_BATCH)
            .forEach(key -> batch.addRow(List.of(0L, formatKey(key), 1L)));
        batch.addRow(List.of(0L, formatKey(from), 2L));
        expectedKeys.add(formatKey(from));
        producer.sendBatch(batch.build());
      }
      producer.seal(Duration.ofDays(1).toMillis()).join();

      assertThat(pipeline.readDrained("repeats"))
          .map(List::getFirst)
          .containsExactlyInAnyOrderElementsOf(expectedKeys);
    }
  }

  private static String formatKey(long key) {
    return "%0150d".formatted(key);
  }
}
