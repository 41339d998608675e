package io.sealflow.operators;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * For each value of an operator's gate, the least time that an input can still deliver.
 *
 * @param bounds the greatest one applies. There are several after a replacement has changed the
 *     terms, until the new ones have caught up
 */
public record InputTimes(List<Bound> bounds) {
  /** The times of an input of which nothing is sealed. */
  public static final InputTimes OPEN = new InputTimes(List.of());

  /** The times of an input that has ended. */
  public static final InputTimes CLOSED = of(List.of(new Term(List.of(), false, SealMap.FULL)));

  /**
   * The progress of one seal term. It is closed for a null key.
   *
   * @param keyColumns the indexes in the gate of the key of {@code times}
   */
  public record Term(List<Integer> keyColumns, boolean hasOptionalKeys, SealMap times) {
    private long getMaxMillis() {
      return hasOptionalKeys ? SealMap.CLOSED : times.getMaxTime();
    }

    private long findMaxAdvancedMillis(Term previous) {
      if (keyColumns.equals(previous.keyColumns)) {
        return times.getAdvanceOver(previous.times).getMaxTime();
      }
      return getMaxMillis() > previous.times.getMinTime() ? getMaxMillis() : SealMap.OPEN;
    }

    private void limitTimes(Batch gateValues, long[] rowTimes) {
      List<Column> keys = keyColumns.stream().map(gateValues::getColumn).toList();
      for (int row = 0; row < rowTimes.length; row++) {
        boolean hasNull = false;
        for (Column key : keys) {
          hasNull |= key.isNull(row);
        }
        if (!hasNull) {
          rowTimes[row] = Math.min(rowTimes[row], times.getTime(keys, row));
        }
      }
    }
  }

  /** A lower bound: for each key, the least time of {@code terms}. */
  public record Bound(List<Term> terms) {
    private long getMinMillis() {
      return terms.stream().mapToLong(term -> term.times.getMinTime()).min().orElseThrow();
    }

    private long getMaxMillis() {
      return terms.stream().mapToLong(Term::getMaxMillis).min().orElseThrow();
    }

    /** A key has advanced if all its times exceed one of its previous ones. */
    private long findMaxAdvancedMillis(Bound previous) {
      return previous.terms.stream()
          .mapToLong(
              earlier ->
                  terms.stream()
                      .mapToLong(term -> term.findMaxAdvancedMillis(earlier))
                      .min()
                      .orElseThrow())
          .max()
          .orElseThrow();
    }

    private List<List<Integer>> getKeyColumns() {
      return terms.stream().map(Term::keyColumns).toList();
    }

    private boolean covers(Bound other) {
      return other.findMaxAdvancedMillis(this) == SealMap.OPEN;
    }
  }

  /** Returns the times before which all of {@code terms} are closed. */
  public static InputTimes of(List<Term> terms) {
    return new InputTimes(List.of(new Bound(terms)));
  }

  /** Returns a time that every key has reached. */
  public long getMinMillis() {
    return bounds.stream().mapToLong(Bound::getMinMillis).max().orElse(SealMap.OPEN);
  }

  /** Returns a time that no key exceeds. */
  public long getMaxMillis() {
    return bounds.stream().mapToLong(Bound::getMaxMillis).max().orElse(SealMap.OPEN);
  }

  /**
   * Returns a time that no key exceeds unless it has its time of {@code previous}. {@link
   * SealMap#OPEN} means that no key has advanced.
   */
  public long findMaxAdvancedMillis(InputTimes previous) {
    return bounds.stream()
        .mapToLong(
            bound ->
                previous.bounds.stream()
                    .mapToLong(bound::findMaxAdvancedMillis)
                    .min()
                    .orElseGet(bound::getMaxMillis))
        .max()
        .orElse(SealMap.OPEN);
  }

  /**
   * Returns the advance of each term over {@code previous}, in times that the monotonic {@code
   * rounding} has mapped. A key whose rounded time has advanced is sealed in one of the results.
   *
   * @return null if the terms of {@code previous} have other key columns
   */
  public @Nullable List<Term> findAdvances(InputTimes previous, LongUnaryOperator rounding) {
    List<Term> advances = new ArrayList<>();
    for (Bound bound : bounds) {
      if (previous.bounds.contains(bound)) {
        continue;
      }
      if (previous.bounds.isEmpty()
          || !previous.bounds.getLast().getKeyColumns().equals(bound.getKeyColumns())) {
        return null;
      }
      for (int index = 0; index < bound.terms.size(); index++) {
        Term term = bound.terms.get(index);
        SealMap earlier = previous.bounds.getLast().terms.get(index).times.mapTimes(rounding);
        SealMap advance = term.times.mapTimes(rounding).getAdvanceOver(earlier);
        if (!advance.isEmpty()) {
          advances.add(new Term(term.keyColumns, term.hasOptionalKeys, advance));
        }
      }
    }
    return advances;
  }

  /** Returns the time of each row of {@code gateValues}, whose first columns are the gate. */
  public long[] getTimes(Batch gateValues) {
    long[] times = new long[gateValues.rowCount()];
    Arrays.fill(times, SealMap.OPEN);
    long[] boundTimes = new long[times.length];
    for (Bound bound : bounds) {
      Arrays.fill(boundTimes, SealMap.CLOSED);
      bound.terms.forEach(term -> term.limitTimes(gateValues, boundTimes));
      Arrays.setAll(times, row -> Math.max(times[row], boundTimes[row]));
    }
    return times;
  }

  /** Returns for each key the later one of its times here and in {@code other}. */
  public InputTimes union(InputTimes other) {
    List<Bound> result = new ArrayList<>(bounds);
    for (Bound added : other.bounds) {
      result.removeIf(added::covers);
      if (result.stream().noneMatch(bound -> bound.covers(added))) {
        result.add(added);
      }
    }
    return new InputTimes(List.copyOf(result));
  }
}
