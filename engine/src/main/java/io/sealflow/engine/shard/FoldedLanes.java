package io.sealflow.engine.shard;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.buffer.LaneBuffer;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.engine.progress.Wait;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.state.Lanes;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.seal.SealMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Collects the rows of tasks that fold them in any order, and applies them a lane at a time. The
 * tasks emit nothing before a partition closes, so the delay cannot be observed.
 */
final class FoldedLanes implements AutoCloseable {
  /** More rows would gain little, and would lengthen the step that applies the rest. */
  private static final int MAX_LANE_ROW_COUNT = 1 << 14;

  /** Lanes with fewer rows are joined, because every batch has a fixed cost. */
  private static final int MIN_LANE_ROW_COUNT = 256;

  private final SharedColumns columns;
  private final List<TaskRunner> runners;
  private final List<InputPort> ports;
  private final LaneBuffer lanes;

  /** The closing conditions of the members that fold into windows. */
  private final List<Wait> waits;

  private final MemoryBudget.Account budget;
  private final Rebatcher smallLanes = new Rebatcher(this::deliverRows);

  FoldedLanes(List<Member> members, Layout shuffleLayout, MemoryBudget.Account budget) {
    this.budget = budget;
    columns = new SharedColumns(members, shuffleLayout);
    runners = members.stream().map(Member::runner).toList();
    ports = IntStream.range(0, members.size()).mapToObj(columns::createPort).toList();
    lanes = LaneKey.createBuffer(members, columns.getLayout(), budget);
    waits =
        members.stream()
            .filter(member -> member.runner().findPostponedFold(member.input()) != null)
            .map(
                member ->
                    Wait.of(
                        member.input().waitTerms(),
                        columns.getLayout().fields(),
                        List.of(member.getSchema())))
            .toList();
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
      applyFullLanes(2 * batch.rowCount());
    }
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
  Work applyRows(Map<String, SealMap> sources) {
    if (budget.allowsIdleRows() && runners.stream().noneMatch(TaskRunner::isCloseDue)) {
      return Work.DONE;
    }
    if (!budget.allowsIdleRows() || waits.size() < runners.size()) {
      return Work.forEachLane(lanes, this::applyLane, this::finishLanes);
    }
    List<ClosedRegion> regions = waits.stream().map(wait -> wait.resolve(sources)).toList();
    return Work.forEachLane(lanes, lane -> applyClosedRows(lane, regions), this::finishLanes);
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
