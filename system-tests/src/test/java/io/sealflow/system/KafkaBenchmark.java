package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.SinkBatch;
import io.sealflow.protocol.batch.Batch;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the rates of one import and one export in each format, for card events of ten fields. The
 * events go from a JSON topic to a source, and from there through a topic of each format to
 * another.
 */
class KafkaBenchmark {
  private static final int PARTITION_COUNT = Integer.getInteger("sealflow.partitionCount", 12);
  private static final long EVENT_COUNT = Long.getLong("sealflow.eventCount", 12_000_000);
  private static final String LAUNCHER = System.getProperty("sealflow.launcher", "../bin/sealflow");
  private static final List<String> FORMATS =
      List.of(System.getProperty("sealflow.formats", "json,avro,protobuf").split(","));
  private static final String PIPELINE =
      """
      pipeline: kafka
      sources:
        events: &source
          fields: {event_id: int64, event_time: timestamp, merchant_id: int64, card_id: int64, amount_cents: int64,
            currency: string, country: string, mcc: int64, channel: string, status: string}
          seal: [event_time]
          producers: %d
        json: *source
        avro: *source
        protobuf: *source
      sinks: [{stream: events, retention: 1h}, json, avro, protobuf]
      """;

  @TempDir Path directory;

  @Test
  void measureRates() throws Exception {
    try (var broker = new KafkaBroker(directory);
        var registry = new MockSchemaRegistry();
        var pipeline = new DeployedPipeline(directory, PIPELINE.formatted(PARTITION_COUNT))) {
      broker.createTopic("events", PARTITION_COUNT);
      long checksum =
          IntStream.range(0, PARTITION_COUNT)
              .parallel()
              .mapToLong(index -> sendEvents(broker, index))
              .sum();
      measureImport(pipeline, broker, "events", checksum, "--max-lateness=5s");
      for (String format : FORMATS) {
        String options =
            format.equals("json")
                ? ""
                : " --format=%s --schema-registry=%s".formatted(format, registry.getUrl());
        broker.createTopic(format, PARTITION_COUNT);
        measureCommand(
            broker,
            "export events --key=card_id --topic=" + format + options,
            () -> countRecords(broker, format));
        measureImport(pipeline, broker, format, checksum, "--no-seal" + options);
        broker.deleteTopic(format);
      }
    }
  }

  /** Returns the sum of the ids and amounts. A few merchants have most events. */
  private static long sendEvents(KafkaBroker broker, int partition) {
    Random random = new Random();
    long startMillis = System.currentTimeMillis() - Duration.ofDays(1).toMillis();
    long checksum = 0;
    Map<String, Object> config =
        Map.of("bootstrap.servers", broker.address, "batch.size", 1 << 18, "linger.ms", 50);
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (long id = partition; id < EVENT_COUNT; id += PARTITION_COUNT) {
        int amount = random.nextInt(100_000);
        checksum += id + amount;
        String value =
            "{\"event_id\":"
                + id
                + ",\"event_time\":\""
                + Instant.ofEpochMilli(startMillis + id / 1000)
                + "\",\"merchant_id\":"
                + (int) (Math.pow(random.nextDouble(), 5) * 300_000)
                + ",\"card_id\":"
                + random.nextInt(100_000_000)
                + ",\"amount_cents\":"
                + amount
                + ",\"currency\":\"USD\",\"country\":\""
                + (amount % 3 == 0 ? "FR" : "US")
                + "\",\"mcc\":"
                + random.nextInt(5000, 5300)
                + ",\"channel\":\"ecom\",\"status\":\""
                + (amount % 10 == 0 ? "declined" : "approved")
                + "\"}";
        producer.send(new ProducerRecord<>("events", partition, null, value));
      }
    }
    return checksum;
  }

  private void measureImport(
      DeployedPipeline pipeline,
      KafkaBroker broker,
      String name,
      long expectedChecksum,
      String options)
      throws Exception {
    long[] countAndChecksum = new long[2];
    try (var consumer = pipeline.client.openConsumer(ConsumerOptions.of(name)).join()) {
      measureCommand(
          broker,
          "import %s --topic=%s %s".formatted(name, name, options),
          () -> {
            SinkBatch batch = consumer.poll(Duration.ofMillis(100));
            for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
              Batch rows = batch.getExactRows();
              countAndChecksum[0]++;
              countAndChecksum[1] +=
                  rows.getColumn(0).values()[row] + rows.getColumn(4).values()[row];
            }
            return countAndChecksum[0];
          });
    }
    assertThat(countAndChecksum).containsExactly(EVENT_COUNT, expectedChecksum);
  }

  /** The offsets include the markers of transactions, which are few. */
  private static long countRecords(KafkaBroker broker, String topic) throws Exception {
    Thread.sleep(100);
    Map<TopicPartition, OffsetSpec> partitions = new HashMap<>();
    IntStream.range(0, PARTITION_COUNT)
        .forEach(index -> partitions.put(new TopicPartition(topic, index), OffsetSpec.latest()));
    return broker.admin.listOffsets(partitions).all().get().values().stream()
        .mapToLong(end -> end.offset())
        .sum();
  }

  /** Runs a connector until {@code getCount} has reached the event count. */
  private void measureCommand(KafkaBroker broker, String arguments, Callable<Long> getCount)
      throws Exception {
    List<String> command = new ArrayList<>(List.of((LAUNCHER + " kafka " + arguments).split(" ")));
    command.addAll(List.of("--bootstrap-server=" + broker.address, "--cluster=" + directory));
    long startNanos = System.nanoTime();
    long warmNanos = 0;
    long warmCount = 0;
    try (var connector = new ChildProcess(directory, new ProcessBuilder(command))) {
      for (long count = 0; count < EVENT_COUNT; count = getCount.call()) {
        connector.checkRunning();
        if (warmCount == 0 && count >= EVENT_COUNT / 4) {
          warmNanos = System.nanoTime();
          warmCount = count;
        }
      }
      long endNanos = System.nanoTime();
      System.out.printf(
          "%s: %.2fM/s with start-up, %.2fM/s after the first quarter, %.1f us of CPU for each event%n",
          arguments.replaceAll(" --(schema-registry|topic)=\\S+", ""),
          EVENT_COUNT * 1e3 / (endNanos - startNanos),
          (EVENT_COUNT - warmCount) * 1e3 / (endNanos - warmNanos),
          connector.getCpuTime().toNanos() / 1e3 / EVENT_COUNT);
      // An export commits its last transaction.
      Thread.sleep(2000);
    }
  }
}
