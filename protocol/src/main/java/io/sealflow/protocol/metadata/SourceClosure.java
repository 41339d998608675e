package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealMapInterner;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.Arrays;

/**
 * The sum of all steps for one source, trimmed steps included.
 *
 * @param offsets by log index, the highest position in any step; 0 for logs beyond its length
 * @param lastStep the last step that advanced the source, or 0
 * @param awaitsMajorStep whether that step was minor, so that only prompt stages have all of it
 */
public record SourceClosure(
    int source,
    SealMap region,
    long[] offsets,
    long lastStep,
    @SinceRevision(4) boolean awaitsMajorStep) {
  public SourceClosure(int source, SealMap region, long[] offsets, long lastStep) {
    this(source, region, offsets, lastStep, false);
  }

  public long getOffset(int logIndex) {
    return logIndex < offsets.length ? offsets[logIndex] : 0;
  }

  /** Returns the closed region or, if that is large, the times that are closed for all keys. */
  public SealMap getCopiedRegion() {
    return SealLimits.isLarge(region) ? SealMap.ofAllKeys(region.getMinTime()) : region;
  }

  SourceClosure withRegion(SealMap newRegion) {
    return new SourceClosure(source, newRegion, offsets, lastStep, awaitsMajorStep);
  }

  SourceClosure add(SealStep step, SealStep.SourceAdvance advance) {
    int length = offsets.length;
    for (LogPosition position : advance.positions()) {
      length = Math.max(length, position.log().index() + 1);
    }
    long[] newOffsets = Arrays.copyOf(offsets, length);
    for (LogPosition position : advance.positions()) {
      newOffsets[position.log().index()] = position.offset();
    }
    return new SourceClosure(
        source,
        SealMapInterner.internMap(region.union(advance.region())),
        newOffsets,
        step.number(),
        step.isMinor());
  }
}
