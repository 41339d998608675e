package io.sealflow.worker.input;

import io.sealflow.logclient.feed.FeedReader;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Drives a shard in mode ORDER. For each committed cut, the engine gets the rows in the order of
 * (origin, log, offset, feed), a flush, and the cut's steps.
 */
public final class CutDriver implements InputDriver {
  private static final int MAX_ROWS_PER_CALL = 1 << 15;

  /** The cuts that are requested ahead. With up to 100 cuts a second, more than a round trip. */
  private static final int MIN_REQUESTED_CUTS = 64;

  /**
   * After an overload, the cuts of several seconds advance only the logs of one server. The other
   * servers idle unless the requested cuts reach beyond those (journal/ingest-scale-out.md).
   */
  private static final int MAX_REQUESTED_CUTS = 1024;

  /** Bounds the memory of the cuts beyond the minimum, each of which has an offset for each log. */
  private static final int MAX_REQUESTED_OFFSETS = 1 << 15;

  private static final int CUT_WINDOW_BYTES = 1 << 20;

  /** The feeds that read one group; they advance together. */
  private record Origin(InputTracker tracker, List<OrderBuffer> buffers) {}

  private final StageEngine engine;
  private final StepRunner steps;
  private final Map<LogGroup, Origin> origins = new LinkedHashMap<>();
  private final List<Origin> originsByFeed = new ArrayList<>();
  private final List<OrderBuffer> buffers = new ArrayList<>();
  private final FeedReader cutReader;
  private final CutDependencies dependencies;

  /** The next cuts, whose ranges have been requested. */
  private final Queue<LogEntry> cuts = new ArrayDeque<>();

  private final Queue<LogEntry> laterCuts = new ArrayDeque<>();
  private long cutOffset;
  private int requestedCutLimit = MIN_REQUESTED_CUTS;

  // The progress within the cut at cutOffset.
  private int inputIndex;
  private int logIndex;
  private boolean isStarted;
  private boolean isFlushed;

  public CutDriver(
      ShardContext context,
      StageEngine engine,
      StepRunner steps,
      Frontier start,
      int windowBytes,
      long bufferBytes) {
    this.engine = engine;
    this.steps = steps;
    dependencies = new CutDependencies(context.metadata(), context.feeds());
    cutOffset = start.cutOffset();
    for (GroupPosition position : start.feeds()) {
      int feed = context.getStage().feeds().get(originsByFeed.size());
      Origin origin =
          origins.computeIfAbsent(
              position.group(), _ -> new Origin(new InputTracker(position), new ArrayList<>()));
      buffers.add(
          new OrderBuffer(
              feed,
              FeedInput.openRows(context, feed, position, windowBytes),
              context.inputBuffer(),
              bufferBytes));
      origin.buffers.add(buffers.getLast());
      origin.buffers.sort(Comparator.comparingInt(OrderBuffer::getFeed));
      originsByFeed.add(origin);
    }
    cutReader =
        context
            .feeds()
            .openReader(
                context.getCutGroup(),
                0,
                new FeedView.Entries(),
                new long[] {cutOffset},
                CUT_WINDOW_BYTES,
                context.listener()::onReady);
    // Until a cut shows the order of a backlog, the servers would send it in another one.
    buffers.forEach(buffer -> buffer.getInput().setReadAhead(false));
  }

  @Override
  public boolean processInput(@Nullable Frontier limit) {
    requestCuts();
    if (!(cuts.peek() instanceof LogEntry.Cut cut) || !dependencies.verifyCut(cut)) {
      return false;
    }
    if (!steps.countSlice(engine.applyQueuedRows())) {
      return true;
    }
    if (inputIndex < cut.inputs().size()) {
      return processRows(cut.inputs().get(inputIndex));
    }
    if (!isFlushed) {
      isFlushed = steps.countSlice(engine.continueFlush());
      isStarted = true;
      if (!isFlushed) {
        return true;
      }
    }
    if (steps.getAppliedStep() < cut.step()) {
      return steps.beginNextStep();
    }
    cuts.remove();
    cutOffset++;
    inputIndex = 0;
    isStarted = false;
    isFlushed = false;
    return true;
  }

  @Override
  public boolean isAtBoundary() {
    return !isStarted;
  }

  @Override
  public boolean hasPendingInput() {
    return !cuts.isEmpty() || !laterCuts.isEmpty() || cutReader.hasChunk();
  }

  @Override
  public Frontier getFrontier() {
    return new Frontier(
        originsByFeed.stream().map(origin -> origin.tracker.getPosition()).toList(),
        cutOffset,
        steps.getAppliedStep());
  }

  @Override
  public long getReceivedBytes() {
    return buffers.stream().mapToLong(buffer -> buffer.getInput().getReceivedBytes()).sum();
  }

  @Override
  public void close() {
    cutReader.close();
    buffers.forEach(OrderBuffer::close);
  }

  /** Requests the ranges of the next cuts, and reads beyond them only if no later cut is known. */
  private void requestCuts() {
    while (cuts.size() < requestedCutLimit && fetchCut()) {
      LogEntry entry = laterCuts.remove();
      cuts.add(entry);
      if (entry instanceof LogEntry.Cut cut) {
        cut.inputs().forEach(this::requestRange);
        int logCount = cut.inputs().stream().mapToInt(input -> input.offsets().length).sum();
        requestedCutLimit =
            Math.clamp(
                MAX_REQUESTED_OFFSETS / Math.max(1, logCount),
                MIN_REQUESTED_CUTS,
                MAX_REQUESTED_CUTS);
      }
    }
    if (!cuts.isEmpty()) {
      boolean isLastCutRequested = cuts.size() < MIN_REQUESTED_CUTS;
      buffers.forEach(
          buffer -> buffer.getInput().setReadAhead(isLastCutRequested && buffer.hasSpace()));
    }
  }

  private boolean fetchCut() {
    FeedChunk chunk = laterCuts.isEmpty() ? cutReader.pollChunk() : null;
    if (chunk != null) {
      laterCuts.addAll(chunk.entries());
    }
    return !laterCuts.isEmpty();
  }

  private void requestRange(GroupPosition end) {
    for (OrderBuffer buffer : Objects.requireNonNull(origins.get(end.group())).buffers) {
      buffer.getInput().requestRange(end.offsets());
    }
  }

  /** Returns false if it has to wait for an entry. */
  private boolean processRows(GroupPosition end) {
    Origin origin = Objects.requireNonNull(origins.get(end.group()));
    int rowCount = 0;
    while (logIndex < end.offsets().length) {
      long offset = origin.tracker.getOffset(logIndex);
      if (offset >= end.getOffset(logIndex)) {
        logIndex++;
      } else if (rowCount >= MAX_ROWS_PER_CALL) {
        return true;
      } else if (fetchEntry(origin, offset)) {
        rowCount += processEntry(origin, offset);
      } else {
        return false;
      }
    }
    logIndex = 0;
    inputIndex++;
    return true;
  }

  private boolean fetchEntry(Origin origin, long offset) {
    boolean hasArrived = true;
    for (OrderBuffer buffer : origin.buffers) {
      hasArrived &= buffer.fetchEntry(logIndex, offset);
    }
    return hasArrived;
  }

  private int processEntry(Origin origin, long offset) {
    isStarted = true;
    int rowCount = 0;
    for (OrderBuffer buffer : origin.buffers) {
      Batch rows = buffer.removeRows(logIndex, offset);
      if (rows != null) {
        engine.acceptRows(buffer.getFeed(), rows);
        rowCount += rows.rowCount();
      }
    }
    origin.tracker.setOffset(logIndex, offset + 1);
    return rowCount;
  }
}
