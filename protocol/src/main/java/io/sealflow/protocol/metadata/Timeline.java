package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.TimelineId;
import org.jspecify.annotations.Nullable;

/**
 * The metadata versions that one leader commits. A cluster that is restored from older disks elects
 * a leader, so it continues with a timeline that its lost history does not have.
 *
 * @param number rises by one with each leader, from 1
 * @param id a random number
 */
public record Timeline(int number, long id) implements MetadataRecord {
  public static RecordKey getKey(int number) {
    return RecordKey.of(RecordKey.Kind.TIMELINE, 0, number);
  }

  @Override
  public RecordKey getKey() {
    return getKey(number);
  }

  /** Disks and cursors store only the number and the id, so no other component may count. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Timeline timeline && number == timeline.number && id == timeline.id;
  }

  @Override
  public int hashCode() {
    return 31 * number + Long.hashCode(id);
  }

  /** Returns the latest timeline of {@code metadata}. */
  public static TimelineId getLatestId(ClusterMetadata metadata) {
    Timeline latest = HistoryPosition.getLatest(metadata).timeline();
    return new TimelineId(latest.number, latest.id);
  }

  /** Returns whether {@code metadata} has the record of {@code timeline}. */
  public static boolean isKnown(ClusterMetadata metadata, TimelineId timeline) {
    Timeline stored = metadata.getRecord(getKey(timeline.number()), Timeline.class);
    return stored != null && stored.id == timeline.id();
  }
}
