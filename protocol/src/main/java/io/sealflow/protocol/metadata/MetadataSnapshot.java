package io.sealflow.protocol.metadata;

import io.sealflow.protocol.seal.EncodedStep;
import java.util.List;

/**
 * All metadata at one version.
 *
 * @param steps the retained steps, which end at {@code lastStep}
 */
public record MetadataSnapshot(
    long version,
    List<Entry> entries,
    long lastStep,
    List<EncodedStep> steps,
    List<SourceClosure> closures) {
  /** A record and the metadata version that wrote it. */
  public record Entry(long version, MetadataRecord record) {}

  public MetadataSnapshot withEntries(List<Entry> newEntries) {
    return new MetadataSnapshot(version, newEntries, lastStep, steps, closures);
  }
}
