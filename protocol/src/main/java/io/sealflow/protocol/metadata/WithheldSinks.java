package io.sealflow.protocol.metadata;

import java.util.List;

/**
 * The sinks that deliver and delete nothing while {@code pipelineVersion} is active, because the
 * outdated rules of that version can give them wrong records.
 */
public record WithheldSinks(int pipelineVersion, List<String> sinks) implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.WITHHELD_SINKS, 0, 0);

  public static boolean containsSink(ClusterMetadata metadata, String sink) {
    WithheldSinks withheld = metadata.getRecord(KEY, WithheldSinks.class);
    return withheld != null
        && withheld.pipelineVersion == metadata.getVersions().getActive().number()
        && withheld.sinks.contains(sink);
  }

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
