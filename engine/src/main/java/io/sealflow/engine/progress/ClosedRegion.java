package io.sealflow.engine.progress;

import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.env.SourceWaits;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/** The rows that meet a {@link ClosingCondition}: those that are closed in every part. */
public record ClosedRegion(List<Part> parts) {
  /** The time column of a bound of an untimed term. */
  static final int NO_COLUMN = -1;

  /**
   * The progress of one term. A row is closed if it has a null key or is below any bound.
   *
   * @param hasOptionalKeys whether one of {@code keyColumns} may be null
   */
  public record Part(List<Integer> keyColumns, boolean hasOptionalKeys, List<Bound> bounds) {}

  /** For each key, the least millisecond of {@code timeColumn} that is still open. */
  public record Bound(int timeColumn, SealMap times) {}

  /** Returns the region of all rows or of none. Both have the same condition. */
  public static ClosedRegion ofAllRows(boolean isClosed) {
    Bound bound = new Bound(NO_COLUMN, SealMap.ofAllKeys(isClosed ? SealMap.CLOSED : SealMap.OPEN));
    return new ClosedRegion(List.of(new Part(List.of(), false, List.of(bound))));
  }

  /** Returns the time before which {@code timeColumn}, a bound of every part, is closed. */
  public long getClosedTime(int timeColumn) {
    return parts.stream()
        .flatMap(part -> part.bounds().stream())
        .filter(bound -> bound.timeColumn() == timeColumn)
        .mapToLong(bound -> bound.times().getMinTime())
        .min()
        .orElseThrow();
  }

  /** Returns whether a row can be closed by a null key, whatever its time. */
  public boolean hasOptionalKeys() {
    return parts.stream().anyMatch(Part::hasOptionalKeys);
  }

  /** Returns whether the closed rows are those below some value of {@code column}. */
  public boolean isPrefixOf(int column) {
    return !hasOptionalKeys()
        && parts.stream()
            .flatMap(part -> part.bounds().stream())
            .allMatch(bound -> bound.timeColumn() == column && bound.times().isUniform());
  }

  /** Returns the part of this region whose times are below {@code limit}. */
  public ClosedRegion limitTimes(long limit) {
    List<Part> limited = new ArrayList<>();
    for (Part part : parts) {
      List<Bound> bounds = new ArrayList<>();
      for (Bound bound : part.bounds()) {
        bounds.add(
            new Bound(bound.timeColumn(), bound.times().mapTimes(time -> Math.min(time, limit))));
      }
      limited.add(new Part(part.keyColumns(), part.hasOptionalKeys(), bounds));
    }
    return new ClosedRegion(limited);
  }

  /**
   * Returns this region without key columns, for the time columns renumbered by {@code newColumns}.
   * It holds the times that are closed for every key or, if {@code forAnyKey}, for at least one.
   */
  public ClosedRegion ignoreKeys(boolean forAnyKey, IntUnaryOperator newColumns) {
    List<Part> reduced = new ArrayList<>();
    for (Part part : parts) {
      List<Bound> bounds = new ArrayList<>();
      for (Bound bound : part.bounds()) {
        long time = forAnyKey ? bound.times().getMaxTime() : bound.times().getMinTime();
        int column = bound.timeColumn();
        int newColumn = column == NO_COLUMN ? NO_COLUMN : newColumns.applyAsInt(column);
        bounds.add(new Bound(newColumn, SealMap.ofAllKeys(time)));
      }
      reduced.add(new Part(List.of(), false, bounds));
    }
    return new ClosedRegion(reduced);
  }

  /**
   * Summarizes {@code batch} for {@link #mayContain} of any region of the same condition: for each
   * bound, the least time, or {@link Long#MIN_VALUE} if a time or key may be null.
   */
  public long[] getMinimums(Batch batch) {
    long[] minimums = new long[countBounds()];
    int index = 0;
    for (Part part : parts) {
      boolean hasNullKeys = false;
      for (int column : part.keyColumns()) {
        hasNullKeys |= batch.getColumn(column).nulls() != null;
      }
      for (Bound bound : part.bounds()) {
        minimums[index++] = hasNullKeys ? Long.MIN_VALUE : getMinimum(batch, bound.timeColumn());
      }
    }
    return minimums;
  }

  private static long getMinimum(Batch batch, int timeColumn) {
    if (timeColumn == NO_COLUMN) {
      return 0;
    }
    Column column = batch.getColumn(timeColumn);
    return column.nulls() == null ? findLeastValue(column, batch.rowCount(), 0) : Long.MIN_VALUE;
  }

  /** Returns the least of the times XOR {@code inversion}, in milliseconds. */
  private static long findLeastValue(Column column, int rowCount, long inversion) {
    long[] values = column.values();
    int end = column.isConstant() ? Math.min(1, rowCount) : rowCount;
    long least = Long.MAX_VALUE;
    for (int row = 0; row < end; row++) {
      long value = values[row] ^ inversion;
      // A new minimum is rare, so a branch is faster than the dependency chain of Math.min.
      if (value < least) {
        least = value;
      }
    }
    return Timestamps.toMillis(column.type(), least ^ inversion) ^ inversion;
  }

  /** Summarizes {@code batch} for {@link #containsAll}: for each bound, the greatest time. */
  public long[] getMaximums(Batch batch) {
    long[] maximums = new long[countBounds()];
    int index = 0;
    for (Part part : parts) {
      for (Bound bound : part.bounds()) {
        maximums[index++] =
            bound.timeColumn() == NO_COLUMN
                ? Long.MAX_VALUE
                : ~findLeastValue(batch.getColumn(bound.timeColumn()), batch.rowCount(), -1);
      }
    }
    return maximums;
  }

  /** Returns true only if every row of a batch with {@code maximums} is closed. */
  public boolean containsAll(long[] maximums) {
    int index = 0;
    for (Part part : parts) {
      boolean isClosed = false;
      for (Bound bound : part.bounds()) {
        isClosed |= SealMap.isSealed(maximums[index++], bound.times().getMinTime());
      }
      if (!isClosed) {
        return false;
      }
    }
    return true;
  }

  private int countBounds() {
    int count = 0;
    for (Part part : parts) {
      count += part.bounds().size();
    }
    return count;
  }

  /** Returns false if no row of a batch with {@code minimums} is closed. */
  public boolean mayContain(long[] minimums) {
    int index = 0;
    for (Part part : parts) {
      boolean mayBeClosed = false;
      for (Bound bound : part.bounds()) {
        long minimum = minimums[index++];
        mayBeClosed |=
            minimum == Long.MIN_VALUE || SealMap.isSealed(minimum, bound.times().getMaxTime());
      }
      if (!mayBeClosed) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns what the oldest rows of the batches with {@code batchMinimums} wait for. A batch that a
   * release has taken rows from may keep its earlier minimums, and does not count. If no batch
   * counts, or no single row is the oldest in all parts, every source may be awaited.
   *
   * @param sourceBits for each part, the bit of its source
   */
  public SourceWaits findWaits(Stream<long[]> batchMinimums, long[] sourceBits) {
    long[] minimums = new long[countBounds()];
    Arrays.fill(minimums, Long.MAX_VALUE);
    batchMinimums
        .filter(batch -> !mayContain(batch))
        .forEach(
            batch -> Arrays.setAll(minimums, bound -> Math.min(minimums[bound], batch[bound])));
    long awaitedBits = 0;
    long sealedBits = 0;
    int index = 0;
    for (int part = 0; part < sourceBits.length; part++) {
      boolean isClosed = false;
      for (Bound bound : parts.get(part).bounds()) {
        isClosed |= SealMap.isSealed(minimums[index++], bound.times().getMinTime());
      }
      if (isClosed) {
        sealedBits |= sourceBits[part];
      } else {
        awaitedBits |= sourceBits[part];
      }
    }
    return awaitedBits == 0
        ? new SourceWaits(sealedBits, 0)
        : new SourceWaits(awaitedBits, sealedBits);
  }

  /** Returns whether the times of some keys differ. */
  public boolean hasKeyRanges() {
    return parts.stream()
        .flatMap(part -> part.bounds().stream())
        .anyMatch(bound -> !bound.times().isUniform());
  }

  /** Throws if a row is closed. That would be a fault of the plan or of the seal protocol. */
  public void requireOpen(Batch batch, long[] minimums) {
    if (mayContain(minimums)) {
      int[] closedRows = Batches.findRows(findClosed(batch), true);
      if (closedRows.length > 0) {
        throw new IllegalStateException(
            "the row " + batch.getRow(closedRows[0]) + " arrived after " + this + " was closed");
      }
    }
  }

  /** Returns the bitmap of the closed rows. */
  public long[] findClosedRows(Batch batch) {
    int rowCount = batch.rowCount();
    int column =
        parts.isEmpty() || parts.stream().anyMatch(part -> part.bounds().size() != 1)
            ? NO_COLUMN
            : parts.getFirst().bounds().getFirst().timeColumn();
    if (column == NO_COLUMN || !isPrefixOf(column) || batch.getColumn(column).nulls() != null) {
      return Bitmaps.fromFlags(findClosed(batch), rowCount);
    }
    long closedTime = getClosedTime(column);
    return closedTime == SealMap.CLOSED
        ? Bitmaps.createFull(rowCount)
        : Bitmaps.findRowsOutside(
            batch.getColumn(column).values(),
            Timestamps.fromMillisSaturated(batch.getColumn(column).type(), closedTime),
            Long.MAX_VALUE,
            rowCount);
  }

  /** Returns for each row whether it is closed. */
  public boolean[] findClosed(Batch batch) {
    return findClosed(batch, Batches.getRange(0, batch.rowCount()));
  }

  /** Returns for each of {@code rows} whether it is closed. */
  public boolean[] findClosed(Batch batch, int[] rows) {
    boolean[] closed = new boolean[rows.length];
    if (parts.isEmpty()) {
      Arrays.fill(closed, true);
      return closed;
    }
    markClosed(parts.getFirst(), batch, rows, closed);
    for (Part part : parts.subList(1, parts.size())) {
      boolean[] closedInPart = new boolean[rows.length];
      markClosed(part, batch, rows, closedInPart);
      for (int index = 0; index < rows.length; index++) {
        closed[index] &= closedInPart[index];
      }
    }
    return closed;
  }

  private static void markClosed(Part part, Batch batch, int[] rows, boolean[] closed) {
    List<Column> keys = part.keyColumns().stream().map(batch::getColumn).toList();
    keys.forEach(key -> markNulls(key, rows, closed));
    for (Bound bound : part.bounds()) {
      SealMap times = bound.times();
      if (times.getMinTime() == SealMap.CLOSED) {
        Arrays.fill(closed, true);
      } else if (bound.timeColumn() == NO_COLUMN) {
        for (int index = 0; index < rows.length; index++) {
          closed[index] = closed[index] || times.getTime(keys, rows[index]) == SealMap.CLOSED;
        }
      } else {
        Column time = batch.getColumn(bound.timeColumn());
        markNulls(time, rows, closed);
        markSealedTimes(time, times, keys, rows, closed);
      }
    }
  }

  private static void markSealedTimes(
      Column column, SealMap times, List<Column> keys, int[] rows, boolean[] closed) {
    long[] values = column.values();
    long minTime = Timestamps.fromMillisSaturated(column.type(), times.getMinTime());
    for (int index = 0; index < rows.length; index++) {
      closed[index] |= values[rows[index]] < minTime;
    }
    for (int index = 0; !times.isUniform() && index < rows.length; index++) {
      long value = column.getMillis(rows[index]);
      if (!closed[index] && SealMap.isSealed(value, times.getMaxTime())) {
        closed[index] = SealMap.isSealed(value, times.getTime(keys, rows[index]));
      }
    }
  }

  private static void markNulls(Column column, int[] rows, boolean[] closed) {
    for (int index = 0; column.nulls() != null && index < rows.length; index++) {
      closed[index] |= column.isNull(rows[index]);
    }
  }
}
