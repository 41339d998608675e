package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.client.Producer;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.env.NodeRole;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The state is larger than the heaps of its workers. */
class SmallHeapTest {
  private static final int KEYS_PER_BATCH = 1000;

  /** Its object takes ten times the heap that the size of its encoding suggests. */
  public static final class Histogram implements Component {
    private static final int BUCKET_COUNT = 40;
    private static final Codec<Map<Long, Long>> CODEC =
        new Codec<>() {
          @Override
          public void write(Map<Long, Long> counts, DataOutput output) throws IOException {
            for (long count : counts.values()) {
              output.writeByte((int) count);
            }
          }

          @Override
          public Map<Long, Long> read(DataInput input) throws IOException {
            byte[] counts = new byte[BUCKET_COUNT];
            input.readFully(counts);
            return createCounts(counts);
          }
        };

    private ObjectSlot<Map<Long, Long>> histogram;
    private Output repeats;

    private static Map<Long, Long> createCounts(byte[] counts) {
      Map<Long, Long> countsByBucket = new TreeMap<>();
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        countsByBucket.put((long) bucket, (long) counts[bucket]);
      }
      return countsByBucket;
    }

    @Override
    public void configure(Configuration configuration) {
      histogram = configuration.declareObject("histogram", CODEC);
      repeats = configuration.getOutput("repeats");
    }

    @Override
    public void onRecord(Row row, State state) {
      Map<Long, Long> counts =
          state.isNew() ? createCounts(new byte[BUCKET_COUNT]) : state.getObject(histogram);
      if (counts.merge(0L, 1L, Long::sum) > 1) {
        repeats.emit();
      }
      state.setObject(histogram, counts);
    }
  }

  /** The objects of one batch exceed the heap. */
  public static final class Sketch implements Component {
    private static final int REGISTER_COUNT = 128 << 10;
    private static final Codec<ByteBuffer> CODEC =
        new Codec<>() {
          @Override
          public void write(ByteBuffer registers, DataOutput output) throws IOException {
            output.write(registers.array());
          }

          @Override
          public ByteBuffer read(DataInput input) throws IOException {
            byte[] registers = new byte[REGISTER_COUNT];
            input.readFully(registers);
            return ByteBuffer.wrap(registers);
          }
        };

    private ObjectSlot<ByteBuffer> registers;
    private Output repeats;

    @Override
    public void configure(Configuration configuration) {
      registers = configuration.declareObject("registers", CODEC);
      repeats = configuration.getOutput("repeats");
    }

    @Override
    public void onRecord(Row row, State state) {
      if (state.getObject(registers) != null) {
        repeats.emit();
      }
      state.setObject(registers, ByteBuffer.allocate(REGISTER_COUNT));
    }
  }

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
      pipeline.waitForResult(producer.seal(Duration.ofDays(1).toMillis()));

      assertThat(pipeline.readDrained("repeats"))
          .map(List::getFirst)
          .containsExactlyInAnyOrderElementsOf(expectedKeys);
    }
  }

  /** Each worker has 96 replicas, and each of their streams gets at least one chunk. */
  @Test
  void backlogOfManyShardsEndsNoWorker() throws InterruptedException {
    String text =
        """
        pipeline: labels
        sources:
          events: {fields: {key: string, label: string}, producers: 6}
        components:
          by_key: {type: sequence, input: events, by: [key]}
          by_label: {type: sequence, input: events, by: [label]}
          unique: {type: deduplicate, input: events, by: [key, label], force_order: true}
        sinks: [{stream: by_key, key: [key]}, {stream: by_label, key: [label]}, {stream: unique, key: [key, label]}]
        """;
    int rowCount = 420_000;
    ClusterLayout layout = new ClusterLayout(3, 3, 3, 0, Map.of("memory", "192MiB"));
    try (var pipeline = new DeployedPipeline(LocalCluster.start(directory, layout), text, 16)) {
      List<Producer> producers = pipeline.openProducers("events", 6);
      List<Integer> workers = pipeline.getNodeIds(NodeRole.WORKER);
      workers.forEach(pipeline.cluster::kill);
      for (int from = 0; from < rowCount; from += KEYS_PER_BATCH) {
        BatchBuilder batch = new BatchBuilder(pipeline.topology.sources().getFirst().schema());
        LongStream.range(from, from + KEYS_PER_BATCH)
            .forEach(key -> batch.addRow(List.of("%030d".formatted(key), formatKey(key))));
        pipeline.waitForResult(producers.get(from / KEYS_PER_BATCH % 6).sendBatch(batch.build()));
      }

      workers.forEach(pipeline.cluster::restart);

      assertThat(pipeline.readDrained("unique")).hasSize(rowCount);
    }
  }

  @Test
  void keysOfASlidingWindowEndNoWorker() throws InterruptedException {
    String text =
        """
        pipeline: payments
        sources:
          payments: {fields: {event_time: timestamp, session: string}, seal: [event_time], producers: 1}
        components:
          counts: {type: aggregate, input: payments, by: [session], sliding: {time: event_time, size: 2h, every: 1h}, compute: {total: count(*)}}
          repeats: {type: filter, input: counts, where: total > 1}
        sinks: [repeats]
        """;
    int batchCount = 200;
    ClusterLayout layout = new ClusterLayout(3, 3, 3, 0, Map.of("memory", "160MiB"));
    try (var pipeline = new DeployedPipeline(LocalCluster.start(directory, layout), text, 1)) {
      Producer producer = pipeline.openProducers("payments", 1).getFirst();
      for (int from = 0; from < batchCount * KEYS_PER_BATCH; from += KEYS_PER_BATCH) {
        BatchBuilder batch = new BatchBuilder(pipeline.topology.sources().getFirst().schema());
        LongStream.concat(LongStream.range(from, from + KEYS_PER_BATCH), LongStream.of(from))
            .forEach(key -> batch.addRow(List.of(0L, formatKey(key).repeat(6))));
        producer.sendBatch(batch.build());
      }
      pipeline.waitForResult(producer.seal(Duration.ofHours(2).toMillis()));

      assertThat(pipeline.readDrained("repeats")).hasSize(2 * batchCount);
    }
  }

  @Test
  void objectsThatExceedTheirEstimateEndNoWorker() throws InterruptedException {
    assertThat(findRepeatedKeys(Histogram.class, 200))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, 200).mapToObj(index -> index * KEYS_PER_BATCH).toList());
  }

  /** Sends new keys, of which the first of each batch repeats, and releases all by one seal. */
  private List<Object> findRepeatedKeys(Class<? extends Component> componentClass, int batchCount)
      throws InterruptedException {
    String text =
        """
        pipeline: histograms
        sources:
          events: {fields: {key: int64, time: timestamp}, seal: [time], producers: 1}
        components:
          histograms:
            type: custom
            class: %s
            inputs: {events: events}
            outputs: {repeats: {key: int64}}
            order_by: [time]
            release: prefix
            paths: [{from: events, to: repeats, label: OW, gate: [key], preserves: [key]}]
        sinks: [histograms.repeats]
        """
            .formatted(componentClass.getName());
    ClusterLayout layout = new ClusterLayout(3, 3, 3, 0, Map.of("memory", "160MiB"));
    try (var pipeline = new DeployedPipeline(LocalCluster.start(directory, layout), text, 1)) {
      Producer producer = pipeline.openProducers("events", 1).getFirst();
      for (int index = 0; index < batchCount; index++) {
        long firstKey = (long) index * KEYS_PER_BATCH;
        BatchBuilder batch = new BatchBuilder(pipeline.topology.sources().getFirst().schema());
        LongStream.range(firstKey, firstKey + KEYS_PER_BATCH)
            .forEach(key -> batch.addRow(List.of(key, 0L)));
        batch.addRow(List.of(firstKey, 1L));
        producer.sendBatch(batch.build());
      }
      pipeline.waitForResult(producer.seal(2));

      return pipeline.readDrained("histograms.repeats").stream().map(List::getFirst).toList();
    }
  }

  @Test
  void batchOfLargeObjectsEndsNoWorker() throws InterruptedException {
    assertThat(findRepeatedKeys(Sketch.class, 4))
        .containsExactlyInAnyOrder(0L, 1000L, 2000L, 3000L);
  }

  private static String formatKey(long key) {
    return "%0150d".formatted(key);
  }
}
