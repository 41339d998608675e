package io.sealflow.client;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.topology.Source;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a source under which a sequence number was used, and that a replacement has
 * changed since.
 *
 * @param schema accepts the present values of every saved event
 * @param hasOtherFormats whether an unchanged text may now be parsed to other values
 * @param outcome what is known of the event without its values
 */
public record EarlierDefinition(Schema schema, boolean hasOtherFormats, Outcome outcome) {
  /** Whether an event is in the log. */
  public enum Outcome {
    SAVED,
    NOT_SAVED,
    UNKNOWN
  }

  /** Returns null if {@code sequence} is unused, or was used under the present definition. */
  static @Nullable EarlierDefinition findDefinition(
      Source source, ProducerState state, long sequence, boolean isInputImmutable) {
    if (source.earlierInputs().isEmpty() || sequence > state.lastSequence()) {
      return null;
    }
    int revision = state.recentDigests().getInputRevision(sequence);
    if (revision < 0 || revision >= source.earlierInputs().size()) {
      return null;
    }
    Source.InputDefinition earlier = source.earlierInputs().get(revision);
    boolean hasOtherFormats =
        !earlier.timestampFormats().equals(source.timestampFormats())
            && earlier.schema().getNames().stream()
                .anyMatch(
                    name ->
                        !Objects.equals(
                            earlier.timestampFormats().get(name),
                            source.timestampFormats().get(name)));
    Schema schema =
        new Schema(
            earlier.schema().fields().stream()
                .map(field -> allowEmptyCell(field, source.schema()))
                .toList());
    return new EarlierDefinition(
        schema,
        hasOtherFormats || !schema.equals(earlier.schema()),
        getOutcome(state, sequence, isInputImmutable));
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
