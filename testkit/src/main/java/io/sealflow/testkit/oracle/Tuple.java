package io.sealflow.testkit.oracle;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable record of boxed values: Long (int64, timestamp), BigDecimal, Double, Boolean, String
 * or null. A timestamp with a fraction of a millisecond is an Instant.
 */
public final class Tuple {
  private final @Nullable Object[] values;

  private Tuple(@Nullable Object[] values) {
    this.values = values;
  }

  public static Tuple of(@Nullable Object... values) {
    return new Tuple(values);
  }

  public static Tuple copyOf(List<? extends @Nullable Object> values) {
    return new Tuple(values.toArray());
  }

  /** Returns the rows of {@code batch}. */
  public static List<Tuple> readBatch(Batch batch) {
    return IntStream.range(0, batch.rowCount()).mapToObj(row -> copyOf(batch.getRow(row))).toList();
  }

  /** Returns a batch of {@code rows}. */
  public static Batch buildBatch(Schema schema, List<Tuple> rows) {
    BatchBuilder builder = new BatchBuilder(schema);
    rows.forEach(row -> builder.addRow(row.toList()));
    return builder.build();
  }

  public @Nullable Object get(int index) {
    return values[index];
  }

  /** Returns an int64, or a timestamp in milliseconds. */
  public long getLong(int index) {
    return Times.getMillis(requireNonNull(values[index]));
  }

  /** Returns the values at {@code indexes}. */
  public Tuple project(int[] indexes) {
    @Nullable Object[] projected = new Object[indexes.length];
    for (int position = 0; position < indexes.length; position++) {
      projected[position] = values[indexes[position]];
    }
    return new Tuple(projected);
  }

  /** Returns this tuple's values followed by those of {@code suffix}. */
  public Tuple concatenate(Tuple suffix) {
    @Nullable Object[] joined = Arrays.copyOf(values, values.length + suffix.values.length);
    System.arraycopy(suffix.values, 0, joined, values.length, suffix.values.length);
    return new Tuple(joined);
  }

  public boolean hasNull() {
    return toList().contains(null);
  }

  public List<@Nullable Object> toList() {
    return Collections.<@Nullable Object>unmodifiableList(Arrays.<@Nullable Object>asList(values));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Tuple tuple && Arrays.equals(values, tuple.values);
  }

  @Override
  public int hashCode() {
    // Arrays.hashCode collides on keys of small integers, such as (merchant_id, card_id).
    int hash = 0;
    for (Object value : values) {
      hash = (hash + Objects.hashCode(value)) * 0x9E3779B1;
    }
    return hash;
  }

  @Override
  public String toString() {
    return Arrays.toString(values);
  }
}
