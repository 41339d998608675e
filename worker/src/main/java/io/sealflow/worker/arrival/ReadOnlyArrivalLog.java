package io.sealflow.worker.arrival;

import io.sealflow.logclient.feed.FeedReader;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.worker.shard.DiscardingLog;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.io.DataInput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/**
 * An output of mode ARRIVAL in a run that neither writes nor votes. It tells whether the run has
 * reproduced the entries below an offset.
 */
public final class ReadOnlyArrivalLog extends DiscardingLog {
  private static final int WINDOW_BYTES = 1 << 20;

  private final long endOffset;
  private final UnmatchedLogRows missingRows;

  /** The checkpoint's output files. */
  private final SpilledOutput spilled;

  /** The output from before {@link #isLoaded}, which only the restore of the state produces. */
  private final Queue<PendingOutput> restoredOutput = new ArrayDeque<>();

  private final FeedReader reader;
  private long offset;
  private long loggedStep;
  private long producedStep;

  /** Compares with the entries from {@code start} to {@code endOffset}. */
  public ReadOnlyArrivalLog(
      ShardContext context,
      LogId log,
      OutputPosition start,
      long startStep,
      long endOffset,
      UnmatchedLogRows missingRows,
      SpilledOutput spilled) {
    super(start);
    this.endOffset = endOffset;
    this.missingRows = missingRows;
    this.spilled = spilled;
    offset = start.offset();
    producedStep = startStep;
    reader =
        context
            .feeds()
            .openReader(
                log.group(),
                log.index(),
                new FeedView.Entries(),
                ShardContext.createOffsets(log.index(), offset),
                WINDOW_BYTES,
                context.listener()::onReady);
    reader.setReadAhead(false);
    reader.requestRange(ShardContext.createOffsets(log.index(), endOffset));
  }

  @Override
  public void readState(DataInput input) throws IOException {
    OutputDifference.visitState(
        input,
        state -> {
          state.addRowsTo(missingRows);
          loggedStep = state.step();
        },
        entry -> restoredOutput.add(PendingOutput.ofEntry(entry)));
  }

  @Override
  public void adoptSpillFiles(List<String> checkpointNames) {
    spilled.adoptFiles(checkpointNames);
  }

  /** Reads the log before any own output, so that a row which it lacks need not be kept. */
  @Override
  public boolean loadSpilledOutput() {
    if (offset < endOffset) {
      FeedChunk chunk = reader.pollChunk();
      if (chunk == null) {
        return false;
      }
      chunk.entries().forEach(this::addLogEntry);
    } else if (!restoredOutput.isEmpty()) {
      removeRows(restoredOutput.remove());
    } else if (!spilled.isEmpty()) {
      spilled.removeOldest().forEach(this::removeRows);
    } else {
      return false;
    }
    return true;
  }

  @Override
  public boolean hasCredit() {
    return isLoaded();
  }

  @Override
  public void appendRows(Batch rows) {
    if (isLoaded()) {
      removeRows(PendingOutput.ofRows(rows));
    } else {
      restoredOutput.add(PendingOutput.ofRows(rows));
    }
  }

  @Override
  public void appendMarker(long step) {
    producedStep = step;
  }

  @Override
  public boolean isRecomputing() {
    return !isLoaded() || missingRows.getSize() > 0 || producedStep < loggedStep;
  }

  @Override
  public void stop() {
    reader.close();
  }

  private boolean isLoaded() {
    return offset >= endOffset && restoredOutput.isEmpty() && spilled.isEmpty();
  }

  private void addLogEntry(LogEntry entry) {
    offset++;
    if (entry instanceof LogEntry.StepComplete marker) {
      loggedStep = Math.max(loggedStep, marker.step());
    } else if (entry instanceof LogEntry.Rows) {
      Arrays.stream(PendingOutput.ofEntry(entry).hashes())
          .forEach(hash -> missingRows.addRows(hash, 1));
    }
  }

  private void removeRows(PendingOutput output) {
    Arrays.stream(output.hashes(), output.from(), output.to()).forEach(missingRows::removeRow);
  }
}
