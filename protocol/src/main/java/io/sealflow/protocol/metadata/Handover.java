package io.sealflow.protocol.metadata;

import io.sealflow.protocol.seal.SealMap;
import java.util.Map;

/**
 * What the shards of the active version need to start from the previous version's checkpoints. It
 * exists exactly while that version is in the state {@link PipelineVersion.State#HANDOVER}.
 *
 * @param sources by name, every source of the active version
 * @param components by name, the components of the active version
 */
public record Handover(Map<String, SourceStart> sources, Map<String, ComponentStart> components)
    implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.HANDOVER, 0, 0);

  /**
   * A source at the barrier.
   *
   * @param closed the region that the steps up to the barrier have closed
   * @param maxEventTime no event before the barrier has a greater time in the seal's time field;
   *     {@link Long#MIN_VALUE} if there is no such event
   */
  public record SourceStart(SealMap closed, long maxEventTime) {}

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
