package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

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
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.transport.ClusterException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The state of one key, or its codec, stops its shard and no process. */
class OversizedStateTest {
  private static final String SMALL_MEMORY = "160MiB";
  private static final long DAY_MILLIS = 86_400_000;
  private static final int ROWS_PER_BATCH = 1000;
  private static final String PIPELINE =
      """
      pipeline: oversized
      sources:
        events:
          fields: {key: int64, time: timestamp, id: int64, text: string}
          derived: {day: "window(time, '1d')"}
          seal: [time]
          producers: 1
      components:
        subject: %s
        counts: {type: aggregate, input: events, by: [day], compute: {event_count: count(*)}}
      sinks: [%s, counts]
      """;
  private static final String CUSTOM_COMPONENT =
      "{type: custom, class: %s, parameters: {mode: %s}, inputs: {events: events}, outputs: {sizes: {size: int64}},"
          + " order_by: [time], release: prefix, paths: [{from: events, to: sizes, label: OW, gate: [key]}]}";

  /** How {@link Collector} encodes its pages. */
  public enum Mode {
    FULL,
    /** In a sixteenth of their heap. */
    COMPACT,
    /** In a thousandth of their heap. */
    SPARSE,
    /** Each has a megabyte, and is encoded in no byte. */
    EMPTY,
    ENDLESS,
    /** No abort can end the call. */
    BLOCKED
  }

  /** Adds a page to the object of its key for each record. */
  public static final class Collector implements Component {
    private static final int PAGE_BYTES = 4000;

    private ObjectSlot<List<byte[]>> pages;
    private PageCodec codec;
    private Output sizes;

    private record PageCodec(Mode mode) implements Codec<List<byte[]>> {
      @Override
      public void write(List<byte[]> value, DataOutput output) throws IOException {
        while (mode == Mode.BLOCKED) {
          output.writeInt(BigInteger.TEN.pow(200_000_000).bitCount());
        }
        output.writeInt(value.size());
        do {
          for (byte[] page : value) {
            output.write(page, 0, getEncodedBytes());
          }
        } while (mode == Mode.ENDLESS);
      }

      @Override
      public List<byte[]> read(DataInput input) throws IOException {
        List<byte[]> value = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
          value.add(createPage());
          input.readFully(value.getLast(), 0, getEncodedBytes());
        }
        return value;
      }

      private int getEncodedBytes() {
        return switch (mode) {
          case COMPACT -> PAGE_BYTES / 16;
          case SPARSE -> PAGE_BYTES / 1000;
          case EMPTY -> 0;
          default -> PAGE_BYTES;
        };
      }

      byte[] createPage() {
        return new byte[mode == Mode.EMPTY ? 1 << 20 : PAGE_BYTES];
      }
    }

    @Override
    public void configure(Configuration configuration) {
      Mode mode = Mode.valueOf((String) configuration.getParameters().get("mode"));
      codec = new PageCodec(mode);
      pages = configuration.declareObject("pages", codec);
      sizes = configuration.getOutput("sizes");
    }

    @Override
    public void onRecord(Row row, State state) {
      List<byte[]> value = state.isNew() ? new ArrayList<>() : state.getObject(pages);
      value.add(codec.createPage());
      state.setObject(pages, value);
      sizes.setLong(sizes.getField("size"), value.size()).emit();
    }
  }

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"FULL", "COMPACT", "SPARSE"})
  void objectBeyondTheHeapStopsItsShardUntilTheHeapIsLarger(Mode mode) throws Exception {
    String text = createCustomPipeline(mode);
    int rowCount = 50_000;
    Path clusterFile;
    try (var pipeline = startPipeline(text)) {
      sendEvents(pipeline, rowCount, 0);
      assertOnlySubjectStops(pipeline, rowCount, "memory and restart the workers");
      clusterFile = pipeline.cluster.getClusterFile();
    }

    Files.writeString(clusterFile, Files.readString(clusterFile).replace(SMALL_MEMORY, "1GiB"));
    try (var pipeline = new DeployedPipeline(LocalCluster.start(clusterFile), text, 1)) {
      assertThat(pipeline.readDrained("subject.sizes"))
          .map(List::getFirst)
          .isEqualTo(LongStream.rangeClosed(1, rowCount).boxed().toList());
    }
  }

  /** An expected failure; see journal/bug-oversized-key.md. */
  @Test
  void knownBugObjectThatFillsTheHeapWithinMillisecondsEndsWorkers() throws Exception {
    try (var pipeline = startPipeline(createCustomPipeline(Mode.EMPTY))) {
      sendEvents(pipeline, ROWS_PER_BATCH, 0);
      try {
        waitUntilSubjectStops(pipeline, "memory");
      } catch (ClusterException exit) {
        assertThat(exit).hasMessageContaining("out of memory");
        abort("expected failure: " + exit.getMessage());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3000000, 0", "200000, 1000"})
  void topBeyondTheHeapStopsItsShard(int rowCount, int textLength) throws Exception {
    String component = "{type: top, input: events, by: [key, day], order_by: [id], limit: 9000000}";
    try (var pipeline = startPipeline(PIPELINE.formatted(component, "subject"))) {
      sendEvents(pipeline, rowCount, textLength);
      assertOnlySubjectStops(pipeline, rowCount, "raise the setting memory");
    }
  }

  @Test
  void keysOfASlidingAggregateUnderKeySealsStopItsShard() throws Exception {
    String component =
        "{type: aggregate, input: events, by: [id, text], sliding: {time: time, size: 2h, every: 1h}, compute: {total: count(*)}}";
    String text = PIPELINE.formatted(component, "subject").replace("[time]\n", "[id, time]\n");
    int rowCount = 200_000;
    try (var pipeline = startPipeline(text)) {
      Producer producer = sendRows(pipeline, rowCount, 1000);
      producer.seal(List.of(KeyRange.of(7, 7)), DAY_MILLIS).join();
      waitUntilSubjectStops(pipeline, "to index the keys");
      producer.seal(DAY_MILLIS).join();
      assertOnlySubjectStops(pipeline, rowCount, "to index the keys");
    }
  }

  @Test
  void codecThatWritesWithoutEndStopsItsShard() throws Exception {
    try (var pipeline = startPipeline(createCustomPipeline(Mode.ENDLESS))) {
      sendEvents(pipeline, ROWS_PER_BATCH, 0);
      assertOnlySubjectStops(pipeline, ROWS_PER_BATCH, "more than half of the heap");
    }
  }

  @Test
  void codecThatCannotBeAbortedEndsEachWorkerOnce() throws Exception {
    try (var pipeline = startPipeline(createCustomPipeline(Mode.BLOCKED))) {
      sendEvents(pipeline, ROWS_PER_BATCH, 0);
      List<Integer> workers = pipeline.getNodeIds(NodeRole.WORKER);
      Conditions.waitUntil(
          "all workers have exited", () -> workers.stream().noneMatch(pipeline.cluster::isRunning));
      workers.forEach(pipeline.cluster::restart);
      assertOnlySubjectStops(pipeline, ROWS_PER_BATCH, "could not be aborted in a codec");
    }
  }

  private static String createCustomPipeline(Mode mode) {
    return PIPELINE.formatted(
        CUSTOM_COMPONENT.formatted(Collector.class.getName(), mode), "subject.sizes");
  }

  private DeployedPipeline startPipeline(String text) {
    ClusterLayout layout = new ClusterLayout(3, 3, 3, 0, Map.of("memory", SMALL_MEMORY));
    return new DeployedPipeline(LocalCluster.start(directory, layout), text, 1);
  }

  /** Sends rows of one key, and seals their day. */
  private static void sendEvents(DeployedPipeline pipeline, int rowCount, int textLength) {
    sendRows(pipeline, rowCount, textLength).seal(DAY_MILLIS).join();
  }

  private static Producer sendRows(DeployedPipeline pipeline, int rowCount, int textLength) {
    Producer producer = pipeline.openProducers("events", 1).getFirst();
    for (long from = 0; from < rowCount; from += ROWS_PER_BATCH) {
      BatchBuilder batch = new BatchBuilder(pipeline.topology.sources().getFirst().schema());
      LongStream.range(from, from + ROWS_PER_BATCH)
          .forEach(
              id ->
                  batch.addRow(
                      List.of(0L, id, id, textLength == 0 ? "" : id + "x".repeat(textLength))));
      producer.sendBatch(batch.build());
    }
    return producer;
  }

  private static void assertOnlySubjectStops(DeployedPipeline pipeline, int rowCount, String cause)
      throws Exception {
    waitUntilSubjectStops(pipeline, cause);
    try (SinkRecords counts = pipeline.openSink("counts")) {
      assertThat(counts.readAtLeast(1).getFirst()).endsWith((long) rowCount);
    }
  }

  private static void waitUntilSubjectStops(DeployedPipeline pipeline, String cause)
      throws Exception {
    Conditions.waitUntil(
        "all replicas of one shard have stopped",
        () -> {
          pipeline.cluster.checkRunning();
          return pipeline
                  .waitForResult(pipeline.client.getAdminClient().getStatus())
                  .alarms()
                  .stream()
                  .map(ClusterStatus.Alarm::message)
                  .filter(alarm -> alarm.contains("stage subject") && alarm.contains(cause))
                  .count()
              == 3;
        });
  }
}
