package io.sealflow.protocol.seal;

import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The controllers' agreement that more of some sources is closed. One sequence, numbered from 1
 * without gaps, covers all sources.
 *
 * @param isMinor whether only prompt stages apply the step. The next step that is not minor repeats
 *     all that it closes, and all its positions
 */
public record SealStep(
    long number, List<SourceAdvance> advances, @SinceRevision(4) boolean isMinor) {
  public SealStep(long number, List<SourceAdvance> advances) {
    this(number, advances, false);
  }

  /**
   * Returns this as a major step with an advance of {@code source}, which closes nothing if it had
   * none. Every stage that reads the source then runs the step.
   */
  public SealStep includeSource(int source, long membershipVersion) {
    if (advances.stream().anyMatch(advance -> advance.source() == source)) {
      return new SealStep(number, advances);
    }
    List<SourceAdvance> extended = new ArrayList<>(advances);
    extended.add(new SourceAdvance(source, SealMap.EMPTY, membershipVersion, List.of()));
    extended.sort(Comparator.comparingInt(SourceAdvance::source));
    return new SealStep(number, List.copyOf(extended));
  }

  /** Returns by log index the offsets that the step names in {@code source}; 0 for other logs. */
  public long[] getOffsets(int source) {
    for (SourceAdvance advance : advances) {
      if (advance.source() == source) {
        return advance.getOffsets();
      }
    }
    return new long[0];
  }

  /**
   * The part of a step that concerns one source.
   *
   * @param region what the step closes; the source's closed region is the union over all steps
   * @param positions for each log that advanced, a position that precedes no event in the region
   */
  public record SourceAdvance(
      int source, SealMap region, long membershipVersion, List<LogPosition> positions) {
    private long[] getOffsets() {
      int logCount = 0;
      for (LogPosition position : positions) {
        logCount = Math.max(logCount, position.log().index() + 1);
      }
      long[] offsets = new long[logCount];
      positions.forEach(position -> offsets[position.log().index()] = position.offset());
      return offsets;
    }
  }
}
