package io.sealflow.protocol.archive;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The manifest of a consistent state of a cluster. It is written after all objects that it names.
 *
 * @param timeMillis everything that was acknowledged or committed before this wall clock time is
 *     included
 * @param clockMillis the time by which archived events age. Each leader continues it with its
 *     monotonic clock, so that no wall clock can expire an event early
 * @param position that of the metadata
 * @param metadata the records other than the chunks of bundles, the retained steps and the closures
 * @param bundles the chunks of bundles, which rarely change
 * @param logEnds the committed end of each log that has entries
 * @param deliveredEnds for computed logs that may have delivered later entries, a bound of those. A
 *     restored cluster computes them again
 * @param producerStates a state of each producer's open log, at or before its end
 * @param entries the entries of all logs, from their truncation offsets to their ends. Some objects
 *     also hold earlier ones, and an entry may be in several
 * @param checkpoints one for each active shard, unless it can start from the beginning of its input
 * @param sources by source index
 * @param unboundedLogs the computed logs that may have delivered entries beyond both their ends,
 *     because fewer than two replicas that remember their votes have answered
 */
public record RestorePoint(
    UploadId id,
    long timeMillis,
    long clockMillis,
    HistoryPosition position,
    Blob metadata,
    Blob bundles,
    List<LogPosition> logEnds,
    Map<LogId, Long> deliveredEnds,
    Map<LogId, LogMessages.Checkpoint> producerStates,
    List<EntryObject> entries,
    List<ArchivedCheckpoint> checkpoints,
    List<SourceHistory> sources,
    @SinceRevision(value = 5, isOptional = true) List<LogId> unboundedLogs) {

  public String getKey() {
    return ArchiveKeys.RESTORE_POINTS + id;
  }

  /** Returns the keys of the objects that a restore reads. */
  public Stream<String> streamRestoredKeys() {
    return Stream.of(
            metadata.streamKeys(),
            bundles.streamKeys(),
            entries.stream().map(EntryObject::key),
            checkpoints.stream().flatMap(ArchivedCheckpoint::streamKeys))
        .flatMap(Function.identity());
  }

  /** Returns the size of the objects that a restore reads. */
  public long getSizeBytes() {
    return metadata.sizeBytes()
        + bundles.sizeBytes()
        + entries.stream().mapToLong(EntryObject::sizeBytes).sum()
        + checkpoints.stream()
            .flatMap(checkpoint -> checkpoint.files().stream())
            .mapToLong(file -> file.contents().sizeBytes())
            .sum();
  }
}
