package io.sealflow.protocol.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The digests of the saved events of one log entry.
 *
 * @param savedRanges the events' sequence numbers, as ascending inclusive (first, last) pairs
 * @param hashes four bytes for each event
 * @param requestStarts the first new sequence number of each request that starts in the entry
 * @param fieldCount the number of fields that the source had, all of which the hashes cover
 * @param inputRevision the number of earlier input definitions that the source had, plus possibly
 *     {@link #CURRENT_PATH_RULES_FLAG}
 * @param acknowledgedSequence the caller had the outcomes up to this sequence number
 */
public record EntryDigests(
    long[] savedRanges,
    byte[] hashes,
    long[] requestStarts,
    int fieldCount,
    int inputRevision,
    long acknowledgedSequence) {
  /** From this feature level on, no client of release 0.4.0 can connect. */
  public static final int PATH_RULES_LEVEL = 5;

  /**
   * Set from {@link #PATH_RULES_LEVEL} on if the source has a field with a path: the events were
   * parsed by a release that matches all spellings of a path.
   */
  public static final int CURRENT_PATH_RULES_FLAG = 1 << 30;

  private static final VarHandle HASHES =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  public int getEventCount() {
    return hashes.length / Integer.BYTES;
  }

  /** Returns whether the components agree, and lie within the given inclusive bounds. */
  public boolean isWellFormed(long firstSequence, long lastSequence) {
    long previous = firstSequence - 1;
    long eventCount = 0;
    for (int index = 0; index + 1 < savedRanges.length; index += 2) {
      if (savedRanges[index] <= previous || savedRanges[index + 1] < savedRanges[index]) {
        return false;
      }
      previous = savedRanges[index + 1];
      eventCount += previous - savedRanges[index] + 1;
    }
    long previousStart = firstSequence - 1;
    for (long start : requestStarts) {
      if (start <= previousStart) {
        return false;
      }
      previousStart = start;
    }
    return savedRanges.length % 2 == 0
        && Math.max(previous, previousStart) <= lastSequence
        && eventCount == getEventCount();
  }

  /** Returns the increase of an {@link EventDigests} sum by {@code count} events. */
  long sumDigests(int firstIndex, int count) {
    int hash = 0;
    for (int index = firstIndex; index < firstIndex + count; index++) {
      hash += (int) HASHES.get(hashes, index * Integer.BYTES);
    }
    return ((long) hash << Integer.SIZE) + count;
  }

  /** Adds the events to {@code merger}, and runs {@code onRequest} before each request's. */
  void addEvents(DigestMerger merger, Runnable onRequest) {
    int eventIndex = 0;
    int request = 0;
    for (int index = 0; index < savedRanges.length; index += 2) {
      long first = savedRanges[index];
      for (long remaining = savedRanges[index + 1] - first + 1; remaining > 0; ) {
        for (; request < requestStarts.length && requestStarts[request] <= first; request++) {
          onRequest.run();
        }
        long length = request < requestStarts.length ? requestStarts[request] - first : remaining;
        int count = (int) Math.min(remaining, length);
        merger.addEvents(this, eventIndex, first, count);
        eventIndex += count;
        first += count;
        remaining -= count;
      }
    }
    if (request < requestStarts.length) {
      onRequest.run();
    }
  }

  /** Writes one {@link EventDigests} point for each event, after the first {@code pointCount}. */
  void writePoints(long[] sequences, long[] sums, int pointCount) {
    long sum = pointCount == 0 ? 0 : sums[pointCount - 1];
    int point = pointCount;
    for (int index = 0; index < savedRanges.length; index += 2) {
      for (long offset = 0; offset <= savedRanges[index + 1] - savedRanges[index]; offset++) {
        sum += sumDigests(point - pointCount, 1);
        sequences[point] = savedRanges[index] + offset;
        sums[point++] = sum;
      }
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof EntryDigests digests
        && Arrays.equals(savedRanges, digests.savedRanges)
        && Arrays.equals(hashes, digests.hashes)
        && Arrays.equals(requestStarts, digests.requestStarts)
        && fieldCount == digests.fieldCount
        && inputRevision == digests.inputRevision
        && acknowledgedSequence == digests.acknowledgedSequence;
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(savedRanges) * 31 + Arrays.hashCode(hashes);
  }
}
