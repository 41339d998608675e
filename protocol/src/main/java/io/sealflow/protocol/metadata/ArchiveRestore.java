package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A restore of the cluster from its archive. It tells which cursors of the lost history are valid.
 *
 * @param generation of the archive, which the restore has begun
 * @param pointMillis the time of the restore point
 * @param lastTimeline the number of the last timeline of the restore point
 * @param pipelineVersion the number of its active version
 * @param outputEnds the end of each output log at the restore point
 * @param warnings why later restore points were not used
 * @param restoreMillis the wall clock time of the restore; 0 if release 0.4.0 has made it
 * @param unboundedLogs the computed logs that may have delivered entries beyond {@code outputEnds}
 */
public record ArchiveRestore(
    int generation,
    String pointKey,
    long pointMillis,
    int lastTimeline,
    int pipelineVersion,
    List<LogPosition> outputEnds,
    List<String> warnings,
    @SinceRevision(5) long restoreMillis,
    @SinceRevision(5) List<LogId> unboundedLogs)
    implements MetadataRecord {
  /** The lowest feature level of a restored cluster, which stores {@link RestoredPosition}s. */
  public static final int MIN_FEATURE_LEVEL = 5;

  /** The bits of a timeline's id that hold its generation. */
  private static final long GENERATION_MASK = 0xffff;

  public static @Nullable ArchiveRestore findLatest(ClusterMetadata metadata) {
    return metadata.getLastRecord(RecordKey.Kind.ARCHIVE_RESTORE, ArchiveRestore.class);
  }

  /** Returns 0 for a cluster that has never been restored. */
  public static int getGeneration(ClusterMetadata metadata) {
    ArchiveRestore latest = findLatest(metadata);
    return latest == null ? 0 : latest.generation;
  }

  /** Returns an id that names its generation, because a restore may lose the timeline's record. */
  public static long createTimelineId(ClusterMetadata metadata, long randomBits) {
    return (randomBits & ~GENERATION_MASK) | (getGeneration(metadata) & GENERATION_MASK);
  }

  /** Returns the first restore after {@code timeline} began, or null if there has been none. */
  private static @Nullable ArchiveRestore findFirstAfter(
      ClusterMetadata metadata, Timeline timeline) {
    Timeline stored = metadata.getRecord(timeline.getKey(), Timeline.class);
    boolean isLost = stored == null ? !isDeleted(metadata, timeline) : !stored.equals(timeline);
    return metadata.getRecords(RecordKey.Kind.ARCHIVE_RESTORE, ArchiveRestore.class).stream()
        .filter(
            restore ->
                isLost
                    ? restore.generation > (timeline.id() & GENERATION_MASK)
                    : restore.lastTimeline >= timeline.number())
        .findFirst()
        .orElse(null);
  }

  /** Returns the restores since {@code position}, oldest first; none for an unknown position. */
  public static List<ArchiveRestore> listSince(ClusterMetadata metadata, HistoryPosition position) {
    ArchiveRestore first =
        position.equals(HistoryPosition.UNKNOWN) || findLatest(metadata) == null
            ? null
            : findFirstAfter(metadata, position.timeline());
    if (first == null) {
      return List.of();
    }
    return metadata.getRecords(RecordKey.Kind.ARCHIVE_RESTORE, ArchiveRestore.class).stream()
        .filter(restore -> restore.generation >= first.generation)
        .toList();
  }

  private static boolean isDeleted(ClusterMetadata metadata, Timeline absent) {
    return absent.number() <= HistoryPosition.getLatest(metadata).timeline().number();
  }

  /** Returns false after a restore by release 0.4.0, which tells only its members to resend. */
  public boolean storesPositions() {
    return restoreMillis != 0;
  }

  /** Returns whether the restore point has every entry before {@code positions}. */
  public boolean containsPositions(List<LogPosition> positions) {
    Map<LogId, Long> ends = getEndOffsets();
    return positions.stream().allMatch(each -> each.offset() <= ends.getOrDefault(each.log(), 0L));
  }

  /** Returns the ends by log; a log without entries is absent. */
  public Map<LogId, Long> getEndOffsets() {
    return outputEnds.stream().collect(Collectors.toMap(LogPosition::log, LogPosition::offset));
  }

  @Override
  public RecordKey getKey() {
    return RecordKey.of(RecordKey.Kind.ARCHIVE_RESTORE, generation, 0);
  }
}
