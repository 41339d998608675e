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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the outcomes of events whose sequence numbers have been used. A retry counts as saved
 * only if it was compared and is equal, or if the input is declared immutable.
 */
final class RetryResolver {
  /** Up to this many optional fields with a path, a retry is compared for each subset of them. */
  private static final int MAX_SUBSET_FIELD_COUNT = 6;

  private final Source source;
  private final boolean isInputImmutable;
  private final long[] fieldSeeds;

  /**
   * The empty set, and then the sets of fields that release 0.4.0 may have saved as null for an
   * unchanged text, because it matched fewer spellings of a path.
   */
  private final List<int[]> nullFieldSets;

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
    nullFieldSets = listNullFieldSets(source);
  }

  private static List<int[]> listNullFieldSets(Source source) {
    Schema schema = source.schema();
    int[] fields =
        IntStream.range(0, schema.size())
            .filter(index -> schema.getField(index).optional())
            .filter(index -> source.fieldPaths().containsKey(schema.getField(index).name()))
            .toArray();
    List<int[]> sets = new ArrayList<>();
    sets.add(new int[0]);
    for (int field : fields) {
      int extendedCount = fields.length <= MAX_SUBSET_FIELD_COUNT ? sets.size() : 1;
      for (int index = 0; index < extendedCount; index++) {
        int[] extended = Arrays.copyOf(sets.get(index), sets.get(index).length + 1);
        extended[extended.length - 1] = field;
        sets.add(extended);
      }
    }
    if (fields.length > MAX_SUBSET_FIELD_COUNT) {
      sets.add(fields);
    }
    return sets;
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
    comparison.addRetry(
        retry,
        computeDigests(
            retry.request(), retry.row(), state.recentDigests().getFieldCount(sequence)));
  }

  private long[] computeDigests(EventsRequest request, int row, int fieldCount) {
    int presentCount = source.schema().size();
    if (fieldCount == RecentDigests.UNKNOWN_FIELD_COUNT) {
      return RowDigests.computePrefixDigests(fieldSeeds, request, row, minFieldCount, presentCount);
    }
    boolean hasFewerFields = fieldCount < presentCount && fieldCount >= minFieldCount;
    return hasFewerFields || nullFieldSets.size() > 1
        ? RowDigests.computeDigestsWithNulls(
            fieldSeeds, request, row, hasFewerFields ? fieldCount : presentCount, nullFieldSets)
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
