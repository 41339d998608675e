package io.sealflow.controller.archive;

import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.Truncation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a restore point must upload of one log group.
 *
 * @param keptObjects those of the previous restore point that it still needs
 * @param repeatedRanges entries of the previous restore point whose objects are missing, or so
 *     small that they are merged
 * @param newRanges the entries after the previous restore point
 * @param hasGap whether entries were truncated before they could be archived
 */
record EntryPlan(
    List<EntryObject> keptObjects,
    List<EntryObject.Range> repeatedRanges,
    List<EntryObject.Range> newRanges,
    boolean hasGap) {
  /** A sink that is kept for good would otherwise add an object to each manifest for ever. */
  private static final int SMALL_OBJECT_BYTES = 1 << 20;

  private static final int MAX_SMALL_OBJECTS_PER_LOG = 32;

  /** {@code ends} and {@code previousEnds} are by log index. */
  static EntryPlan create(
      Truncation truncation,
      List<EntryObject> previousObjects,
      Map<Integer, Long> previousEnds,
      Map<Integer, Long> ends) {
    List<EntryObject> kept = new ArrayList<>(previousObjects);
    kept.removeIf(object -> !object.hasEntriesFrom(log -> truncation.getOffset(log.index())));
    if (truncation.group().kind() == LogGroup.Kind.OUTPUT) {
      removeSmallSuffix(kept, MAX_SMALL_OBJECTS_PER_LOG * ends.size());
    }
    Map<Integer, Long> coveredEnds = findCoveredEnds(truncation, kept);
    List<EntryObject.Range> repeated = new ArrayList<>();
    List<EntryObject.Range> added = new ArrayList<>();
    boolean hasGap = false;
    for (var end : ends.entrySet()) {
      int index = end.getKey();
      long coveredEnd = coveredEnds.getOrDefault(index, truncation.getOffset(index));
      long previousEnd = previousEnds.getOrDefault(index, 0L);
      long firstNewOffset = Math.max(previousEnd, truncation.getOffset(index));
      hasGap |= firstNewOffset > previousEnd;
      if (coveredEnd < previousEnd) {
        repeated.add(new EntryObject.Range(index, coveredEnd, previousEnd));
      }
      if (firstNewOffset < end.getValue()) {
        added.add(new EntryObject.Range(index, firstNewOffset, end.getValue()));
      }
    }
    return new EntryPlan(kept, repeated, added, hasGap);
  }

  private static void removeSmallSuffix(List<EntryObject> objects, int maxCount) {
    int start = objects.size();
    while (start > 0 && objects.get(start - 1).sizeBytes() < SMALL_OBJECT_BYTES) {
      start--;
    }
    if (objects.size() - start > maxCount) {
      objects.subList(start, objects.size()).clear();
    }
  }

  /** Returns by log index the end of the entries that follow the truncation without a gap. */
  private static Map<Integer, Long> findCoveredEnds(
      Truncation truncation, List<EntryObject> objects) {
    Map<Integer, Long> ends = new HashMap<>();
    objects.stream()
        .flatMap(object -> object.ranges().stream())
        .sorted(Comparator.comparingLong(EntryObject.Range::fromOffset))
        .forEachOrdered(
            range -> {
              long end = ends.computeIfAbsent(range.logIndex(), truncation::getOffset);
              if (range.fromOffset() <= end) {
                ends.put(range.logIndex(), Math.max(end, range.toOffset()));
              }
            });
    return ends;
  }
}
