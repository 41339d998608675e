package io.sealflow.model;

import io.sealflow.columnar.time.TimeMapping;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One condition for the completeness of a part of a stream. A part is complete when all terms of
 * the stream are closed for it.
 *
 * <p>Let T be the source's sealed time (exclusive) for the values of {@link #getKeyFields}, or the
 * minimum over all keys if there are none, as of a seal step whose output the upstream components
 * have emitted. A timed term is closed for a record if, for any one of {@code timeFields}, the
 * value is null or less than {@code closing.apply(T)}. An untimed term is closed if the key is
 * sealed or has a null field; without key fields, at the end of the stream.
 *
 * <p>Delays in upstream components need no further handling: a component that waits adds the terms
 * that it waits for, with their coarser windows and without key fields that its gate lacks.
 *
 * @param keyCopies for each key field of the source, the fields that hold its value (usually one);
 *     empty if the source has none or a timed term has lost them
 * @param timeFields sorted from the finest to the coarsest; empty for an untimed term
 */
public record SealTerm(String source, List<List<String>> keyCopies, List<TimeField> timeFields) {
  /**
   * A field whose values close as the sealed time advances.
   *
   * @param window computes the field from the timestamp that underlies the term's time fields
   * @param closing maps the source's sealed time to the field's least open value
   */
  public record TimeField(String name, TimeMapping window, TimeMapping closing) {
    /** Returns the least sealed time that closes {@code value}. */
    public long findClosingTime(long value) {
      return closing.findFirstTimeAbove(value);
    }
  }

  private static final Comparator<TimeField> FINEST_FIRST =
      Comparator.<TimeField>comparingLong(field -> field.window().getGranularityMillis())
          .thenComparing(TimeField::name);

  public SealTerm {
    timeFields = timeFields.stream().sorted(FINEST_FIRST).toList();
  }

  /** Returns one field for each of the source's key fields, or an empty list. */
  public List<String> getKeyFields() {
    return keyCopies.stream().map(List::getFirst).toList();
  }

  /**
   * Returns the size of the steps in which the finest time field closes, or 0 for an untimed term.
   */
  public long getGranularityMillis() {
    return timeFields.stream()
        .mapToLong(field -> field.closing().getGranularityMillis())
        .min()
        .orElse(0);
  }

  /** Returns whether this term is untimed and has no key, so that it closes all at once. */
  public boolean isEndOfStream() {
    return !isTimed() && keyCopies.isEmpty();
  }

  /**
   * Returns this term, but one that closes at the end of the stream as a timed term. That is
   * equivalent if the field {@code name} is never null.
   */
  public SealTerm convertToTimed(String name, TimeMapping window) {
    return isEndOfStream()
        ? new SealTerm(
            source, List.of(), List.of(new TimeField(name, window, TimeMapping.END_OF_STREAM)))
        : this;
  }

  /** Returns whether nothing closes before the end of the source, with or without time fields. */
  public boolean awaitsEndOfStream() {
    return keyCopies.isEmpty()
        && timeFields.stream().allMatch(field -> field.closing().equals(TimeMapping.END_OF_STREAM));
  }

  public boolean isTimed() {
    return !timeFields.isEmpty();
  }

  /**
   * Returns the least sealed time that closes a partition of this timed term that {@code
   * sealedTime} leaves open. If nothing is sealed ({@code Long.MIN_VALUE}), any mark does.
   */
  public long getNextRequiredTime(long sealedTime) {
    TimeField finest = timeFields.getFirst();
    if (sealedTime == Long.MIN_VALUE && !finest.closing().equals(TimeMapping.END_OF_STREAM)) {
      return Long.MIN_VALUE + 1;
    }
    return finest.findClosingTime(finest.closing().apply(sealedTime));
  }

  /** Returns the time field {@code name}, or null if the term has none of that name. */
  public @Nullable TimeField findTimeField(String name) {
    for (TimeField field : timeFields) {
      if (field.name().equals(name)) {
        return field;
      }
    }
    return null;
  }

  /** Returns the time field {@code name}, or throws if the term has none of that name. */
  public TimeField getTimeField(String name) {
    return Objects.requireNonNull(
        findTimeField(name), () -> "no time field '" + name + "' in " + this);
  }

  /** Returns this term restricted to {@code gate}, or null if the gate does not cover it. */
  public @Nullable SealTerm restrictTo(Collection<String> gate) {
    List<List<String>> keys =
        keyCopies.stream().map(copies -> copies.stream().filter(gate::contains).toList()).toList();
    boolean hasAllKeys = keys.stream().noneMatch(List::isEmpty);
    List<TimeField> times =
        timeFields.stream().filter(field -> gate.contains(field.name())).toList();
    boolean covered = isTimed() ? !times.isEmpty() : hasAllKeys;
    return covered ? new SealTerm(source, hasAllKeys ? keys : List.of(), times) : null;
  }

  /** Returns the fields that decide whether {@code terms} are closed. */
  public static List<String> getFields(List<SealTerm> terms) {
    List<String> fields = new ArrayList<>();
    for (SealTerm term : terms) {
      fields.addAll(term.getKeyFields());
      term.timeFields().forEach(field -> fields.add(field.name()));
    }
    return fields.stream().distinct().toList();
  }
}
