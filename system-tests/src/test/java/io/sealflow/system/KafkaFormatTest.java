package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Timestamp;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.gateway.registry.RowEncoder;
import io.sealflow.gateway.registry.SchemaRegistry;
import io.sealflow.gateway.registry.ValueFormat;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.batch.BatchBuilder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaCompatibility;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Avro and Protobuf through a real broker, with a registry that fails and schemas that evolve. */
class KafkaFormatTest {
  private static final String PIPELINE =
      """
      pipeline: formats
      sources:
        avro:
          fields:
            id: int64
            time: timestamp
            amount: {type: decimal, scale: 2}
            card: {type: string, path: card.number, optional: true}
        protobuf:
          fields:
            id: int64
            time: timestamp
            amount: {type: decimal, scale: 2}
            card: {type: string, path: card.number, optional: true}
        typed: &typed
          fields:
            id: int64
            time: timestamp
            amount: {type: decimal, scale: 2}
            score: {type: float64, optional: true}
            flag: bool
            note: {type: string, optional: true}
        avro_copy: *typed
        protobuf_copy: *typed
        misread: {fields: {id: int64}}
        ids: {fields: {id: int64}}
      components:
        renamed: {type: map, input: ids, select: {first_name: id}}
      sinks: [avro, protobuf, {stream: typed, retention: 1d}, avro_copy, protobuf_copy,
        {stream: renamed, retention: 1d}]
      """;
  private static final String AVRO_CARD =
      """
      {"type": "record", "name": "Card", "fields": [{"name": "number", "type": "string"}]}""";
  private static final String AVRO_PAYMENT =
      """
      {"type": "record", "name": "Payment", "fields": [
        {"name": "%s", "type": "long", "aliases": [%s]},
        {"name": "time", "type": {"type": "long", "logicalType": "timestamp-micros"}},
        {"name": "amount", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
        {"name": "tags", "type": {"type": "array", "items": "null"}},
        {"name": "card", "type": ["null", "Card"]}]}""";
  private static final String PROTOBUF_PAYMENT =
      """
      syntax = "proto3";
      package pay;
      import "google/protobuf/timestamp.proto";
      import "confluent/meta.proto";
      import "confluent/type/decimal.proto";
      import "card.proto";
      message Other { map<string, int32> counts = 1; optional string text = 2; }
      message Payment {
        int64 id = 1;
        google.protobuf.Timestamp time = 2;
        confluent.type.Decimal amount = 3 [(confluent.field_meta) = {doc: "exact"}];
        oneof instrument { Card card = 4; string iban = 5; }
      }""";
  private static final long MICROS = 1_767_225_600_000_001L;
  private static final String LINE =
      "{\"id\":%d,\"time\":\"2026-01-01T00:00:00.000001Z\",\"amount\":-19.99,\"card\":%s}";

  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static DeployedPipeline pipeline;
  private static MockSchemaRegistry registry;

  @BeforeAll
  static void startServers() throws Exception {
    broker = new KafkaBroker(directory);
    registry = new MockSchemaRegistry();
    pipeline =
        new DeployedPipeline(LocalCluster.start(directory, ClusterLayout.DEFAULT), PIPELINE, 2);
  }

  @AfterAll
  static void stopServers() {
    try (var _ = broker;
        var _ = registry;
        var _ = pipeline) {}
  }

  @Test
  void anAvroImportWaitsForTheRegistryAndRefusesOnlyMalformedValues() throws Exception {
    registry.addSchema("Card", "AVRO", AVRO_CARD);
    int firstId =
        registry.addSchema("avro-value", "AVRO", AVRO_PAYMENT.formatted("id", ""), "Card");
    int renamedId =
        registry.addSchema("avro-value", "AVRO", AVRO_PAYMENT.formatted("key", "\"id\""), "Card");
    broker.createTopic("avro", 1);
    sendValues("avro", encodeAvro(firstId, 1, "4é"));
    try (ChildProcess importer = startImport("avro", "avro", "avro")) {
      waitForLines("avro", List.of(LINE.formatted(1, "\"4é\"")));

      registry.setUnavailable(true);
      byte[] billionNulls = {2, 2, 2, 1, -2, -1, -1, -1, 7};
      byte[] hugeDecimal = {2, 2, -2, -1, -1, -1, 7};
      sendValues(
          "avro",
          encodeAvro(renamedId, 2, null),
          addHeader(firstId, billionNulls),
          addHeader(firstId, hugeDecimal),
          addHeader(9999, new byte[1]),
          "{}".getBytes(UTF_8),
          encodeAvro(firstId, 3, null));
      waitUntil(
          "the import names the registry", () -> importer.readError().contains(registry.getUrl()));
      assertThat(broker.readCommitted("avro.dead-letter")).isEmpty();

      registry.setUnavailable(false);
      waitForLines(
          "avro",
          List.of(LINE.formatted(1, "\"4é\""), LINE.formatted(2, null), LINE.formatted(3, null)));
      waitUntil("4 dead letters", () -> broker.readCommitted("avro.dead-letter").size() == 4);
      assertThat(broker.readCommitted("avro.dead-letter"))
          .map(record -> new String(record.headers().lastHeader("sealflow-reason").value(), UTF_8))
          .satisfiesExactly(
              reason -> assertThat(reason).contains("characters as JSON"),
              reason -> assertThat(reason).contains("exceeds the value"),
              reason -> assertThat(reason).contains("no schema with the id 9999"),
              reason -> assertThat(reason).contains("does not start with a zero byte"));
    }
  }

  @Test
  void aProtobufImportReadsDefaultsReferencesAndALaterMessageOfTheFile() throws Exception {
    registry.addSchema(
        "card.proto",
        "PROTOBUF",
        "syntax = \"proto3\"; package pay; message Card { string number = 1; }");
    int schemaId = registry.addSchema("protobuf-value", "PROTOBUF", PROTOBUF_PAYMENT, "card.proto");
    broker.createTopic("protobuf", 1);
    sendValues("protobuf", encodeProtobuf(schemaId, 0, true), encodeProtobuf(schemaId, 7, false));
    try (var _ = startImport("protobuf", "protobuf", "protobuf")) {
      waitForLines("protobuf", List.of(LINE.formatted(0, "\"4\""), LINE.formatted(7, null)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"avro", "protobuf"})
  void exportedRecordsHaveKeysAndImportAsTheyWere(String format) throws Exception {
    List<String> lines =
        List.of(
            "{\"id\":0,\"time\":\"1969-12-31T23:59:59.999999Z\",\"amount\":0.00,\"score\":null,\"flag\":false,\"note\":\"\"}",
            "{\"id\":-9223372036854775808,\"time\":\"2026-01-01T00:00:00Z\",\"amount\":-9999999999999999.99,\"score\":0.1,\"flag\":true,\"note\":null}");
    String input = "typed-" + format;
    String topic = format + "-export";
    broker.createTopic(topic, 5, Map.of("cleanup.policy", "compact,delete"));
    if (readLines("typed").isEmpty()) {
      broker.createTopic(input, 1);
      sendValues(input, lines.stream().map(line -> line.getBytes(UTF_8)).toArray(byte[][]::new));
      try (var _ = broker.startConnector(directory, "import", "typed", input, "--no-seal")) {
        waitForLines("typed", lines);
      }
    }
    try (var _ =
            broker.startConnector(
                directory,
                "export",
                "typed",
                topic,
                "--key=id",
                "--format=" + format,
                "--schema-registry=" + registry.getUrl());
        var _ = startImport(format + "_copy", topic, format, "--allow-compacted")) {
      waitForLines(format + "_copy", lines);
    }
    List<ConsumerRecord<String, String>> records = broker.readCommitted(topic);
    assertThat(records)
        .map(ConsumerRecord::key)
        .containsExactlyInAnyOrder("0", "" + Long.MIN_VALUE);
    assertThat(records)
        .allMatch(
            record ->
                record.partition()
                    == Utils.toPositive(Utils.murmur2(record.key().getBytes(UTF_8))) % 5);
  }

  @Test
  void aChangedSinkRegistersACompatibleSchema() throws IOException {
    Schema first = new Schema.Parser().parse(registerFields(ValueFormat.Encoding.AVRO, "a", "b"));
    Schema second = new Schema.Parser().parse(registerFields(ValueFormat.Encoding.AVRO, "c", "a"));
    assertThat(SchemaCompatibility.checkReaderWriterCompatibility(second, first).getType())
        .isEqualTo(SchemaCompatibility.SchemaCompatibilityType.COMPATIBLE);
    assertThat(registerFields(ValueFormat.Encoding.AVRO, "c", "a")).isEqualTo(second.toString());

    registerFields(ValueFormat.Encoding.PROTOBUF, "a", "b", "c");
    registerFields(ValueFormat.Encoding.PROTOBUF, "b");
    assertThat(registerFields(ValueFormat.Encoding.PROTOBUF, "d", "b"))
        .contains("d = 4;", "b = 2;", "reserved 1 to 1;", "reserved 3 to 3;");
  }

  @Test
  void anExportCommitsBeforeItWaitsForTheRegistry() throws Exception {
    produceId(1);
    Path file =
        Files.writeString(
            directory.resolve("renamed.yaml"), PIPELINE.replace("first_name", "second_name"));
    CommandResult result =
        CommandResult.execute("deploy", file, "--replace", "--timeout=3m", "--cluster", directory);
    assertThat(result.status()).as(result.error()).isZero();
    produceId(2);
    broker.createTopic("renamed", 1);
    registry.failAfterNextRegistration();
    String[] options = {"--format=avro", "--schema-registry=" + registry.getUrl()};
    try (var exporter = broker.startConnector(directory, "export", "renamed", "renamed", options)) {
      waitUntil("the export waits", () -> exporter.readError().contains(registry.getUrl()));
      waitUntil("a record is committed", () -> broker.readCommitted("renamed").size() == 1);
    } finally {
      registry.setUnavailable(false);
    }
    // The committed cursor precedes the record that waited.
    try (var _ = broker.startConnector(directory, "export", "renamed", "renamed", options)) {
      waitUntil("both records are committed", () -> broker.readCommitted("renamed").size() >= 2);
    }
    assertThat(broker.readCommitted("renamed"))
        .map(ConsumerRecord::value)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  private static void produceId(long id) {
    try (var producer = pipeline.openProducers("ids", 1).getFirst()) {
      pipeline.waitForResult(producer.send(List.of(id)));
    }
    pipeline.waitUntilDrained();
  }

  @Test
  void anImportInTheWrongFormatIsAProblem() throws Exception {
    broker.createTopic("misread", 1);
    sendValues(
        "misread",
        Stream.generate(() -> addHeader(1, new byte[] {2})).limit(50).toArray(byte[][]::new));
    try (var importer =
        broker.startConnector(directory, "import", "misread", "misread", "--no-seal")) {
      waitUntil(
          "the status has the problem",
          () ->
              pipeline
                  .client
                  .getAdminClient()
                  .getProblems(Duration.ofSeconds(60))
                  .join()
                  .toString()
                  .contains("source 'misread' has refused 50 of its last 50 records"));
      assertThat(importer.readError()).contains("Check --format");
    }
  }

  private static String registerFields(ValueFormat.Encoding encoding, String... names)
      throws IOException {
    var schema =
        new io.sealflow.api.Schema(
            Stream.of(names).map(name -> Field.of(name, FieldType.INT64)).toList());
    RowEncoder encoder =
        new ValueFormat(encoding, new SchemaRegistry(URI.create(registry.getUrl()), null))
            .createEncoder("sink.out", schema, "evolving-" + encoding);
    var rows = new BatchBuilder(schema);
    for (int field = 0; field < names.length; field++) {
      rows.getColumn(field).addLong(1);
    }
    rows.endRow();
    return registry.getSchemaText(ByteBuffer.wrap(encoder.encodeRow(rows.build(), 0)).getInt(1));
  }

  private static byte[] encodeAvro(int schemaId, long id, String cardNumber) throws IOException {
    Schema.Parser parser = new Schema.Parser();
    var card = new GenericData.Record(parser.parse(AVRO_CARD));
    card.put(0, cardNumber);
    var payment = new GenericData.Record(parser.parse(registry.getSchemaText(schemaId)));
    payment.put(0, id);
    payment.put(1, MICROS);
    payment.put(2, ByteBuffer.wrap(BigInteger.valueOf(-1999).toByteArray()));
    payment.put(3, List.of());
    payment.put(4, cardNumber == null ? null : card);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Encoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
    new GenericDatumWriter<>(payment.getSchema()).write(payment, encoder);
    return addHeader(schemaId, bytes.toByteArray());
  }

  private static byte[] encodeProtobuf(int schemaId, long id, boolean hasCard) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.writeSInt32NoTag(1);
    output.writeSInt32NoTag(1);
    if (id != 0) {
      output.writeInt64(1, id);
    }
    output.writeMessage(
        2, Timestamp.newBuilder().setSeconds(MICROS / 1_000_000).setNanos(1000).build());
    // The digits -1999 in two bytes, and the scale 2.
    output.writeByteArray(3, new byte[] {0x0a, 2, (byte) 0xf8, 0x31, 0x18, 2});
    output.writeByteArray(hasCard ? 4 : 5, new byte[] {0x0a, 1, '4'});
    output.flush();
    return addHeader(schemaId, bytes.toByteArray());
  }

  private static byte[] addHeader(int schemaId, byte[] body) {
    return ByteBuffer.allocate(5 + body.length).put((byte) 0).putInt(schemaId).put(body).array();
  }

  private static void sendValues(String topic, byte[]... values) {
    try (var producer =
        new KafkaProducer<>(
            new HashMap<>(Map.of("bootstrap.servers", broker.address)),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      Stream.of(values).forEach(value -> producer.send(new ProducerRecord<>(topic, value)));
    }
  }

  private static ChildProcess startImport(
      String source, String topic, String format, String... options) throws IOException {
    String[] arguments =
        Stream.concat(
                Stream.of(
                    "--no-seal", "--format=" + format, "--schema-registry=" + registry.getUrl()),
                Stream.of(options))
            .toArray(String[]::new);
    return broker.startConnector(directory, "import", source, topic, arguments);
  }

  private static List<String> readLines(String sink) throws Exception {
    try (var consumer =
        ChildProcess.startSealflow(directory, "consume", sink, "--cluster", directory)) {
      return consumer.waitForExit().output().lines().toList();
    }
  }

  private static void waitForLines(String sink, List<String> expected) throws Exception {
    waitUntil("the sink has all records", () -> readLines(sink).size() >= expected.size());
    assertThat(readLines(sink)).containsExactlyInAnyOrderElementsOf(expected);
  }
}
