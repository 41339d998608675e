package io.sealflow.protocol.lookup;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.Schema;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.SinkKey;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import org.jspecify.annotations.Nullable;

/**
 * The table of a sink in the active pipeline version.
 *
 * @param sinkId the sink's index in the topology
 * @param keySchema the key fields
 */
public record TableLayout(
    PipelineVersions versions, int sinkId, Sink sink, SinkKey key, Schema keySchema, int stage) {
  /** Returns null unless the active version has a sink {@code name} with a key. */
  public static @Nullable TableLayout find(PipelineVersions versions, String name) {
    Sink sink = versions.getActive().findSink(name);
    SinkKey key = sink == null ? null : sink.key();
    if (sink == null || key == null) {
      return null;
    }
    Topology topology = versions.topology();
    Schema schema = sink.schema();
    return new TableLayout(
        versions,
        topology.sinks().stream().map(Sink::name).toList().indexOf(name),
        sink,
        key,
        new Schema(
            key.fields().stream()
                .map(field -> schema.getField(schema.requireIndex(field)))
                .toList()),
        topology.stages().stream()
            .map(Stage::name)
            .toList()
            .lastIndexOf(SinkKey.getTableName(name)));
  }

  public int getVersion() {
    return versions.getActive().number();
  }

  /** Returns the shard that holds {@code encodedKey}. */
  public int findShard(byte[] encodedKey) {
    return versions.getShards(stage).findShard(TableCodec.getHash(encodedKey));
  }

  /** Returns the schema of the sink's records in {@code version}, which must have the sink. */
  public Schema getSchema(int version) {
    return getSink(version).schema();
  }

  /** Returns the sink as {@code version}, which must have it, declares it. */
  public Sink getSink(int version) {
    return requireNonNull(versions.getVersion(version).findSink(sink.name()));
  }
}
