package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A session of one named producer of a source. Safe for use by several threads.
 *
 * <p>A future completes when its events are durable on two of three ingest replicas, or fails with
 * a {@link ProducerException}. Futures complete in call order on the client's event loop, so their
 * callbacks must not block. The send methods block while {@link ProducerOptions#maxBufferedEvents}
 * events are unacknowledged, or while those of the client's producers fill their share of the heap.
 *
 * <p>Each event has a sequence number: by default its predecessor's plus one, starting after {@link
 * #getLastSavedSequence}. Explicit numbers must not be negative and may have gaps. An event whose
 * number is not above all earlier ones is a retry: it is not saved again and gets its original
 * outcome, or {@code SEQUENCE_CONFLICT} if it differs from the saved event, or {@code
 * OUTCOME_UNKNOWN} if it can no longer be compared.
 */
public interface Producer extends AutoCloseable {
  /** For how long the ingest nodes have given a session no credit for events, and why. */
  record Backpressure(Duration duration, String reason) {}

  /**
   * Returns the fields of the source, in the order in which values and columns are passed. A field
   * that is assigned at ingest is not among them.
   */
  Schema getSchema();

  /** Returns the source's name, fields and seal. */
  Source getSource();

  /** Returns the random id under which the controllers know this session. */
  long getSessionId();

  /** Returns null unless the ingest nodes gave no credit at the last commit or periodic check. */
  @Nullable Backpressure findBackpressure();

  /** Returns the highest sequence number whose outcome is durable, or -1 if there is none. */
  long getLastSavedSequence();

  /**
   * Returns whether an event is known to be saved under each number from {@code firstSequence} to
   * {@code lastSequence}: none is refused, unused, or too old to tell.
   */
  boolean isRangeSaved(long firstSequence, long lastSequence);

  /** Returns the first sequence number after those that clients of earlier releases have used. */
  long getLegacySequenceCount();

  /**
   * Returns null unless the source's fields or formats have changed since {@code sequence} was
   * used.
   */
  @Nullable EarlierDefinition findEarlierDefinition(long sequence);

  /** Returns the committed region in which this producer's events are refused. */
  SealMap getSealedRegion();

  /**
   * Sends one event; the future holds its sequence number.
   *
   * @param values one for each field: a Long, Integer, Double, Boolean, String, Instant or null. A
   *     number in a timestamp field has that field's {@code unit}.
   */
  CompletableFuture<Long> send(List<? extends @Nullable Object> values);

  CompletableFuture<Long> send(long sequence, List<? extends @Nullable Object> values);

  /**
   * Sends the rows of {@code batch}, whose arrays must not change until the future completes. Late
   * and invalid rows are listed in the result, and the other rows are saved. A timestamp column
   * holds epoch milliseconds.
   */
  CompletableFuture<SendResult> sendBatch(Batch batch);

  /** Sends rows with consecutive sequence numbers from {@code firstSequence}. */
  CompletableFuture<SendResult> sendBatch(long firstSequence, Batch batch);

  /** Sends rows with one strictly ascending sequence number each. */
  CompletableFuture<SendResult> sendBatch(long[] sequences, Batch batch);

  /**
   * As {@link #sendBatch(long[], Batch)}, for timestamps that have been parsed and are known to be
   * milliseconds. The other methods refuse a column whose values all look like another unit.
   */
  CompletableFuture<SendResult> sendParsedBatch(long[] sequences, Batch batch);

  /**
   * As {@link #sendParsedBatch(long[], Batch)}, for retries whose refusals may be forgotten.
   *
   * @param predictedLateRows the rows that are presumed to have got {@code WINDOW_SEALED}. It
   *     decides outcomes only where the other rows match the checksum of the saved events.
   */
  default CompletableFuture<SendResult> sendParsedBatch(
      long[] sequences, Batch batch, @Nullable BitSet predictedLateRows) {
    return sendParsedBatch(sequences, batch);
  }

  /** Promises that no later event has a time below {@code beforeMillis}, rounded down. */
  CompletableFuture<Void> seal(long beforeMillis);

  /**
   * Like {@link #seal(long)} for some keys. {@link SealMap#CLOSED} seals them for all times. A
   * bound with only the leading values includes every key that starts with them.
   */
  CompletableFuture<Void> seal(Collection<KeyRange> keyRanges, long beforeMillis);

  /** Ends the stream: promises that this producer sends no more events. */
  CompletableFuture<Void> sealAll();

  /** Completes when all earlier calls have their outcome. Retries then wait for no later ones. */
  CompletableFuture<Void> flush();

  /**
   * As {@link #flush}, and then commits the automatic seal that those calls allow, which otherwise
   * follows within 100 ms. A jump in the last event times counts at once, so call this at the end
   * of the input. After a restore of the cluster, it also says that all lost events were resent.
   */
  CompletableFuture<Void> flushAutoSeal();

  /**
   * Waits up to {@link ProducerOptions#timeout} for outstanding outcomes, then ends the session. It
   * seals nothing, and the producer stays in the source's producer set.
   */
  @Override
  void close();

  /** Ends the session at once, as a crash would; outstanding futures fail as of unknown outcome. */
  void abort();
}
