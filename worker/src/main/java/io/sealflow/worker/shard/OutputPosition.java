package io.sealflow.worker.shard;

import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.wire.SinceRevision;
import org.jspecify.annotations.Nullable;

/**
 * A position in an output log.
 *
 * @param hash for a computed log, the running hash of the entries below {@code offset}; otherwise 0
 * @param recordEnd that of the entries below {@code offset}, or null if it is unknown
 * @param frontier for a written log, input that suffices to produce those entries, or null if they
 *     do not state it
 */
public record OutputPosition(
    long offset,
    long hash,
    @SinceRevision(3) @Nullable RecordEnd recordEnd,
    @SinceRevision(4) @Nullable InputPoint frontier) {
  public static final OutputPosition START = new OutputPosition(0, 0);

  public OutputPosition(long offset, long hash) {
    this(offset, hash, null);
  }

  public OutputPosition(long offset, long hash, @Nullable RecordEnd recordEnd) {
    this(offset, hash, recordEnd, null);
  }

  /**
   * Returns the position of a written log after {@code entry}, which is the one at this position.
   */
  public OutputPosition addEntry(LogEntry entry) {
    InputPoint merged = frontier;
    if (entry instanceof LogEntry.InputFrontier logged) {
      InputPoint point = new InputPoint(logged.feedOffsets(), 0, logged.step());
      merged = frontier == null ? point : frontier.merge(point);
    }
    return new OutputPosition(
        offset + 1, 0, getRecordEndOrDefault().addEntry(offset, entry), merged);
  }

  public RecordEnd getRecordEndOrDefault() {
    return recordEnd == null ? RecordEnd.ofUnknownPrefix(offset) : recordEnd;
  }
}
