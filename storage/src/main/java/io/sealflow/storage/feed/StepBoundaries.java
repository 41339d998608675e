package io.sealflow.storage.feed;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.seal.SealStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The offsets at which the major steps end in the logs of one source. A shard in mode SEAL takes a
 * backlog step by step, so a span that another stream has read across many steps would have to be
 * evaluated again (journal/ingest-scale-out.md). Steps are decoded only when a backlog needs them.
 */
final class StepBoundaries {
  private static final int MAX_DECODED_STEPS_PER_CALL = 64;

  /** Bounds the heap to 8 MiB. The spans behind the last boundary end anywhere. */
  private static final int MAX_OFFSET_COUNT = 1 << 20;

  /** {@code offsets} is by log index, and includes those of all earlier steps. */
  private record Boundary(long step, long[] offsets) {
    long getOffset(int logIndex) {
      return logIndex < offsets.length ? offsets[logIndex] : 0;
    }
  }

  private final ClusterMetadata metadata;
  private final int source;
  private final List<Boundary> boundaries = new ArrayList<>();
  private long decodedStep;

  StepBoundaries(ClusterMetadata metadata, LogGroup sourceLogs) {
    this.metadata = metadata;
    source = sourceLogs.index();
  }

  /**
   * Returns {@code endOffsets}, lowered to the first step that has an entry between {@code
   * startOffsets} and them. All three arrays are by slot.
   */
  long[] limitToFirstStep(int[] logIndexes, long[] startOffsets, long[] endOffsets) {
    long[] limited = findFirstStep(logIndexes, startOffsets, endOffsets);
    if (limited == null && decodeSteps()) {
      limited = findFirstStep(logIndexes, startOffsets, endOffsets);
    }
    return limited == null ? endOffsets : limited;
  }

  void removeTrimmedSteps() {
    if (!boundaries.isEmpty() && boundaries.getFirst().step <= metadata.getTrimmedStep()) {
      boundaries.removeIf(boundary -> boundary.step <= metadata.getTrimmedStep());
    }
  }

  private long @Nullable [] findFirstStep(
      int[] logIndexes, long[] startOffsets, long[] endOffsets) {
    int low = 0;
    int high = boundaries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (hasEntry(boundaries.get(middle), logIndexes, startOffsets, endOffsets)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    if (low == boundaries.size()) {
      return null;
    }
    Boundary first = boundaries.get(low);
    long[] limited = new long[endOffsets.length];
    Arrays.setAll(limited, slot -> Math.min(endOffsets[slot], first.getOffset(logIndexes[slot])));
    return limited;
  }

  private static boolean hasEntry(
      Boundary boundary, int[] logIndexes, long[] startOffsets, long[] endOffsets) {
    for (int slot = 0; slot < logIndexes.length; slot++) {
      if (startOffsets[slot] < Math.min(endOffsets[slot], boundary.getOffset(logIndexes[slot]))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether it has added a boundary. */
  private boolean decodeSteps() {
    int previousCount = boundaries.size();
    decodedStep = Math.max(decodedStep, metadata.getTrimmedStep());
    long lastStep = Math.min(metadata.getLastStep(), decodedStep + MAX_DECODED_STEPS_PER_CALL);
    long[] previous = boundaries.isEmpty() ? new long[0] : boundaries.getLast().offsets;
    while (decodedStep < lastStep
        && (long) boundaries.size() * previous.length < MAX_OFFSET_COUNT) {
      SealStep step = Objects.requireNonNull(metadata.getStep(++decodedStep));
      long[] offsets = step.isMinor() ? new long[0] : step.getOffsets(source);
      if (offsets.length > 0) {
        previous = Arrays.copyOf(previous, Math.max(previous.length, offsets.length));
        for (int logIndex = 0; logIndex < offsets.length; logIndex++) {
          previous[logIndex] = Math.max(previous[logIndex], offsets[logIndex]);
        }
        boundaries.add(new Boundary(decodedStep, previous));
      }
    }
    return boundaries.size() > previousCount;
  }
}
