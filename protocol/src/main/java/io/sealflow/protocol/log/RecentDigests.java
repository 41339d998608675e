package io.sealflow.protocol.log;

import java.util.ArrayList;
import java.util.List;

/**
 * What makes ordinary retries comparable: a digest for each unacknowledged or recent event, and the
 * digests of the latest requests before those.
 *
 * @param entries the digests that follow a producer's {@link EventDigests}
 * @param eventCount the events of {@code entries}; an entry without events counts as one
 * @param schemaChanges ascending
 */
public record RecentDigests(
    List<EntryDigests> entries,
    int eventCount,
    RequestDigests requests,
    List<SchemaChange> schemaChanges) {
  public static final RecentDigests EMPTY =
      new RecentDigests(List.of(), 0, RequestDigests.EMPTY, List.of());

  /** At least this many last events keep a digest each. */
  public static final int MIN_EVENT_COUNT = 1024;

  /** Unacknowledged events keep a digest each up to this count, which bounds uncommitted events. */
  public static final int MAX_UNCOMMITTED_COUNT = 1 << 15;

  public static final int UNKNOWN_FIELD_COUNT = -1;
  private static final int MAX_SCHEMA_CHANGE_COUNT = 64;

  /**
   * The digests from {@code firstSequence} on cover the first {@code fieldCount} fields, which were
   * read and checked as {@link EntryDigests#inputRevision} states.
   */
  public record SchemaChange(long firstSequence, int fieldCount, int inputRevision) {}

  /** Returns how many fields the digest of {@code sequence} covers, or UNKNOWN_FIELD_COUNT. */
  public int getFieldCount(long sequence) {
    return findSchemaChange(sequence).fieldCount;
  }

  public int getInputRevision(long sequence) {
    return findSchemaChange(sequence).inputRevision & ~EntryDigests.CURRENT_PATH_RULES_FLAG;
  }

  /** Returns whether {@code sequence} was used with the {@link EntryDigests#inputRevision} flag. */
  public boolean hasCurrentPathRules(long sequence) {
    return (findSchemaChange(sequence).inputRevision & EntryDigests.CURRENT_PATH_RULES_FLAG) != 0;
  }

  private SchemaChange findSchemaChange(long sequence) {
    for (int index = schemaChanges.size() - 1; index >= 0; index--) {
      SchemaChange change = schemaChanges.get(index);
      if (change.firstSequence <= sequence) {
        return change;
      }
    }
    // A later definition accepts the events that were saved under a forgotten one.
    return new SchemaChange(
        0,
        UNKNOWN_FIELD_COUNT,
        schemaChanges.size() < MAX_SCHEMA_CHANGE_COUNT ? 0 : schemaChanges.get(0).inputRevision);
  }

  /**
   * Returns how many leading entries are due to be merged into ranges. Merging copies all ranges,
   * so it waits for {@link #MIN_EVENT_COUNT} events.
   */
  public int countMergeableEntries(long acknowledgedSequence) {
    int remainingCount = eventCount;
    int entryCount = 0;
    while (eventCount >= 2 * MIN_EVENT_COUNT && entryCount < entries.size()) {
      EntryDigests entry = entries.get(entryCount);
      long[] ranges = entry.savedRanges();
      boolean isAcknowledged =
          ranges.length == 0 || ranges[ranges.length - 1] <= acknowledgedSequence;
      if (remainingCount - getWeight(entry)
          < (isAcknowledged ? MIN_EVENT_COUNT : MAX_UNCOMMITTED_COUNT)) {
        break;
      }
      remainingCount -= getWeight(entry);
      entryCount++;
    }
    return eventCount - remainingCount >= MIN_EVENT_COUNT ? entryCount : 0;
  }

  RecentDigests addEntry(long firstSequence, EntryDigests entry) {
    boolean isSchemaKnown =
        getFieldCount(firstSequence) == entry.fieldCount()
            && findSchemaChange(firstSequence).inputRevision == entry.inputRevision();
    return new RecentDigests(
        appendBounded(entries, List.of(entry), Integer.MAX_VALUE),
        eventCount + getWeight(entry),
        requests,
        isSchemaKnown
            ? schemaChanges
            : appendBounded(
                schemaChanges,
                List.of(new SchemaChange(firstSequence, entry.fieldCount(), entry.inputRevision())),
                MAX_SCHEMA_CHANGE_COUNT));
  }

  /**
   * Removes the first {@code entryCount} entries, and keeps the digests of their requests.
   *
   * @param merger receives their events
   */
  RecentDigests removeEntries(int entryCount, DigestMerger merger) {
    List<EntryDigests> removed = entries.subList(0, entryCount);
    return new RecentDigests(
        List.copyOf(entries.subList(entryCount, entries.size())),
        eventCount - removed.stream().mapToInt(RecentDigests::getWeight).sum(),
        requests.addRequests(removed, merger),
        schemaChanges);
  }

  RecentDigests withRequests(RequestDigests newRequests) {
    return new RecentDigests(entries, eventCount, newRequests, schemaChanges);
  }

  private static int getWeight(EntryDigests entry) {
    return Math.max(1, entry.getEventCount());
  }

  /** Returns the last {@code maxCount} elements of both lists. */
  private static <T> List<T> appendBounded(List<T> first, List<T> second, int maxCount) {
    List<T> joined = new ArrayList<>(first.size() + second.size());
    joined.addAll(first);
    joined.addAll(second);
    joined.subList(0, Math.max(0, joined.size() - maxCount)).clear();
    return joined;
  }
}
