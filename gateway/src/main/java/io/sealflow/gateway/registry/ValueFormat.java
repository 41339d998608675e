package io.sealflow.gateway.registry;

import io.sealflow.api.Schema;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How the values of a Kafka topic are encoded. {@code registry} is null exactly for JSON. */
public record ValueFormat(Encoding encoding, @Nullable SchemaRegistry registry) {
  public static final ValueFormat JSON = new ValueFormat(Encoding.JSON, null);

  /** A zero byte and the id of a schema. */
  static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** The names are the registry's types of schemas. */
  public enum Encoding {
    JSON,
    AVRO,
    PROTOBUF;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public ValueFormat {
    if ((encoding == Encoding.JSON) != (registry == null)) {
      throw new IllegalArgumentException(
          "--schema-registry is needed with --format avro or protobuf, and only with those");
    }
  }

  /**
   * Returns the encoder of the rows of {@code sink}, and registers its schema for {@code topic}.
   */
  public RowEncoder createEncoder(String sink, Schema schema, String topic) {
    if (registry == null) {
      return new JsonRowEncoder(schema);
    }
    String subject = topic + "-value";
    SchemaRegistry.StoredSchema latest = registry.findLatestSchema(subject);
    if (latest != null && !latest.type().equals(encoding.name())) {
      throw new IllegalArgumentException(
          "the subject '%s' of %s has the type %s, but --format is %s"
              .formatted(subject, registry, latest.type(), encoding));
    }
    String name = sink.replaceAll("\\W", "_");
    SchemaWriter encoder =
        encoding == Encoding.AVRO
            ? new AvroRowEncoder(name, schema, latest)
            : new ProtobufRowEncoder(name, schema, latest);
    return encoder.withSchemaId(
        Objects.requireNonNull(registry)
            .registerSchema(subject, encoding.name(), encoder.getSchemaText()));
  }
}
