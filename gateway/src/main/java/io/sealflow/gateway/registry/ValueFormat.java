package io.sealflow.gateway.registry;

import io.sealflow.api.Schema;
import io.sealflow.gateway.registry.SchemaRegistry.SubjectVersion;
import java.util.List;
import java.util.Locale;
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
   * Throws if that would change the values of the topic's earlier records.
   */
  public RowEncoder createEncoder(String sink, Schema schema, String topic) {
    if (registry == null) {
      return new JsonRowEncoder(schema);
    }
    String subject = topic + "-value";
    List<SubjectVersion> versions = registry.listVersions(subject);
    String latestType = versions.isEmpty() ? encoding.name() : versions.getLast().schema().type();
    if (!latestType.equals(encoding.name())) {
      throw new IllegalArgumentException(
          "the subject '%s' of %s has the type %s, but --format is %s"
              .formatted(subject, registry, latestType, encoding));
    }
    SchemaWriter writer = createWriter(sink, schema, versions);
    String conflict = writer.findTypeConflict();
    if (conflict == null) {
      return writer.withSchemaId(
          registry.registerSchema(subject, encoding.name(), writer.getSchemaText()));
    }
    // The use of a registered version changes nothing for the readers of earlier records.
    for (int count = versions.size(); count > 0; count--) {
      SchemaWriter registered = createWriter(sink, schema, versions.subList(0, count));
      if (registered.matchesLastVersion()) {
        return registered.withSchemaId(versions.get(count - 1).schemaId());
      }
    }
    throw new IllegalArgumentException(
        ("%s, so readers of a new version of the subject '%s' would misread the earlier records."
                + " If every reader uses each record's own schema, register this schema and restart"
                + " the export: %s")
            .formatted(conflict, subject, writer.getSchemaText().strip().replaceAll("\\s+", " ")));
  }

  private SchemaWriter createWriter(String sink, Schema schema, List<SubjectVersion> versions) {
    // A message named google would hide the package of Protobuf's Timestamp.
    String name = sink.replaceAll("\\W", "_").replaceFirst("^(?=[0-9]|google$)", "_");
    List<SchemaRegistry.StoredSchema> earlier =
        versions.stream()
            .map(SubjectVersion::schema)
            .filter(stored -> stored.type().equals(encoding.name()))
            .toList();
    return encoding == Encoding.AVRO
        ? new AvroRowEncoder(name, schema, earlier)
        : new ProtobufRowEncoder(name, schema, earlier);
  }
}
