package io.sealflow.protocol.log;

/** Estimates encoded sizes, for limits on messages and windows. */
public final class EntrySizes {
  private static final int FIXED_BYTES = 32;

  private EntrySizes() {}

  public static long estimateBytes(LogEntry entry) {
    if (entry instanceof LogEntry.Events events) {
      return FIXED_BYTES
          + events.batch().length
          + (events.digests() == null ? 0 : estimateBytes(events.digests()))
          + 8L * (events.refusedSequences().length + events.skippedRanges().length);
    }
    if (entry instanceof LogEntry.Rows rows) {
      return FIXED_BYTES + (long) rows.batch().length;
    }
    if (entry instanceof LogEntry.Mark mark) {
      return FIXED_BYTES
          + Math.max(8L * mark.region().getIntervalCount(), mark.region().getEncodedBytes());
    }
    if (entry instanceof LogEntry.Digests digests) {
      return FIXED_BYTES + 16L * digests.points().size();
    }
    if (entry instanceof LogEntry.InputFrontier frontier) {
      return FIXED_BYTES + 4L * frontier.getOffsetCount();
    }
    if (entry instanceof LogEntry.Cut cut) {
      return FIXED_BYTES
          + 8L * cut.dependencies().size()
          + 4L * cut.inputs().stream().mapToInt(input -> input.offsets().length).sum();
    }
    return FIXED_BYTES;
  }

  static long estimateBytes(EntryDigests digests) {
    return digests.hashes().length
        + 8L * (digests.savedRanges().length + digests.requestStarts().length);
  }
}
