package io.sealflow.client;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.log.EventDigests;
import io.sealflow.protocol.log.SessionToken;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The callers' side of a {@link ProducerSession}. */
final class BufferedProducer implements ConnectorProducer {
  private final EventLoop loop;
  private final Source source;
  private final Source sentSource;
  private final Schema schema;
  private final ProducerSession session;
  private final RequestBuffer buffer;
  private final Duration timeout;

  /** Completes when the controllers have been told of the session's end, if they need to be. */
  private final CompletableFuture<?> departure;

  BufferedProducer(
      EventLoop loop,
      Source source,
      ProducerSession session,
      Duration timeout,
      CompletableFuture<?> departure) {
    this.departure = departure;
    this.loop = loop;
    this.source = source;
    this.session = session;
    this.timeout = timeout;
    sentSource = source.omitAssignedField();
    schema = Timestamps.roundToMillis(sentSource.schema());
    buffer = session.getBuffer();
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  public Source getSource() {
    return source;
  }

  @Override
  public long getSessionId() {
    return session.getId();
  }

  @Override
  public SessionToken getSessionToken() {
    return session.getToken();
  }

  @Override
  public CompletableFuture<Void> confirmSession() {
    return buffer.addSeal(SealMap.EMPTY);
  }

  @Override
  public @Nullable Backpressure findBackpressure() {
    return session.findBackpressure();
  }

  @Override
  public boolean isResendDue() {
    return session.isResendDue();
  }

  @Override
  public long getLastSavedSequence() {
    return session.getCommittedState().lastSequence();
  }

  @Override
  public boolean isRangeSaved(long firstSequence, long lastSequence) {
    var state = session.getCommittedState();
    return lastSequence <= state.lastSequence()
        && !state.refused().mayOverlap(firstSequence, lastSequence)
        && !state.skipped().mayOverlap(firstSequence, lastSequence);
  }

  @Override
  public @Nullable Predicate<Batch> findEventMatcher(long sequence) {
    var state = session.getCommittedState();
    EventDigests digests = state.getAllDigests();
    int range = digests.findRange(sequence);
    if (range == digests.size() || digests.getSequence(range) != sequence) {
      return null;
    }
    int fieldCount = state.recentDigests().getFieldCount(sequence);
    return RowDigests.findMatcher(
        sentSource.schema(),
        fieldCount,
        sequence,
        digests.getSum(range) - digests.getSum(range - 1));
  }

  @Override
  public long getLegacySequenceCount() {
    return session.getCommittedState().getLegacySequenceCount();
  }

  @Override
  public @Nullable EarlierDefinition findEarlierDefinition(long sequence) {
    return session.findEarlierDefinition(sequence);
  }

  @Override
  public SealMap getSealedRegion() {
    return session.getCommittedState().marks();
  }

  @Override
  public CompletableFuture<Long> send(List<? extends @Nullable Object> values) {
    return buffer.addRow(RequestBuffer.NEXT_SEQUENCE, EventShapes.appendNulls(getSchema(), values));
  }

  @Override
  public CompletableFuture<Long> send(long sequence, List<? extends @Nullable Object> values) {
    return buffer.addRow(checkSequence(sequence), EventShapes.appendNulls(getSchema(), values));
  }

  @Override
  public CompletableFuture<SendResult> sendBatch(Batch batch) {
    return sendConsecutively(RequestBuffer.NEXT_SEQUENCE, batch);
  }

  @Override
  public CompletableFuture<SendResult> sendBatch(long firstSequence, Batch batch) {
    return sendConsecutively(checkSequence(firstSequence), batch);
  }

  @Override
  public CompletableFuture<SendResult> sendBatch(long[] sequences, Batch batch) {
    return sendIfMillis(batch, () -> sendParsedBatch(sequences, batch));
  }

  @Override
  public CompletableFuture<SendResult> sendParsedBatch(long[] sequences, Batch batch) {
    return sendParsedBatch(sequences, batch, null);
  }

  @Override
  public CompletableFuture<SendResult> sendParsedBatch(
      long[] sequences, Batch batch, @Nullable BitSet predictedLateRows) {
    if (sequences.length < batch.rowCount()) {
      throw new IllegalArgumentException(
          sequences.length + " sequence numbers for " + batch.rowCount() + " rows");
    }
    for (int row = 1; row < batch.rowCount(); row++) {
      if (sequences[row] <= sequences[row - 1]) {
        throw new IllegalArgumentException(
            "sequence number %d of row %d is not above its predecessor %d"
                .formatted(sequences[row], row, sequences[row - 1]));
      }
    }
    return batch.rowCount() == 0
        ? sendBatch(batch)
        : buffer.addBatch(
            checkSequence(sequences[0]),
            sequences,
            EventShapes.appendNulls(getSchema(), batch),
            predictedLateRows);
  }

  @Override
  public CompletableFuture<Void> seal(long beforeMillis) {
    return buffer.addSeal(roundDown(SealMap.ofAllKeys(beforeMillis), checkSeal(beforeMillis)));
  }

  @Override
  public CompletableFuture<Void> seal(Collection<KeyRange> keyRanges, long beforeMillis) {
    SealSpec seal = checkSeal(beforeMillis);
    if (seal.keyFields().isEmpty()) {
      throw new IllegalArgumentException(
          "the seal of source '" + source.name() + "' has no key field");
    }
    checkKeyTypes(seal, keyRanges);
    return buffer.addSeal(
        roundDown(SealMap.ofRanges(keyRanges, seal.keyFields().size(), beforeMillis), seal));
  }

  @Override
  public CompletableFuture<Void> sealAll() {
    return buffer.addSeal(source.seal() == null ? SealMap.EMPTY : SealMap.FULL);
  }

  @Override
  public CompletableFuture<Void> flush() {
    return buffer.addFlush();
  }

  @Override
  public CompletableFuture<Void> flushAutoSeal() {
    return flush().thenComposeAsync(unused -> addAutoSeal(), loop);
  }

  private CompletableFuture<Void> addAutoSeal() {
    long time = session.computeFinalSealTime();
    return time == SealMap.OPEN
            || roundDown(SealMap.ofAllKeys(time), checkSeal(time)).getMinTime()
                <= getSealedRegion().getMinTime()
        ? CompletableFuture.allOf()
        : seal(time);
  }

  @Override
  public void close() {
    CompletableFuture<Boolean> ended =
        flush()
            // The entry of an empty seal acknowledges the events, which shrinks the stored state.
            .thenCompose(
                unused ->
                    session.hasMergeableDigests()
                        ? buffer.addSeal(SealMap.EMPTY)
                        : CompletableFuture.allOf())
            .handle(
                (result, error) -> {
                  abort();
                  return true;
                });
    if (buffer.mayBlock()) {
      long savedSequence;
      do {
        savedSequence = getLastSavedSequence();
      } while (!ended
              .copy()
              .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
              .join()
          && getLastSavedSequence() > savedSequence);
      // The process may exit next. The client's loop has stopped if the client was closed first.
      departure
          .thenApply(unused -> true)
          .completeOnTimeout(false, Producers.END_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
          .join();
    }
  }

  @Override
  public void abort() {
    Runnable end = () -> session.end(ProducerException.Code.OUTCOME_UNKNOWN, "closed");
    if (buffer.isLoopThread()) {
      end.run();
    } else if (!buffer.isClosed()) {
      loop.execute(end);
    }
  }

  private CompletableFuture<SendResult> sendConsecutively(long firstSequence, Batch batch) {
    return sendIfMillis(
        batch,
        () -> buffer.addBatch(firstSequence, null, EventShapes.appendNulls(getSchema(), batch)));
  }

  private CompletableFuture<SendResult> sendIfMillis(
      Batch batch, Supplier<CompletableFuture<SendResult>> send) {
    String violation = EventShapes.findOtherUnit(sentSource, batch);
    return violation == null
        ? send.get()
        : CompletableFuture.failedFuture(
            new ProducerException(ProducerException.Code.INVALID_EVENT, violation));
  }

  private SealSpec checkSeal(long beforeMillis) {
    SealSpec seal = source.seal();
    if (seal == null) {
      throw new IllegalArgumentException("source '" + source.name() + "' declares no seal");
    }
    if (!seal.isTimed() && beforeMillis != SealMap.CLOSED) {
      throw new IllegalArgumentException(
          "the seal of source '%s' has no time field, so beforeMillis must be SealMap.CLOSED"
              .formatted(source.name()));
    }
    return seal;
  }

  private void checkKeyTypes(SealSpec seal, Collection<KeyRange> keyRanges) {
    List<FieldType> expectedTypes =
        seal.keyFields().stream()
            .map(index -> source.schema().getField(index).type())
            .map(type -> type.isTimestamp() ? FieldType.INT64 : type)
            .map(type -> type.isDecimal() ? FieldType.DECIMAL_18 : type)
            .toList();
    for (KeyRange range : keyRanges) {
      for (SealKey key : List.of(range.first(), range.last())) {
        int valueCount = Math.min(key.types().size(), expectedTypes.size());
        if (!key.types().equals(expectedTypes.subList(0, valueCount))) {
          throw new IllegalArgumentException(
              "the seal keys of source '%s' have the types %s, but a key in keyRanges has %s"
                  .formatted(source.name(), expectedTypes, key.types()));
        }
      }
    }
  }

  private static SealMap roundDown(SealMap region, SealSpec seal) {
    return seal.isTimed() ? seal.roundDown(region) : region;
  }

  private static long checkSequence(long sequence) {
    if (sequence < 0) {
      throw new IllegalArgumentException("sequence number " + sequence + " is negative");
    }
    return sequence;
  }
}
