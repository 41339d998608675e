package io.sealflow.protocol.log;

import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.seal.SealMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of a log. The order of the permitted types is part of the wire and disk formats. */
public sealed interface LogEntry
    permits LogEntry.EventsWithoutDigests,
        LogEntry.Mark,
        LogEntry.Rows,
        LogEntry.StepComplete,
        LogEntry.CutWithoutDependencies,
        LogEntry.Digests,
        LogEntry.Events,
        LogEntry.Acknowledged,
        LogEntry.Cut,
        LogEntry.InputFrontier {
  /**
   * A producer's events with sequence numbers up to {@code lastSequence}.
   *
   * @param refusedSequences the sequence numbers that were refused and are not in {@code batch}
   * @param skippedRanges the sequence numbers after the previous entry's that no event has used, as
   *     ascending inclusive (first, last) pairs
   * @param batch the encoded batch
   * @param digests null in an entry that was stored as {@link EventsWithoutDigests}
   */
  record Events(
      long firstSequence,
      long lastSequence,
      long[] refusedSequences,
      long[] skippedRanges,
      byte[] batch,
      @Nullable EntryDigests digests)
      implements LogEntry {
    public Events(
        long firstSequence,
        long lastSequence,
        long[] refusedSequences,
        long[] skippedRanges,
        byte[] batch) {
      this(firstSequence, lastSequence, refusedSequences, skippedRanges, batch, null);
    }
  }

  /** The layout of {@link Events} up to journal version 3. The journal converts it as it reads. */
  record EventsWithoutDigests(
      long firstSequence,
      long lastSequence,
      long[] refusedSequences,
      long[] skippedRanges,
      byte[] batch)
      implements LogEntry {
    public Events toEvents() {
      return new Events(firstSequence, lastSequence, refusedSequences, skippedRanges, batch);
    }
  }

  /** A producer's promise that no later event of its log lies in {@code region}. */
  record Mark(SealMap region) implements LogEntry {}

  /** An encoded batch of a stage's output. */
  record Rows(byte[] batch) implements LogEntry {}

  /**
   * Input of a shard in mode ARRIVAL that suffices to produce the entries from here to the next
   * frontier. Only stages with a custom component append it.
   *
   * @param feedOffsets for each feed of the stage, the next offset in each log
   */
  record InputFrontier(List<long[]> feedOffsets, long step) implements LogEntry {
    public int getOffsetCount() {
      return feedOffsets.stream().mapToInt(offsets -> offsets.length).sum();
    }
  }

  /** All output of the seal steps up to {@code step} precedes this entry. */
  record StepComplete(long step) implements LogEntry {}

  /**
   * Orders the input entries up to {@code inputs} by (input, log, offset), followed by the seal
   * steps up to {@code step}. Every input is listed, so the last cut is all that a sequencer needs.
   *
   * @param dependencies those of the input entries that the previous cut does not include
   */
  record Cut(List<GroupPosition> inputs, long step, List<LogDependency> dependencies)
      implements LogEntry {}

  /** The layout of {@link Cut} up to journal version 3. The journal converts it as it reads. */
  record CutWithoutDependencies(List<GroupPosition> inputs, long step) implements LogEntry {
    public Cut toCut() {
      return new Cut(inputs, step, List.of());
    }
  }

  /** The digests of earlier {@link EventsWithoutDigests}, after those of the previous one. */
  record Digests(EventDigests points) implements LogEntry {}

  /**
   * The producer's caller has the outcomes up to {@code sequence}. The entry's commit also proves
   * that the session is not fenced, for a request that appends nothing else.
   */
  record Acknowledged(long sequence) implements LogEntry {}
}
