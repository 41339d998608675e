package io.sealflow.protocol.metadata;

import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the shards of the active version need to start from the previous version's checkpoints. It
 * exists exactly while that version is in the state {@link PipelineVersion.State#HANDOVER}.
 *
 * @param closedSources by name, what the steps up to the barrier have closed of each source of the
 *     active version. Empty in a delta, which it could exceed: each node takes it from its own
 *     metadata
 * @param components by name, the components of the active version
 * @param requiresNamedSections whether two replicas of each old shard have reported a checkpoint
 *     that another plan can read. Earlier releases did not ensure that
 */
public record Handover(
    Map<String, SealMap> closedSources,
    Map<String, ComponentStart> components,
    @SinceRevision(3) boolean requiresNamedSections)
    implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.HANDOVER, 0, 0);

  public Handover(Map<String, SealMap> closedSources, Map<String, ComponentStart> components) {
    this(closedSources, components, true);
  }

  /**
   * Returns this record with the closed regions of {@code metadata}, in which the version has just
   * become active.
   */
  Handover withClosedSources(ClusterMetadata metadata) {
    PipelineVersions versions = metadata.getVersions();
    Map<String, SealMap> regions = new TreeMap<>();
    for (int source : versions.getActive().sources()) {
      regions.put(
          versions.topology().sources().get(source).name(), metadata.getClosure(source).region());
    }

    return new Handover(regions, components, requiresNamedSections);
  }

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
