package io.sealflow.operators;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One value for each range of {@link RecordVersions}.
 *
 * @param values oldest first
 * @param endVersions for each value but the last, the first version to which it does not apply
 */
public record Versioned<T>(List<T> values, List<Long> endVersions) {
  public static <T> Versioned<T> of(T value) {
    return new Versioned<>(List.of(value), List.of());
  }

  public T getCurrent() {
    return values.getLast();
  }

  public T getValue(long version) {
    return values.get(findIndex(version));
  }

  /** Returns the index of the value for records of {@code version}. */
  public int findIndex(long version) {
    int index = endVersions.size();
    while (index > 0 && version < endVersions.get(index - 1)) {
      index--;
    }
    return index;
  }

  public <R> Versioned<R> mapValues(Function<T, R> function) {
    return new Versioned<>(values.stream().map(function).toList(), endVersions);
  }

  /** Applies {@code function} to the list of each value and all later ones. */
  public <R> Versioned<R> mapSuffixes(Function<List<T>, R> function) {
    return new Versioned<>(
        IntStream.range(0, values.size())
            .mapToObj(index -> function.apply(values.subList(index, values.size())))
            .toList(),
        endVersions);
  }
}
