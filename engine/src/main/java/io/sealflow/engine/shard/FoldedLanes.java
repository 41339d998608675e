package io.sealflow.engine.shard;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.buffer.LaneBuffer;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.state.Lanes;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.seal.SealMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Collects the rows of tasks that fold them in any order, and applies them a lane at a time. The
 * tasks emit nothing before a partition closes, so only other logic can observe the delay; see
 * {@link ShardSettlement}.
 */
final class FoldedLanes implements AutoCloseable {
  /** With more, the columns of a lane would not fit the second-level cache. */
  private static final int MAX_LANE_ROW_COUNT = 1 << 14;

  /** Lanes with fewer rows are joined, because every batch has a fixed cost. */
  private static final int MIN_LANE_ROW_COUNT = 256;

  /** Before a close, this many waiting rows are applied for each one that arrives. */
  private static final int DRAIN_FACTOR = 8;

  private final SharedColumns columns;
  private final List<TaskRunner> runners;
  private final List<InputPort> ports;
  private final LaneBuffer lanes;

  /** The closing conditions of the members that fold into windows. */
  private final List<ClosingCondition> conditions;

  private final MemoryBudget.Account budget;

  /**
   * Follows each batch, because the state of all lanes can be many times the size of their rows.
   */
  private final Runnable evictState;

  /** The members' window fields, and the greatest value that each has had at the end of a batch. */
  private final int[] windowColumns;

  private final long[] newestWindows;
  private int nextDrainedLane = Lanes.COUNT;

  private final Rebatcher smallLanes = new Rebatcher(this::deliverRows);

  FoldedLanes(
      List<Member> members,
      Layout shuffleLayout,
      MemoryBudget.Account budget,
      Runnable evictState) {
    this.evictState = evictState;
    this.budget = budget;
    columns = new SharedColumns(members, shuffleLayout);
    runners = members.stream().map(Member::runner).toList();
    ports = IntStream.range(0, members.size()).mapToObj(columns::createPort).toList();
    lanes = LaneKey.createBuffer(members, columns.getLayout(), budget);
    conditions =
        members.stream()
            .filter(member -> member.runner().foldsIntoWindows(member.input()))
            .map(
                member ->
                    ClosingCondition.of(
                        member.input().waitTerms(),
                        columns.getLayout().fields(),
                        List.of(member.getSchema())))
            .toList();
    windowColumns =
        members.stream()
            .flatMap(member -> member.runner().findWindowField(member.input()).stream())
            .distinct()
            .mapToInt(columns.getLayout()::requireColumn)
            .toArray();
    newestWindows = new long[windowColumns.length];
    Arrays.fill(newestWindows, Long.MIN_VALUE);
  }

  /** Accepts a batch in the layout of the shuffle. */
  void acceptRows(Batch shuffled) {
    Batch batch = columns.selectRows(shuffled);
    if (!budget.allowsMoreRows()) {
      applyAllLanes();
      deliverRows(batch);
      return;
    }
    lanes.addRows(batch);
    if (lanes.hasLongStrings()) {
      applyAllLanes();
    } else {
      findNewWindow(batch);
      applyLanes(batch.rowCount());
    }
  }

  /**
   * The first row of a window announces the close of the one before. The lanes are then emptied, so
   * that the step which closes it has few rows to apply.
   */
  private void findNewWindow(Batch batch) {
    for (int index = 0; batch.rowCount() > 0 && index < windowColumns.length; index++) {
      long window = batch.getColumn(windowColumns[index]).values()[batch.rowCount() - 1];
      if (window > newestWindows[index]) {
        newestWindows[index] = window;
        nextDrainedLane = 0;
      }
    }
  }

  /** Applies a multiple of {@code addedRowCount} rows at most. */
  private void applyLanes(int addedRowCount) {
    for (int rowCount = 0;
        nextDrainedLane < Lanes.COUNT && rowCount < DRAIN_FACTOR * addedRowCount;
        nextDrainedLane++) {
      if (lanes.getRowCount(nextDrainedLane) >= MIN_LANE_ROW_COUNT) {
        rowCount += lanes.getRowCount(nextDrainedLane);
        applyLane(nextDrainedLane);
      }
    }
    applyFullLanes(2 * addedRowCount);
  }

  /** Uniform keys fill all lanes at once, so one call stops after {@code maxRowCount} rows. */
  private void applyFullLanes(int maxRowCount) {
    for (int rowCount = 0; rowCount < maxRowCount; ) {
      int fullest = 0;
      for (int lane = 1; lane < Lanes.COUNT; lane++) {
        fullest = lanes.getRowCount(lane) > lanes.getRowCount(fullest) ? lane : fullest;
      }
      if (lanes.getRowCount(fullest) <= MAX_LANE_ROW_COUNT) {
        return;
      }
      rowCount += lanes.getRowCount(fullest);
      applyLane(fullest);
    }
  }

  private void applyAllLanes() {
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      if (lanes.getRowCount(lane) > 0) {
        applyLane(lane);
      }
    }
    finishLanes();
  }

  /**
   * Returns the work that precedes a close. The rows of later windows stay, because creating their
   * partitions would delay its output.
   */
  SlicedTask applyRows(Map<String, SealMap> sources) {
    if (budget.allowsIdleRows() && runners.stream().noneMatch(TaskRunner::isCloseDue)) {
      return SlicedTask.DONE;
    }
    if (!budget.allowsIdleRows() || conditions.size() < runners.size()) {
      return applyAllRows();
    }
    List<ClosedRegion> regions =
        conditions.stream().map(condition -> condition.resolve(sources)).toList();
    if (regions.stream().anyMatch(ClosedRegion::hasKeyRanges)) {
      // Each of many steps would inspect the rows that stay.
      return applyAllRows();
    }
    return SlicedTask.forEachLane(lanes, lane -> applyClosedRows(lane, regions), this::finishLanes);
  }

  SlicedTask applyAllRows() {
    return SlicedTask.forEachLane(lanes, this::applyLane, this::finishLanes);
  }

  /** Returns whether the average lane has enough rows for a batch of its own. */
  boolean hasManyRows() {
    return lanes.getRowCount() >= Lanes.COUNT * MIN_LANE_ROW_COUNT;
  }

  boolean hasRunner(Predicate<TaskRunner> predicate) {
    return runners.stream().anyMatch(predicate);
  }

  private void applyClosedRows(int lane, List<ClosedRegion> regions) {
    Batch rows = lanes.getLane(lane);
    long[] closed = Bitmaps.createEmpty(rows.rowCount());
    for (ClosedRegion region : regions) {
      closed = Bitmaps.unite(closed, region.findClosedRows(rows));
    }
    applyBatch(Batches.select(rows, Bitmaps.toIndexes(closed, rows.rowCount())));
    lanes.removeRows(lane, closed);
  }

  private void applyLane(int lane) {
    applyBatch(lanes.getLane(lane));
    lanes.clearLane(lane);
  }

  private void applyBatch(Batch rows) {
    if (rows.rowCount() < MIN_LANE_ROW_COUNT) {
      smallLanes.add(rows);
    } else {
      deliverRows(rows);
    }
  }

  private void finishLanes() {
    smallLanes.flush();
    lanes.trimMemory();
  }

  private void deliverRows(Batch rows) {
    ports.forEach(port -> port.deliver(rows));
    evictState.run();
  }

  SnapshotFormat.Contents getContents() {
    return SnapshotFormat.Contents.ofBatches(
        columns.describe(false, Section.Spill.NONE), lanes.getBatches());
  }

  @Override
  public void close() {
    lanes.close();
  }
}
