package io.sealflow.gateway;

import io.sealflow.client.ConnectorProducer;
import io.sealflow.client.SendResult;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes rows under unused sequence numbers on only if the input has repeated the events that are
 * saved under its used ones. Otherwise it numbers its records in another way than the earlier input
 * did, and may contain those events.
 */
public final class RetryGuard implements RecordSender.BatchSender {
  /** Thrown instead of sending a row that may be saved already. */
  public static final class RenumberedInputException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private RenumberedInputException(long sequence, String problem, long nextSequence) {
      super(
          "the line with the sequence number %d %s. The lines from the number %d on are not saved, because they may repeat saved events. Send only the records that are missing, as a new file, with --first-sequence %d"
              .formatted(sequence, problem, nextSequence, nextSequence));
    }
  }

  private final ConnectorProducer producer;
  private final RecordSender.BatchSender target;
  private final long firstSequence;
  private final long firstUnusedSequence;
  private final boolean areRetriesConfirmed;
  private final Queue<CompletableFuture<SendResult>> pendingRetries = new ArrayDeque<>();

  /** The number after the last row so far, or the first unused one if that is lower. */
  private long nextSequence;

  /** The first used number whose event the input does not repeat, or null. */
  private @Nullable Long unconfirmedSequence;

  /** Finds the events under the lines before the first row, such as a CSV header. */
  private @Nullable Predicate<Batch> headerMatcher;

  /**
   * With {@code areRetriesConfirmed}, an earlier attempt of this input has passed the comparison of
   * its retries, so only the search for the events under its header continues.
   */
  public RetryGuard(
      ConnectorProducer producer,
      RecordSender.BatchSender target,
      long firstSequence,
      boolean areRetriesConfirmed) {
    this.areRetriesConfirmed = areRetriesConfirmed;
    this.producer = producer;
    this.target = target;
    this.firstSequence = firstSequence;
    firstUnusedSequence = producer.getLastSavedSequence() + 1;
    nextSequence = firstSequence;
  }

  /** Excludes the events of releases that stored too few checksums to confirm a retry. */
  public static boolean needsConfirmation(ConnectorProducer producer, long sequence) {
    return sequence >= producer.getLegacySequenceCount()
        && producer.isRangeSaved(sequence, sequence);
  }

  /** Returns a test for a row that equals an event from {@code start} to before {@code end}. */
  public static Predicate<Batch> matchSavedEvents(
      ConnectorProducer producer, long start, long end) {
    List<Predicate<Batch>> matchers =
        LongStream.range(start, end)
            .mapToObj(producer::findEventMatcher)
            .filter(Objects::nonNull)
            .toList();
    return batch -> matchers.stream().anyMatch(matcher -> matcher.test(batch));
  }

  @Override
  public CompletableFuture<SendResult> sendBatch(long[] sequences, Batch batch) {
    if (headerMatcher == null) {
      nextSequence = Math.min(sequences[0], firstUnusedSequence);
      headerMatcher = matchSavedEvents(producer, firstSequence, nextSequence);
    }
    int retryCount = 0;
    while (retryCount < batch.rowCount() && sequences[retryCount] < firstUnusedSequence) {
      checkOmittedLines(sequences[retryCount++]);
      nextSequence++;
    }
    if (retryCount == batch.rowCount()) {
      return sendRetries(sequences, batch);
    }
    if (retryCount == 0) {
      checkNewRows(batch, headerMatcher);
      return target.sendBatch(sequences, batch);
    }
    var retries = sendRetries(Arrays.copyOf(sequences, retryCount), batch.slice(0, retryCount));
    Batch newRows = batch.slice(retryCount, batch.rowCount());
    checkNewRows(newRows, headerMatcher);
    int rowOffset = retryCount;
    return target
        .sendBatch(Arrays.copyOfRange(sequences, retryCount, batch.rowCount()), newRows)
        .thenCombine(retries, (second, first) -> first.append(second, rowOffset));
  }

  private CompletableFuture<SendResult> sendRetries(long[] sequences, Batch batch) {
    while (!pendingRetries.isEmpty() && pendingRetries.element().isDone()) {
      checkRetries(pendingRetries.remove().join());
    }
    CompletableFuture<SendResult> result = target.sendBatch(sequences, batch);
    pendingRetries.add(result);
    return result;
  }

  private void checkNewRows(Batch rows, Predicate<Batch> matcher) {
    checkOmittedLines(firstUnusedSequence);
    if (!pendingRetries.isEmpty()) {
      producer.flush().join();
    }
    while (!pendingRetries.isEmpty()) {
      checkRetries(pendingRetries.remove().join());
    }
    if (unconfirmedSequence != null && !areRetriesConfirmed) {
      throw createRefusal(
          unconfirmedSequence, "is not confirmed as the event that is saved under it");
    }
    if (matcher.test(rows)) {
      throw createRefusal(
          firstSequence, "is no record, and a later line equals the event that is saved under it");
    }
  }

  private RenumberedInputException createRefusal(long sequence, String problem) {
    producer.flush().join();
    return new RenumberedInputException(sequence, problem, producer.getLastSavedSequence() + 1);
  }

  /** A line that is malformed now may have been saved by an earlier definition of the source. */
  private void checkOmittedLines(long endSequence) {
    for (; nextSequence < endSequence; nextSequence++) {
      if (unconfirmedSequence == null
          && needsConfirmation(producer, nextSequence)
          && producer.findEarlierDefinition(nextSequence) == null) {
        unconfirmedSequence = nextSequence;
      }
    }
  }

  private void checkRetries(SendResult result) {
    for (SendResult.Refusal refusal : result.refusals()) {
      if (unconfirmedSequence == null
          && (refusal.isConflict() || needsConfirmation(producer, refusal.sequence()))) {
        unconfirmedSequence = refusal.sequence();
      }
    }
  }
}
