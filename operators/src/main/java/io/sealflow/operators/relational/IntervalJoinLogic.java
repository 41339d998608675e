package io.sealflow.operators.relational;

import static io.sealflow.operators.relational.JoinOutput.LEFT;
import static io.sealflow.operators.relational.JoinOutput.RIGHT;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component.JoinKind;
import io.sealflow.model.JoinInterval;
import io.sealflow.operators.InputTimes;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A join with an {@code interval}. An inner join stores both sides; the other kinds store only the
 * right side and emit for left records. The progress of each input frees the other's rows.
 */
final class IntervalJoinLogic implements OperatorLogic {
  private final OperatorContext context;
  private final JoinKind kind;
  private final JoinInterval interval;

  /** The coarser of the inputs' precisions, and the bounds of the interval in its unit. */
  private final FieldType comparedType;

  private final long minDistance;
  private final long maxDistance;
  private final List<IntervalSide> sides;
  private final List<JoinOutput> outputs;

  /** For each side, whether its stream has ended, so that the other side need not be stored. */
  private final boolean[] hasEnded = new boolean[2];

  IntervalJoinLogic(OperatorContext context, JoinKind kind, JoinInterval interval) {
    this.context = context;
    this.kind = kind;
    this.interval = interval;
    int[][] outputColumns = JoinOutput.getOutputColumns(context, kind);
    sides =
        List.of(
            new IntervalSide(context, LEFT, interval, outputColumns[LEFT]),
            new IntervalSide(context, RIGHT, interval, outputColumns[RIGHT]));
    FieldType leftType = sides.get(LEFT).getTimeType();
    comparedType = leftType == sides.get(RIGHT).getTimeType() ? leftType : FieldType.TIMESTAMP;
    minDistance = Timestamps.fromMillisSaturated(comparedType, interval.fromMillis());
    maxDistance = Timestamps.fromMillisSaturated(comparedType, interval.toMillis());
    outputs =
        Stream.of(LEFT, RIGHT)
            .map(
                input ->
                    new JoinOutput(context, outputColumns, input, sides.get(1 - input).getRows()))
            .toList();
  }

  @Override
  public void processChunk(int input, Rows rows) {
    if (kind == JoinKind.INNER || input == LEFT) {
      // Each row probes up to two slots.
      for (int from = 0; from < rows.getRowCount(); from += Slots.CHUNK_ROW_COUNT / 2) {
        new Probe(
                input,
                rows.slice(from, Math.min(rows.getRowCount(), from + Slots.CHUNK_ROW_COUNT / 2)))
            .emitMatches();
      }
    }
    if ((kind == JoinKind.INNER || input == RIGHT) && !hasEnded[1 - input]) {
      BitSet columns = context.getGate().getColumns(input);
      columns.set(getTimeColumn(input));
      Rows matchable = JoinOutput.removeNulls(rows, columns);
      if (matchable.getRowCount() > 0) {
        sides.get(input).addRows(matchable, context.getGate().getKeys(input, matchable));
      }
    }
  }

  @Override
  public BooleanSupplier advanceInput(int input, InputTimes previous, InputTimes times) {
    IntervalSide other = sides.get(1 - input);
    hasEnded[input] = times.getMinMillis() == Long.MAX_VALUE;
    if (hasEnded[input]) {
      other.clear();
    }
    return other.freeRows(previous, times, getLeastDistance(input));
  }

  /** The matches of some rows of one input. */
  private final class Probe {
    private final int input;
    private final Rows rows;
    private final IntervalSide other;
    private final JoinOutput output;
    private final Column times;
    private final Slots slots;
    private final Rows slotKeys;
    private final int[] starts;
    private final long[] inlineTimes;

    Probe(int input, Rows rows) {
      this.input = input;
      this.rows = rows;
      other = sides.get(1 - input);
      output = outputs.get(input);
      times = rows.getColumn(getTimeColumn(input));
      IntervalSide.Candidates candidates =
          other.findCandidates(
              context.getGate().getKeys(input, rows), times, getLeastDistance(input));
      slots = candidates.slots();
      slotKeys = candidates.keys();
      starts = candidates.starts();
      inlineTimes = other.readInlineTimes(slots);
    }

    void emitMatches() {
      if (kind == JoinKind.ANTI) {
        JoinOutput.emitUnmatched(context, rows, this::addMatches);
        return;
      }
      for (int row = 0; row < rows.getRowCount(); row++) {
        if (!addMatches(row) && kind == JoinKind.LEFT) {
          output.addMatch(rows, slots, row, starts[row], JoinSide.MISSING);
        }
      }
      output.flush(rows, slots);
    }

    /** Returns whether {@code row} has a match. An anti-join only looks for the first. */
    private boolean addMatches(int row) {
      boolean isMatched = false;
      for (int slot = starts[row]; slot < starts[row + 1] && !times.isNull(row); slot++) {
        if (slots.isPresent(slot)) {
          isMatched |= addIfMatching(row, slot, JoinSide.INLINE, inlineTimes[slot]);
          if (other.getRows().getPages().hasPages(slots, slot)
              && !(isMatched && kind == JoinKind.ANTI)) {
            isMatched |= addPageMatches(row, slot);
          }
          RowList list = other.getRows().findList(slots, slot);
          if (list != null && !(isMatched && kind == JoinKind.ANTI)) {
            isMatched |= addListMatches(row, slot, list);
          }
        }
      }
      return isMatched;
    }

    private boolean addListMatches(int row, int slot, RowList list) {
      boolean isMatched = false;
      for (int index = 0; index < list.size() && !(isMatched && kind == JoinKind.ANTI); index++) {
        isMatched |= addIfMatching(row, slot, index, other.getTime(list, index));
      }
      return isMatched;
    }

    private boolean addPageMatches(int row, int slot) {
      boolean[] isMatched = {false};
      other
          .getRows()
          .getPages()
          .visitPages(
              slots,
              slotKeys,
              slot,
              page -> {
                output.addPageMatches(
                    rows, slots, page, () -> isMatched[0] |= addListMatches(row, slot, page));
                return !(isMatched[0] && kind == JoinKind.ANTI);
              });
      return isMatched[0];
    }

    private boolean addIfMatching(int row, int slot, int position, long storedTime) {
      long time = toComparedType(times.type(), times.values()[row]);
      long otherTime = toComparedType(other.getTimeType(), storedTime);
      boolean isMatch =
          input == LEFT ? isInInterval(time, otherTime) : isInInterval(otherTime, time);
      if (isMatch && kind != JoinKind.ANTI) {
        output.addMatch(rows, slots, row, slot, position);
      }
      return isMatch;
    }
  }

  private long toComparedType(FieldType type, long time) {
    return type == comparedType ? time : Timestamps.toMillis(type, time);
  }

  private boolean isInInterval(long leftTime, long rightTime) {
    long distance = rightTime - leftTime;
    boolean isExact = (distance < 0) == (rightTime < leftTime);
    return isExact && distance >= minDistance && distance <= maxDistance;
  }

  /** Returns the least time from a row of {@code input} to a match. */
  private long getLeastDistance(int input) {
    return input == LEFT ? interval.fromMillis() : -interval.toMillis();
  }

  private int getTimeColumn(int input) {
    return context.getInputSchema(input).requireIndex(interval.getTimeField(input));
  }
}
