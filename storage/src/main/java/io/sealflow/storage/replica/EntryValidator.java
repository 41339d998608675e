package io.sealflow.storage.replica;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.log.EntryDigests;
import io.sealflow.protocol.log.EventDigests;
import io.sealflow.protocol.log.EventRules;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.RecentDigests;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import org.jspecify.annotations.Nullable;

/** Checks an entry against its log, so that a faulty client cannot corrupt a sealed window. */
final class EntryValidator {
  /**
   * The outcome of a validation.
   *
   * @param violation why the entry must not be appended, or null if it may
   * @param batch the parsed events of the entry, if it has any and they are well-formed
   */
  record Result(@Nullable String violation, @Nullable EncodedBatch batch) {}

  private EntryValidator() {}

  /**
   * Checks whether {@code entry} may follow {@code state}.
   *
   * @param source null for output and cut logs, which only nodes write
   * @param closed a region that the entry follows, and that the marks of {@code state} may lack
   * @param archived a second such region
   */
  static Result validateEntry(
      @Nullable Source source,
      ProducerState state,
      SealMap closed,
      SealMap archived,
      LogEntry entry) {
    if (source == null) {
      return new Result(null, null);
    }
    return switch (entry) {
      case LogEntry.Events events -> validateEvents(source, state, closed, archived, events);
      case LogEntry.Mark mark -> new Result(findMarkViolation(source, mark.region()), null);
      case LogEntry.Digests digests ->
          new Result(findDigestsViolation(state, digests.points()), null);
      case LogEntry.Acknowledged _ -> new Result(null, null);
      default ->
          new Result("a producer's log cannot hold " + entry.getClass().getSimpleName(), null);
    };
  }

  private static @Nullable String findDigestsViolation(ProducerState state, EventDigests points) {
    long previous =
        state.recentDigests().entries().isEmpty()
            ? state.digests().getSequence(state.digests().size() - 1)
            : state.lastSequence();
    for (long sequence : points.sequences()) {
      if (sequence <= previous || sequence > state.lastSequence()) {
        return "the digest of sequence number %d does not lie after %d and up to %d"
            .formatted(sequence, previous, state.lastSequence());
      }
      previous = sequence;
    }
    return null;
  }

  private static @Nullable String findMarkViolation(Source source, SealMap region) {
    SealSpec seal = source.seal();
    if (seal == null) {
      return "source '" + source.name() + "' has no seal";
    }
    if (seal.keyFields().isEmpty() && !region.isUniform()) {
      return "the seal of source '" + source.name() + "' has no key field";
    }
    if (!seal.isTimed() && region.getMaxFiniteTime() != SealMap.OPEN) {
      return "the seal of source '" + source.name() + "' has no time field";
    }
    return null;
  }

  private static Result validateEvents(
      Source source,
      ProducerState state,
      SealMap closed,
      SealMap archived,
      LogEntry.Events events) {
    if (!hasAscendingSequences(state, events)) {
      return new Result(
          "sequence numbers %d to %d, with their refusals and gaps, do not ascend from %d"
              .formatted(events.firstSequence(), events.lastSequence(), state.lastSequence()),
          null);
    }
    EncodedBatch batch;
    try {
      batch = EncodedBatch.parse(events.batch());
    } catch (WireFormatException error) {
      return new Result("malformed batch: " + error.getMessage(), null);
    }
    EntryDigests digests = events.digests();
    if (digests != null
        && (digests.getEventCount() != batch.getRowCount()
            || digests.getEventCount() > RecentDigests.MAX_UNCOMMITTED_COUNT
            || !digests.isWellFormed(events.firstSequence(), events.lastSequence()))) {
      return new Result(
          "the digests do not match the entry's " + batch.getRowCount() + " events", null);
    }
    String violation = findSchemaViolation(source.schema(), batch);
    violation = violation != null ? violation : findSealViolation(source, state.marks(), batch);
    violation = violation != null ? violation : findSealViolation(source, closed, batch);
    violation = violation != null ? violation : findSealViolation(source, archived, batch);
    return new Result(violation, batch);
  }

  private static boolean hasAscendingSequences(ProducerState state, LogEntry.Events events) {
    if (events.firstSequence() <= state.lastSequence()
        || events.lastSequence() < events.firstSequence()) {
      return false;
    }
    long previous = events.firstSequence() - 1;
    for (long sequence : events.refusedSequences()) {
      if (sequence <= previous || sequence > events.lastSequence()) {
        return false;
      }
      previous = sequence;
    }
    long[] skipped = events.skippedRanges();
    previous = state.lastSequence();
    for (int index = 0; index + 1 < skipped.length; index += 2) {
      if (skipped[index] <= previous || skipped[index + 1] < skipped[index]) {
        return false;
      }
      previous = skipped[index + 1];
    }
    return skipped.length % 2 == 0 && previous < events.lastSequence();
  }

  private static @Nullable String findSchemaViolation(Schema schema, EncodedBatch batch) {
    // A producer that opened before a replacement does not send the optional fields that it added.
    if (!EventRules.coversRequiredFields(schema, batch.getColumnCount())) {
      return "the batch has %d columns, but the source has %d fields"
          .formatted(batch.getColumnCount(), schema.size());
    }
    for (int index = 0; index < batch.getColumnCount(); index++) {
      Field field = schema.getField(index);
      if (batch.getType(index) != field.type()) {
        return "field '%s' is %s, but its column is %s"
            .formatted(field.name(), field.type(), batch.getType(index));
      }
      if (!isValidByHeader(field, batch, index)) {
        Column column = batch.decodeColumn(index);
        int row = EventRules.findInvalidRow(field, column, 0, batch.getRowCount());
        if (row < batch.getRowCount()) {
          return EventRules.describeInvalidRow(field, column, row);
        }
      }
    }
    return null;
  }

  private static boolean isValidByHeader(Field field, EncodedBatch batch, int index) {
    if (batch.hasNulls(index) && !field.optional()) {
      return false;
    }
    if (field.type() == FieldType.FLOAT64) {
      return !EventRules.hasBounds(field);
    }
    return !EventRules.hasBounds(field)
        || (field.containsLong(batch.getLowerBound(index))
            && field.containsLong(batch.getUpperBound(index)));
  }

  private static @Nullable String findSealViolation(
      Source source, SealMap marks, EncodedBatch batch) {
    SealSpec seal = source.seal();
    if (seal == null
        || marks.isEmpty()
        || (seal.isTimed()
            && !SealMap.isSealed(batch.getLowerBound(seal.timeField()), marks.getMaxTime()))) {
      return null;
    }
    int row = EventRules.findSealedRow(seal, marks, batch::decodeColumn, 0, batch.getRowCount());
    return row == batch.getRowCount()
        ? null
        : "WINDOW_SEALED: " + EventRules.describeSealedRow(source, marks, batch::decodeColumn, row);
  }
}
