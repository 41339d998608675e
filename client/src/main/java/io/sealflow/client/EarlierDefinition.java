package io.sealflow.client;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a source under which a sequence number was used, and that a replacement has
 * changed since.
 *
 * @param schema accepts the present values of every saved event
 * @param hasOtherFormats whether an unchanged text may now be parsed to other values
 * @param hasOtherTimeFormat whether that includes the time field of the source's seal
 * @param outcome what is known of the event without its values
 */
public record EarlierDefinition(
    Schema schema, boolean hasOtherFormats, boolean hasOtherTimeFormat, Outcome outcome) {
  /** Whether an event is in the log. */
  public enum Outcome {
    SAVED,
    NOT_SAVED,
    UNKNOWN
  }

  /** Returns null if {@code sequence} is unused, or was used under the present definition. */
  static @Nullable EarlierDefinition findDefinition(
      Source source, ProducerState state, long sequence, boolean isInputImmutable) {
    if (sequence > state.lastSequence()) {
      return null;
    }
    int revision = state.recentDigests().getInputRevision(sequence);
    Source.InputDefinition earlier =
        revision < 0 || revision >= source.earlierInputs().size()
            ? null
            : source.earlierInputs().get(revision);
    if (isInputImmutable && isOutcomeUnrecoverable(source, state, sequence)) {
      Schema schema = earlier == null ? source.schema() : allowEmptyCells(earlier, source);
      return new EarlierDefinition(schema, true, true, Outcome.UNKNOWN);
    }
    if (earlier == null) {
      return null;
    }
    Predicate<String> hasOtherFormat =
        name ->
            !Objects.equals(
                    earlier.timestampFormats().get(name), source.timestampFormats().get(name))
                || !Objects.equals(earlier.fieldPaths().get(name), source.fieldPaths().get(name))
                || (earlier.hasOtherZoneRules(source)
                    && source
                        .schema()
                        .getField(source.schema().requireIndex(name))
                        .type()
                        .isTimestamp());
    Schema schema = allowEmptyCells(earlier, source);
    SealSpec seal = source.seal();
    return new EarlierDefinition(
        schema,
        schema.getNames().stream().anyMatch(hasOtherFormat) || !schema.equals(earlier.schema()),
        seal != null
            && seal.isTimed()
            && hasOtherFormat.test(schema.getField(seal.timeField()).name()),
        getOutcome(state, sequence, isInputImmutable));
  }

  /** A forgotten refusal or gap follows from its record only under the original definition. */
  private static boolean isOutcomeUnrecoverable(Source source, ProducerState state, long sequence) {
    return Boolean.TRUE.equals(source.hasUnrecordedInputs())
        && sequence < state.getLegacySequenceCount()
        && getOutcome(state, sequence, true) == Outcome.UNKNOWN;
  }

  private static Schema allowEmptyCells(Source.InputDefinition earlier, Source source) {
    return new Schema(
        earlier.schema().fields().stream()
            .map(field -> allowEmptyCell(field, source.schema()))
            .toList());
  }

  /** An empty CSV cell is an empty string in a required field, and null in an optional one. */
  private static Field allowEmptyCell(Field earlier, Schema present) {
    return earlier.type() == FieldType.STRING
        ? present.getField(present.requireIndex(earlier.name()))
        : earlier;
  }

  private static Outcome getOutcome(ProducerState state, long sequence, boolean isInputImmutable) {
    if (state.skipped().contains(sequence) || state.refused().contains(sequence)) {
      return Outcome.NOT_SAVED;
    }
    return isInputImmutable
            && !state.skipped().isForgotten(sequence)
            && !state.refused().isForgotten(sequence)
        ? Outcome.SAVED
        : Outcome.UNKNOWN;
  }
}
