package io.sealflow.worker.input;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.StageEngine;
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

  /** The feeds that read one group; they advance together. */
  private record Origin(InputTracker tracker, List<OrderBuffer> buffers) {}

  private final StageEngine engine;
  private final StepRunner steps;
  private final Map<LogGroup, Origin> origins = new LinkedHashMap<>();
  private final List<Origin> originsByFeed = new ArrayList<>();
  private final ChunkQueue cutChunks;
  private final Queue<LogEntry> cuts = new ArrayDeque<>();
  private long cutOffset;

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
      long bufferBytes) {
    this.engine = engine;
    this.steps = steps;
    cutOffset = start.cutOffset();
    for (GroupPosition position : start.feeds()) {
      int feed = context.getStage().feeds().get(originsByFeed.size());
      Origin origin =
          origins.computeIfAbsent(
              position.group(), _ -> new Origin(new InputTracker(position), new ArrayList<>()));
      origin.buffers.add(new OrderBuffer(context, feed, position, bufferBytes));
      origin.buffers.sort(Comparator.comparingInt(OrderBuffer::getFeed));
      originsByFeed.add(origin);
    }
    cutChunks =
        new ChunkQueue(
            context, context.getCutGroup(), 0, new FeedView.Entries(), new long[] {cutOffset});
  }

  @Override
  public boolean processInput(@Nullable Frontier limit) {
    if (cuts.isEmpty() && !cutChunks.isEmpty()) {
      cuts.addAll(cutChunks.removeChunk().entries());
    }
    if (!(cuts.peek() instanceof LogEntry.Cut cut)) {
      return false;
    }
    if (inputIndex < cut.inputs().size()) {
      return processRows(cut.inputs().get(inputIndex));
    }
    if (!isFlushed) {
      engine.flush();
      isStarted = true;
      isFlushed = true;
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
    return !cuts.isEmpty() || !cutChunks.isEmpty();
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
    return origins.values().stream()
        .flatMap(origin -> origin.buffers.stream())
        .mapToLong(OrderBuffer::getReceivedBytes)
        .sum();
  }

  @Override
  public void close() {
    cutChunks.close();
    origins.values().forEach(origin -> origin.buffers.forEach(OrderBuffer::close));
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
      } else if (requestEntry(origin, offset)) {
        rowCount += processEntry(origin, offset);
      } else {
        return false;
      }
    }
    logIndex = 0;
    inputIndex++;
    return true;
  }

  private boolean requestEntry(Origin origin, long offset) {
    boolean hasArrived = true;
    for (OrderBuffer buffer : origin.buffers) {
      hasArrived &= buffer.requestEntry(logIndex, offset);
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
