package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.system.GatewayClient.Reply;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Values and sequence numbers mean the same over HTTP, in files and in the Java client. */
class InputValuesTest {
  private static final long TIME_SECONDS = 1_772_619_300;
  private static final String PIPELINE =
      """
      pipeline: values
      sources:
        retries: {fields: {id: int64}, producers: 0}
        times:
          fields:
            time: {type: timestamp, unit: s, time_zone: Europe/Paris}
            plain: {type: timestamp, optional: true}
          seal: [time]
          producers: 0
        instants: {fields: {exact: timestamp, rounded: {type: timestamp, precision: ms}}, producers: 0}
        amounts: {fields: {amount: {type: decimal, scale: 2, min: -0.5}}, seal: [amount], producers: 0}
        keys: {fields: {name: string, ratio: float64}, producers: 0}
      components:
        computed: {type: map, input: keys, add: {product: ratio * -1}}
        distinct_keys: {type: distinct, input: computed, by: [name, ratio, product]}
      sinks: [amounts, retries, times, instants, distinct_keys]
      """;

  @TempDir static Path directory;
  private static DeployedPipeline pipeline;
  private static List<GatewayClient> gateways;

  @BeforeAll
  static void startCluster() {
    LocalCluster cluster = LocalCluster.start(directory, new ClusterLayout(1, 3, 3, 2, Map.of()));
    pipeline = new DeployedPipeline(cluster, PIPELINE, 2);
    gateways =
        cluster.getNodes(NodeRole.GATEWAY).stream()
            .map(node -> new GatewayClient(node, directory.resolve("credentials/admin.pem")))
            .toList();
  }

  @AfterAll
  static void stopCluster() {
    pipeline.close();
  }

  @Test
  void refusesAnotherEventUnderAUsedSequenceNumberThroughEveryInterface() throws Exception {
    assertThat(postEvents(0, "retries", "{\"id\":1}\n{\"id\":2}").status()).isEqualTo(200);

    Reply reply = postEvents(1, "retries", "{\"id\":1}\n{\"id\":20}\n{\"id\":3}");
    assertThat(postEvents(1, "retries", "{\"id\":1}\n{\"id\":2}\n{\"id\":3}").body())
        .contains("\"saved\":1,");
    Path file =
        Files.writeString(directory.resolve("ids.jsonl"), "{\"id\":1}\n{\"id\":2}\n{\"id\":30}");
    CommandResult result;
    try (ChildProcess command =
        ChildProcess.startSealflow(
            directory,
            "produce",
            "retries",
            file,
            "--first-sequence=0",
            "--cluster=" + directory,
            "--rejected=" + directory.resolve("rejected.jsonl"))) {
      result = command.waitForExit();
    }

    assertThat(reply.status()).isEqualTo(409);
    assertThat(reply.body())
        .contains("\"saved\":0,\"duplicates\":1", "{\"line\":2,\"code\":\"SEQUENCE_CONFLICT\"");
    assertThat(result.output()).contains("0 saved, 2 already saved, 1 rejected");
    assertThat(result.error()).contains("a different event was saved under sequence number 2");
    assertThat(pipeline.readDrained("retries"))
        .containsExactlyInAnyOrder(List.of(1L), List.of(2L), List.of(3L));
  }

  @Test
  void appliesTheUnitAndTheZoneOfAFieldAndRefusesUndeclaredSeconds() throws Exception {
    Reply reply =
        postEvents(
            0, "times", "time,plain\n1772619300,\n2026-03-04 11:15:00,\n1772619300,1772619300");
    Reply sealReply =
        gateways.getFirst().post("/v1/sources/times/producers/0/seal", "{\"before\": 1772619300}");
    try (Producer producer = pipeline.openProducers("times", 1).getFirst()) {
      producer.send(Arrays.asList(TIME_SECONDS, null)).join();
      assertThatThrownBy(() -> producer.send(List.of(TIME_SECONDS, TIME_SECONDS)).join())
          .hasMessageContaining("epoch seconds");
      Batch seconds =
          new BatchBuilder(producer.getSchema()).addRow(Arrays.asList(TIME_SECONDS, null)).build();
      assertThatThrownBy(() -> producer.sendBatch(seconds).join())
          .hasMessageContaining("epoch seconds");
    }

    assertThat(reply.body()).contains("\"saved\":2", "'plain'", "unit: s");
    assertThat(sealReply.body()).contains("2026-03-04T10:15:00Z");
    assertThat(pipeline.readDrained("times"))
        .hasSize(3)
        .containsOnly(Arrays.asList(TIME_SECONDS * 1000, null));
  }

  @Test
  void keepsMicrosecondsAndGivesJavaProgramsMilliseconds() throws Exception {
    Instant time = Instant.parse("1970-01-01T00:00:01.002345Z");
    postEvents(0, "instants", "exact,rounded\n%1$s,%1$s".formatted(time.plusNanos(999)));
    try (Producer producer = pipeline.openProducers("instants", 1).getFirst()) {
      producer.send(List.of(time.plusNanos(999), time)).join();
      Column micros = Column.of(FieldType.TIMESTAMP_MICROS, new long[] {1_002_345});
      producer.sendBatch(Batch.of(1, micros, micros)).join();
      Batch millis =
          new BatchBuilder(producer.getSchema())
              .addRow(List.of(1002, 1002))
              .addRow(List.of(Long.MAX_VALUE, 0))
              .build();
      assertThat(producer.sendBatch(millis).join().refusals())
          .singleElement()
          .matches(refusal -> refusal.row() == 1 && refusal.message().contains("precision: ms"));
    }

    assertThat(pipeline.readDrained("instants")).hasSize(4).containsOnly(List.of(1002L, 1002L));
    try (SinkConsumer consumer =
        pipeline.client.openConsumer(ConsumerOptions.of("instants")).join()) {
      List<Instant> times = new ArrayList<>();
      while (times.size() < 4) {
        SinkBatch batch = consumer.poll(DeployedPipeline.TIMEOUT);
        IntStream.range(0, batch.getRowCount())
            .forEach(row -> times.add(batch.getInstant("exact", row)));
      }
      assertThat(times).containsExactlyInAnyOrder(time, time, time, Instant.ofEpochMilli(1002));
    }
    assertThat(gateways.getFirst().get("/v1/sinks/instants?limit=1&wait_ms=30000").body())
        .contains("{\"exact\":\"" + time + "\",\"rounded\":\"1970-01-01T00:00:01.002Z\"}");
  }

  @Test
  void equalNumbersAreOneKeyAndDifferentStringsNeverMerge() throws Exception {
    postEvents(0, "keys", "name,ratio\n?,0.0\n?,-0.0");
    try (Producer producer = pipeline.openProducers("keys", 1).getFirst()) {
      producer.send(List.of("?", -0.0)).join();
      long[] ratios = {Double.doubleToLongBits(-0.0), 0, 0x7ff8000000000001L, 0xfff8000000000000L};
      Batch batch =
          Batch.of(
              4,
              Column.ofStrings(new long[] {0, 1, 0, 0}, new String[] {"?", "\ud83d"}),
              Column.of(FieldType.FLOAT64, ratios));

      assertThat(producer.sendBatch(batch).join().refusals())
          .singleElement()
          .matches(refusal -> refusal.row() == 1 && refusal.message().contains("surrogate"));
      assertThatThrownBy(() -> producer.send(List.of("\ud83c", 1.0)).join())
          .hasMessageContaining("surrogate");
    }

    assertThat(pipeline.readDrained("distinct_keys"))
        .containsExactlyInAnyOrder(List.of("?", 0.0, 0.0), List.of("?", Double.NaN, Double.NaN));
  }

  @Test
  void keepsEveryDigitOfADecimal() throws Exception {
    Reply reply =
        postEvents(
            0,
            "amounts",
            "{\"amount\":9999999999999999.99}\n{\"amount\":\"0.1\"}\n{\"amount\":1.005}\n{\"amount\":-0.51}");
    try (Producer producer = pipeline.openProducers("amounts", 1).getFirst()) {
      producer.send(List.of(new BigDecimal("2.5"))).join();
      assertThatThrownBy(() -> producer.send(List.of(2.5)).join()).hasMessageContaining("Double");
      assertThatThrownBy(() -> producer.send(List.of(new BigDecimal("2.501"))).join())
          .hasMessageContaining("3 decimal places");
      Column unscaled = Column.of(FieldType.DECIMAL_2, new long[] {7, 1_000_000_000_000_000_000L});
      assertThat(producer.sendBatch(Batch.of(2, unscaled)).join().refusals())
          .singleElement()
          .matches(refusal -> refusal.row() == 1 && refusal.message().contains("18 digits"));
      SealKey sealedKey = SealKey.ofValues(List.of(new BigDecimal("7.5")));
      producer.seal(List.of(KeyRange.of(sealedKey)), Long.MAX_VALUE).join();
      assertThatThrownBy(() -> producer.send(List.of(new BigDecimal("7.50"))).join())
          .hasMessageContaining("sealed");
    }

    assertThat(reply.body()).contains("\"saved\":2", "3 decimal places", "outside min -0.50");
    assertThat(pipeline.readDrained("amounts"))
        .map(row -> row.getFirst().toString())
        .containsExactlyInAnyOrder("9999999999999999.99", "0.10", "2.50", "0.07");
    assertThat(gateways.getFirst().get("/v1/sinks/amounts?limit=1&wait_ms=30000").body())
        .containsPattern("\"amount\":[0-9]+\\.[0-9]{2}}");
  }

  private static Reply postEvents(int gateway, String source, String body) throws Exception {
    return gateways
        .get(gateway)
        .post("/v1/sources/" + source + "/producers/0/events?first_sequence=0", body);
  }
}
