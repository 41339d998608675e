package io.sealflow.protocol.metadata;

import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;

/**
 * The bundle of the active pipeline version.
 *
 * @param topology that of all versions; see {@link PipelineVersion}
 * @param fingerprint the SHA-256 of the encoded {@link Bundle}, in hexadecimal
 * @param chunkCount the number of {@link BundleChunk} records
 */
public record Deployment(Topology topology, String fingerprint, int chunkCount)
    implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.DEPLOYMENT, 0, 0);

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
