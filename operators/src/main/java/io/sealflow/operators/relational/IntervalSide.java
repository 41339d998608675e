package io.sealflow.operators.relational;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.JoinInterval;
import io.sealflow.operators.InputTimes;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.TableSweep;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The stored rows of one input of an interval join. They are listed by key and by a bucket of time,
 * so a probe reads one or two slots with few rows outside its interval, however many rows wait for
 * a seal.
 */
final class IntervalSide {
  /**
   * A sweep inspects this many stored rows for each new one, which bounds the expired rows to a
   * third.
   */
  private static final int SWEPT_ROWS_PER_ROW = 2;

  /** If rows stop, a round of the sweep takes at most the interval, or this much event time. */
  private static final long MIN_ROUND_MILLIS = 10_000;

  /**
   * Only one probe in this many crosses into a second bucket. The longest interval still fits an
   * int64 that many times. Matches are emitted by bucket, so committed output depends on this
   * value.
   */
  private static final int INTERVALS_PER_BUCKET = 5;

  /**
   * From this length on, each bucket is a window of the table, which can spill. A window has a
   * fixed cost.
   */
  private static final long MIN_WINDOW_MILLIS = 5000;

  /** The slots of each probed key are those from its value of {@code starts} to before the next. */
  record Candidates(Slots slots, Rows keys, int[] starts) {}

  private final long intervalMillis;
  private final long bucketMillis;

  /** The input's columns that the output needs, and its time if that is none of them. */
  private final int[] storedColumns;

  private final int timeIndex;
  private final FieldType timeType;
  private final JoinSide rows;
  private final PartitionTable table;
  private final TableSweep sweep;

  /** Too low after a restore, which only makes the sweep faster. */
  private long rowCount;

  private long unsweptRowCount;

  IntervalSide(OperatorContext context, int input, JoinInterval interval, int[] outputColumns) {
    intervalMillis = interval.toMillis() - interval.fromMillis();
    bucketMillis = INTERVALS_PER_BUCKET * intervalMillis + 1;
    int timeColumn = context.getInputSchema(input).requireIndex(interval.getTimeField(input));
    storedColumns =
        IntStream.concat(Arrays.stream(outputColumns), IntStream.of(timeColumn))
            .distinct()
            .toArray();
    timeIndex = Arrays.stream(storedColumns).boxed().toList().indexOf(timeColumn);
    timeType = context.getInputSchema(input).getField(timeColumn).type();
    String name = context.getSignature().inputs().get(input).name();
    List<Field> fields = JoinOutput.getFields(context, input, storedColumns);
    // The time is stored even if it is in the key, so that it is read in one way.
    Schema key =
        new Schema(
            context.getGate().fields().stream()
                .map(
                    field ->
                        field.name().equals(interval.getTimeField(input))
                            ? field.withName("$time")
                            : field)
                .toList());
    StateLayout layout = new StateLayout();
    List<Field> bucket = List.of(Field.of("$bucket", FieldType.INT64));
    rows =
        new JoinSide(
            layout,
            name,
            fields,
            key,
            layout.addRowList(name + " rows", fields),
            () -> new RowPages(context, layout, name, fields, bucket));
    layout.setMerger(rows::mergeRows);
    table =
        context.createTable(
            name + " rows", layout, null, bucket, bucketMillis >= MIN_WINDOW_MILLIS);
    sweep = new TableSweep(table);
  }

  FieldType getTimeType() {
    return timeType;
  }

  JoinSide getRows() {
    return rows;
  }

  /** Stores {@code added}, which have no null in their {@code keys} or their time. */
  void addRows(Rows added, Rows keys) {
    Batch stored = added.project(storedColumns).toBatch();
    Column times = stored.getColumn(timeIndex);
    long[] buckets = keys.getArena().allocateLongs(stored.rowCount());
    for (int row = 0; row < stored.rowCount(); row++) {
      buckets[row] = Math.floorDiv(times.getMillis(row), bucketMillis);
    }
    Batch bucketKeys = appendBuckets(keys, buckets);
    rows.appendRows(table.findOrInsert(bucketKeys), Rows.of(bucketKeys), stored);
    rowCount += stored.rowCount();
    unsweptRowCount += stored.rowCount();
  }

  /**
   * Returns one or two slots for each key. They have the stored rows from its value of {@code
   * times} plus {@code offsetMillis} to one interval later, among others.
   */
  Candidates findCandidates(Rows keys, Column times, long offsetMillis) {
    int keyCount = keys.getRowCount();
    int[] starts = keys.getArena().allocateInts(keyCount + 1);
    int[] keyRows = keys.getArena().allocateInts(2 * keyCount);
    long[] buckets = keys.getArena().allocateLongs(2 * keyCount);
    int count = 0;
    for (int row = 0; row < keyCount; row++) {
      long firstTime = addSaturated(times.getMillis(row), offsetMillis);
      long bucket = Math.floorDiv(firstTime, bucketMillis);
      starts[row] = count;
      keyRows[count] = row;
      buckets[count++] = bucket;
      if (firstTime - bucket * bucketMillis >= bucketMillis - intervalMillis) {
        keyRows[count] = row;
        buckets[count++] = bucket + 1;
      }
    }
    starts[keyCount] = count;
    Batch bucketKeys = appendBuckets(keys.select(keyRows, count), buckets);
    return new Candidates(table.find(bucketKeys), Rows.of(bucketKeys), starts);
  }

  /** Returns the time of the row in each slot that has one. */
  long[] readInlineTimes(Slots slots) {
    return rows.readInlineColumn(slots, timeIndex).values();
  }

  long getTime(RowList list, int index) {
    return list.getLong(index, timeIndex);
  }

  /**
   * Returns the work of freeing a share of the rows that no later row can match, now that the other
   * input has advanced from {@code previous} to {@code times}.
   *
   * @param offsetMillis the least time from a row of the other input to its match
   */
  BooleanSupplier freeRows(InputTimes previous, InputTimes times, long offsetMillis) {
    long maxAdvancedMillis = times.findMaxAdvancedMillis(previous);
    if (maxAdvancedMillis == Long.MIN_VALUE) {
      return () -> true;
    }
    long minMillis = times.getMinMillis();
    boolean isUniform = minMillis == times.getMaxMillis();
    double elapsedMillis = (double) minMillis - (double) previous.getMinMillis();
    double share =
        Math.max(
            (double) SWEPT_ROWS_PER_ROW
                * (double) unsweptRowCount
                / (double) Math.max(1, Math.max(rowCount, table.getPartitionCount())),
            elapsedMillis / (double) Math.max(intervalMillis, MIN_ROUND_MILLIS));
    unsweptRowCount = 0;
    long lastBucket = Math.floorDiv(addSaturated(maxAdvancedMillis, offsetMillis), bucketMillis);
    return sweep.advance(
        share,
        window ->
            bucketMillis < MIN_WINDOW_MILLIS
                || window.columns().getLast().values()[0] <= lastBucket,
        (slots, keys) -> {
          long[] keyTimes = isUniform ? null : times.getTimes(keys.get());
          removeRowsBelow(
              slots,
              keys,
              row -> addSaturated(keyTimes == null ? minMillis : keyTimes[row], offsetMillis));
        });
  }

  /** An expired row in a slot stays as long as the slot does. */
  private void removeRowsBelow(
      Slots slots, Supplier<Batch> keySupplier, IntToLongFunction minTimes) {
    RowPages pages = rows.getPages();
    Rows keys = null;
    long[] inlineTimes = readInlineTimes(slots);
    for (int row = 0; row < slots.getCount(); row++) {
      long minTime = Timestamps.fromMillisSaturated(timeType, minTimes.applyAsLong(row));
      if (pages.hasPages(slots, row)) {
        keys = keys == null ? Rows.of(keySupplier.get()) : keys;
        pages.removePages(slots, keys, row, page -> countIfExpired(page, minTime));
      }
      RowList list = rows.findList(slots, row);
      if (list != null) {
        rowCount -= list.size();
        rows.removeRowsBelow(slots, row, list, timeIndex, minTime);
        rowCount += list.size();
      }
      if (inlineTimes[row] < minTime
          && (list == null || list.size() == 0)
          && !pages.hasPages(slots, row)) {
        slots.removePartition(row);
        rowCount--;
      }
    }
    rowCount = Math.max(0, rowCount);
  }

  /**
   * Returns whether all rows of {@code page} precede {@code minTime}, and if so counts them as
   * removed.
   */
  private boolean countIfExpired(RowList page, long minTime) {
    boolean isExpired =
        IntStream.range(0, page.size()).allMatch(index -> page.getLong(index, timeIndex) < minTime);
    rowCount -= isExpired ? page.size() : 0;
    return isExpired;
  }

  void clear() {
    rows.getPages().clear();
    table.clear();
  }

  /** Adds two times, and returns the nearest int64 on overflow. */
  static long addSaturated(long time, long millis) {
    long sum = time + millis;
    return ((time ^ sum) & (millis ^ sum)) < 0
        ? (millis < 0 ? Long.MIN_VALUE : Long.MAX_VALUE)
        : sum;
  }

  private static Batch appendBuckets(Rows keys, long[] buckets) {
    return keys.appendColumn(() -> Column.of(FieldType.INT64, buckets)).toBatch();
  }
}
