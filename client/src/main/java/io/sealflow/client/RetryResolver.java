package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.log.EventDigests;
import io.sealflow.protocol.log.EventRules;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.RecentDigests;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import org.jspecify.annotations.Nullable;

/**
 * Decides the outcomes of events whose sequence numbers have been used. A retry counts as saved
 * only if it was compared and is equal, or if the input is declared immutable.
 */
final class RetryResolver {
  private final Source source;
  private final boolean isInputImmutable;
  private final long[] fieldSeeds;
  private final LegacyPaths legacyPaths;

  /** The fewest fields that the source can have had. */
  private final int minFieldCount;

  /**
   * Fixed until new events follow, so that no ranges merge in the middle of a series of retries.
   */
  private @Nullable EventDigests digests;

  private @Nullable RetryComparison comparison;

  RetryResolver(Source source, boolean isInputImmutable) {
    this.source = source;
    this.isInputImmutable = isInputImmutable;
    Schema schema = source.schema();
    fieldSeeds = RowDigests.computeSeeds(schema);
    int fieldCount = schema.size();
    while (fieldCount > 0 && schema.getField(fieldCount - 1).optional()) {
      fieldCount--;
    }
    minFieldCount = fieldCount;
    legacyPaths = new LegacyPaths(source, fieldSeeds);
  }

  /** Takes the rows whose sequence numbers {@code state} has used, which precede all others. */
  void addRetries(ProducerState state, EventsRequest request) {
    while (request.nextRow < request.batch.rowCount()
        && request.getSequence(request.nextRow) <= state.lastSequence()) {
      addRetry(state, request, request.nextRow++);
    }
    if (comparison != null) {
      comparison.finishRequest();
    }
  }

  /** Gives an outcome to the retries that wait for the rest of their range. */
  void abandonPending() {
    if (comparison != null) {
      comparison.abandonPending();
    }
  }

  /** Ends the series of retries, because new events follow. */
  void finishRetries() {
    abandonPending();
    comparison = null;
    digests = null;
  }

  private void addRetry(ProducerState state, EventsRequest request, int row) {
    long sequence = request.getSequence(row);
    EarlierDefinition earlier =
        EarlierDefinition.findDefinition(source, state, sequence, isInputImmutable);
    String violation =
        EventRules.findViolation(
            earlier == null ? source.schema() : earlier.schema(), request.batch, row);
    if (violation != null) {
      request.refuseRow(
          row,
          Code.INVALID_EVENT,
          earlier == null
              ? violation
              : violation + ", by the source's definition when this sequence number was used");
    } else if (state.skipped().contains(sequence)) {
      request.refuseRow(
          row,
          Code.INVALID_EVENT,
          "sequence number %d was skipped, and %d has been sent since"
              .formatted(sequence, state.lastSequence()));
    } else {
      boolean isRefused = state.refused().contains(sequence);
      String lateMessage =
          isRefused || state.refused().isForgotten(sequence)
              ? findLateMessage(state, request, row)
              : null;
      if (!isRefused) {
        compareRetry(
            state,
            new RetryComparison.Retry(
                request,
                row,
                lateMessage,
                earlier != null && earlier.hasOtherFormats() ? earlier.outcome() : null));
      } else if (lateMessage != null) {
        request.refuseRow(row, Code.WINDOW_SEALED, lateMessage);
      } else {
        request.refuseRow(
            row,
            Code.INVALID_EVENT,
            "sequence number %d was refused; send a corrected event with a new number"
                .formatted(sequence));
      }
    }
  }

  private void compareRetry(ProducerState state, RetryComparison.Retry retry) {
    long sequence = retry.getSequence();
    if (comparison == null || !comparison.canContinueAt(sequence)) {
      abandonPending();
      digests = digests == null ? state.getAllDigests() : digests;
      comparison = new RetryComparison(digests, sequence, isInputImmutable);
    }
    int fieldCount = state.recentDigests().getFieldCount(sequence);
    if (!state.recentDigests().hasCurrentPathRules(sequence)
        && legacyPaths.mayHaveSavedNulls(
            retry.request(),
            retry.row(),
            Math.min(fieldCount, source.schema().size()),
            comparison.getExpectedSum())) {
      comparison.allowOtherValues();
    }
    comparison.addRetry(retry, computeDigests(retry.request(), retry.row(), fieldCount));
  }

  private long[] computeDigests(EventsRequest request, int row, int fieldCount) {
    int presentCount = source.schema().size();
    if (fieldCount == RecentDigests.UNKNOWN_FIELD_COUNT) {
      return RowDigests.computePrefixDigests(fieldSeeds, request, row, minFieldCount, presentCount);
    }
    boolean hasFewerFields = fieldCount < presentCount && fieldCount >= minFieldCount;
    return hasFewerFields
        ? RowDigests.computePrefixDigests(fieldSeeds, request, row, fieldCount, fieldCount)
        : new long[] {request.getDigests(source.schema())[row]};
  }

  /** Returns null if {@code row} cannot have been late. */
  private @Nullable String findLateMessage(ProducerState state, EventsRequest request, int row) {
    SealSpec seal = source.seal();
    Batch batch = request.batch;
    if (seal == null) {
      return null;
    }
    if (EventRules.findSealedRow(seal, state.marks(), batch::getColumn, row, row + 1) == row) {
      return EventRules.describeSealedRow(source, state.marks(), batch::getColumn, row);
    }
    return request.getSequence(row) < state.retiredSequenceCount()
        ? "sequence number "
            + request.getSequence(row)
            + " was refused before this name left the producer set"
        : null;
  }
}
