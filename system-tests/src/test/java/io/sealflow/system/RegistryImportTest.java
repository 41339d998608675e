package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import io.sealflow.gateway.registry.SchemaRegistry;
import io.sealflow.gateway.registry.TopicValueParser;
import io.sealflow.gateway.registry.ValueFormat;
import io.sealflow.gateway.registry.ValueFormat.Encoding;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.model.text.InputSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value of a registered schema is read with its meaning or rejected with the cause. */
class RegistryImportTest {
  private final MockSchemaRegistry registry = new MockSchemaRegistry();

  RegistryImportTest() throws IOException {}

  @AfterEach
  void stopRegistry() {
    registry.close();
  }

  /** The value holds the numbers 1 and 2. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          risk_score: int64?                          ; {'name':'rating','aliases':['riskScore'],'type':'long'},{'name':'b','type':'long'} ; [1]
          order_id: int64?, b: {type: int64, path: card.id} ; {'name':'id','aliases':['order_id'],'type':'long'},{'name':'card','type':{'type':'record','name':'C','fields':[{'name':'id','type':'long'}]}} ; [1, 2]
          id: int64, b: {type: int64, path: card.number, optional: true} ; {'name':'id','type':'long'},{'name':'x','aliases':['Card'],'type':{'type':'record','name':'C','fields':[{'name':'id','aliases':['number'],'type':'long'}]}} ; [1, 2]
          old: int64?, new: int64?, b: int64          ; {'name':'new','aliases':['old','OLD'],'type':'long'},{'name':'b','type':'long'} ; [1, 1, 2]
          risk_score: int64?                          ; {'name':'a','aliases':['risk_score'],'type':'long'},{'name':'riskScore','type':'long'} ; [2]
          """)
  void avroAliasMatchesAsANameAtItsLevel(String fields, String avroFields, String expected) {
    assertThat(importAvro(fields, avroFields, "0204")).isEqualTo(expected);
  }

  /** The value is the number 2, or the bytes whose Base64 is 1234. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          timestamp                   ; 'int','connect.name':'io.debezium.time.Date'                ; 04 ; field 'a': a value of the type io.debezium.time.Date is not an epoch time
          timestamp                   ; 'long','connect.name':'io.debezium.time.MicroTime'          ; 04 ; is not an epoch time
          timestamp                   ; 'int','connect.name':'org.apache.kafka.connect.data.Date'   ; 04 ; is not an epoch time
          timestamp                   ; 'int','logicalType':'time-millis'                           ; 04 ; is not an epoch time
          timestamp                   ; 'long','connect.name':'io.debezium.time.MicroTimestamp'     ; 04 ; needs 'unit: us'
          {type: timestamp, unit: s}  ; 'long','connect.name':'io.debezium.time.Timestamp'          ; 04 ; needs 'unit: ms'
          {type: timestamp, unit: us} ; 'long','connect.name':'io.debezium.time.MicroTimestamp'     ; 04 ; 00:00:00.000002Z]
          timestamp                   ; 'long','connect.name':'io.debezium.time.Timestamp'          ; 04 ; [2]
          int64                       ; 'int','connect.name':'io.debezium.time.Date'                ; 04 ; [2]
          {type: timestamp, time_zone: UTC} ; 'int','logicalType':'date','connect.name':'org.apache.kafka.connect.data.Date' ; 04 ; [172800000]
          {type: decimal, scale: 2}   ; 'bytes','connect.name':'org.apache.kafka.connect.data.Decimal' ; 06d76df8 ; only a string can read
          int64                       ; 'bytes','logicalType':'decimal','scale':2                   ; 06d76df8 ; only a string can read
          string                      ; 'bytes'                                                     ; 06d76df8 ; [1234]
          """)
  void avroValueKeepsItsMeaning(String type, String avroType, String value, String expected) {
    assertThat(importAvro("a: " + type, "{'name':'a','type':{'type':" + avroType + "}}", value))
        .contains(expected);
  }

  @Test
  void wholeNumbersOfEveryMagnitudeAreReadAsIntegers() throws IOException {
    Random random = new Random(1);
    for (int bitCount = 0; bitCount < 63; bitCount++) {
      long number = bitCount == 0 ? 0 : random.nextLong() >> (63 - bitCount);
      int scale = random.nextInt(12);
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      Encoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
      encoder.writeDouble((double) number);
      encoder.writeFloat((float) number);
      encoder.writeBytes(BigDecimal.valueOf(number).setScale(scale).unscaledValue().toByteArray());
      String avroFields =
          "{'name':'a','type':'double'},{'name':'b','type':'float'},{'name':'c','type':"
              + "{'type':'bytes','logicalType':'decimal','precision':38,'scale':%s}}"
                  .formatted(scale);
      assertThat(
              importAvro(
                  "a: int64, b: int64, c: int64",
                  avroFields,
                  HexFormat.of().formatHex(bytes.toByteArray())))
          .isEqualTo(List.of((long) (double) number, (long) (float) number, number).toString());
    }
    assertThat(importAvro("a: int64", "{'name':'a','type':'float'}", "0000c03f"))
        .contains("'1.5' is not a valid int64");
  }

  @Test
  void avroNamesAreNotValidated() {
    String schema =
        "{'type':'record','name':'1st','namespace':'com.card-risk','fields':[{'name':'card-id','type':'long'}]}";
    assertThat(importValue("card_id: int64", Encoding.AVRO, schema.replace('\'', '"'), "02"))
        .isEqualTo("[1]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a: {type: decimal, scale: 2} | syntax = "proto3"; import "confluent/meta.proto"; import "confluent/type/decimal.proto"; message M { confluent.type.Decimal a = 1 [(confluent.field_meta) = {params: [{key: "scale", value: "2"}]}]; } | 0a060a0204d21802 | [12.34]
          a: int64 | syntax = "proto3"; import "validate/validate.proto"; message M { option (x.y) = true; int64 a = 1 [(validate.rules).int64.gt = 0]; } service S { rpc Get(M) returns (Other); } | 0807 | [7]
          a: {type: int64, path: m.units} | syntax = "proto3"; import "google/type/money.proto"; message M { google.type.Money m = 1; } | 0a021007 | [7]
          a: {type: int64, path: m.year} | syntax = "proto3"; import "google/type/datetime.proto"; import "google/protobuf/api.proto"; message M { google.type.DateTime m = 1; } | 0a020807 | [7]
          a: int64 | syntax = "proto3"; import "google/type/decimal.proto"; message M { .google.type.Decimal a = 1; } | 0a070a05372e303030 | [7]
          a: int64 | syntax = "proto3"; message M { double a = 1; } | 090000000060e36641 | [12000000]
          a: {type: int64, path: g.x} | syntax = "proto2"; message M { optional group G = 1 { optional int64 x = 2; } } | 0b10070c | [7]
          a: int64?, b: int64?, c: string?, d: string? | syntax = "proto2"; message M { enum E { X = 1; Y = 2; } optional int64 a = 1; optional int64 b = 2 [default = -5]; optional E c = 3 [default = Y]; optional string d = 4 [default = "é"]; extensions 9 to max; } | `` | [null, -5, Y, é]
          a: int64?, b: int64?, c: int64? | syntax = "proto3"; message M { optional int64 a = 1; int64 b = 2; oneof o { int64 c = 3; } reserved 9 to max; } | `` | [null, 0, null]
          a: int64?, b: int64?, c: int64 | edition = "2023"; message M { int64 a = 1; int64 b = 2 [features.field_presence = IMPLICIT]; int64 c = 3; } | 1807 | [null, 0, 7]
          a: int64?, b: {type: int64, path: m.a} | edition = "2023"; option features = {field_presence: IMPLICIT}; message M { int64 a = 1; M m = 2 [features.message_encoding = DELIMITED]; } | 13080714 | [0, 7]
          a: {type: int64, path: m.4294967295, optional: true} | syntax = "proto3"; message M { map<uint32, int64> m = 1; } | 0a0808ffffffff0f1007 | [7]
          a: {type: int64, path: m.k} | syntax = "proto3"; message M { map<string, int64> m = 1; } | 0a050a016b10030a050a016b1007 | [7]
          a: {type: int64, path: m.k} | syntax = "proto3"; package p; message M { repeated .p.M.MEntry m = 1; message MEntry { option map_entry = true; string key = 1; int64 value = 2; } } | 0a050a016b1007 | [7]
          a: int64 | syntax = "proto3"; import "card.proto"; message M { Card a = 1; } | `` | The imports [card.proto] are not among its references
          a: int64 | syntax = "proto3"; message M { | `` | cannot read the schema 1
          """)
  void protobufSchemaIsReadOrItsRecordsAreRejected(
      String fields, String schema, String value, String expected) {
    assertThat(importValue(fields, Encoding.PROTOBUF, schema, "00" + value)).contains(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "metadata.tier, field 'a': its path enters a google.protobuf.Struct",
    "metadata.fields.tier.code, field 'a': its path enters a google.protobuf.Value",
    "metadata.fields.tier.string_value, [gold]",
    "other, [null]",
    ", the nested value at '/metadata/tier' is not read"
  })
  void pathIntoAStructIsRejected(String path, String expected) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    Value tier = Value.newBuilder().setStringValue("gold").build();
    output.writeMessage(1, Struct.newBuilder().putFields("tier", tier).build());
    output.flush();
    assertThat(
            importValue(
                path == null
                    ? "tier: string?"
                    : "a: {type: string, optional: true, path: %s}".formatted(path),
                Encoding.PROTOBUF,
                "syntax = \"proto3\"; import \"google/protobuf/struct.proto\"; message M { google.protobuf.Struct metadata = 1; }",
                "00" + HexFormat.of().formatHex(bytes.toByteArray())))
        .contains(expected);
  }

  @Test
  void unreadableSchemaRejectsItsRecords() {
    String nested = "message M {".repeat(100_000) + "}".repeat(100_000);
    assertThat(importValue("a: int64", Encoding.PROTOBUF, nested, "00"))
        .contains("cannot read the schema", "nested too deeply");
    String schema =
        "{\"type\":\"record\",\"name\":\"R\",\"fields\":[{\"name\":\"a\",\"type\":\"Card\"}]}";
    assertThat(importValue("a: int64", Encoding.AVRO, schema, "02", "deleted-subject"))
        .contains("cannot read the schema", "Card");
  }

  @Test
  @Timeout(120)
  void stalledResponseIsRequestedAgain() {
    registry.stallNextResponse();
    assertThat(importAvro("a: int64", "{'name':'a','type':'long'}", "02")).isEqualTo("[1]");
  }

  private String importAvro(String fields, String avroFields, String hexValue) {
    String schema = "{'type':'record','name':'R','fields':[" + avroFields + "]}";
    return importValue(fields, Encoding.AVRO, schema.replace('\'', '"'), hexValue);
  }

  /** Returns the row or the reason for its rejection. In {@code fields}, T? is an optional T. */
  private String importValue(
      String fields, Encoding encoding, String schema, String hexValue, String... references) {
    var source =
        PipelineLoader.loadText(
                "{pipeline: test, sources: {events: {fields: {%s}}}, sinks: [events]}"
                    .formatted(fields.replaceAll("(\\w+)\\?", "{type: $1, optional: true}")))
            .getSource("events");
    List<String> outcomes = new ArrayList<>();
    TopicValueParser parser =
        new TopicValueParser(
            new ValueFormat(encoding, new SchemaRegistry(URI.create(registry.getUrl()), null)),
            new InputSchema(source.sentSchema(), source.timestampFormats(), source.fieldPaths()),
            rows -> {
              IntStream.range(0, rows.batch().rowCount())
                  .forEach(row -> outcomes.add(rows.batch().getRow(row).toString()));
              rows.rejections().forEach(rejection -> outcomes.add(rejection.reason()));
            });
    int schemaId = registry.addSchema("events-value", encoding.name(), schema, references);
    byte[] body = HexFormat.of().parseHex(hexValue);
    parser.parseValue(
        ByteBuffer.allocate(5 + body.length).put((byte) 0).putInt(schemaId).put(body).array(), 0);
    parser.flush();
    assertThat(outcomes).hasSize(1);
    return outcomes.getFirst();
  }
}
