package io.sealflow.gateway.kafka;

import io.sealflow.client.ConfirmedEventTime;
import io.sealflow.client.EventTimeSnapshot;
import io.sealflow.client.Producer;
import io.sealflow.client.SendResult;
import io.sealflow.gateway.RecordSender;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;

/** Sends the batches of one partition, and seals behind their {@link ConfirmedEventTime}. */
final class PartitionSealer implements RecordSender.BatchSender {
  /** A partition's first time counts with one successor. */
  private static final int MIN_FIRST_VOTE_COUNT = 2;

  private final Producer producer;
  private final SealSpec seal;
  private final ConfirmedEventTime eventTime;
  private final InstantSource clock;
  private final ReplayTimes replayTimes;

  /** Completes when {@link #eventTime} has the times of all sent batches. */
  private CompletableFuture<Void> tracking = CompletableFuture.allOf();

  private LongUnaryOperator writeTimes = _ -> ConfirmedEventTime.NO_WRITE_TIME;

  PartitionSealer(Producer producer, Duration maxLateness, InstantSource clock) {
    SealSpec sourceSeal = producer.getSource().omitAssignedField().seal();
    if (sourceSeal == null || !sourceSeal.isTimed()) {
      throw new IllegalArgumentException(
          "the source '%s' has no timed seal; pass --no-seal instead of --max-lateness"
              .formatted(producer.getSource().name()));
    }
    this.producer = producer;
    this.clock = clock;
    seal = sourceSeal;
    eventTime =
        new ConfirmedEventTime(
            maxLateness, producer.getSealedRegion().getMinTime(), MIN_FIRST_VOTE_COUNT);
    replayTimes = new ReplayTimes(seal.timeField(), producer.getSealedRegion().getMinTime());
  }

  /** Returns the times that limit the seals, which must be added before the first batch. */
  ReplayTimes getReplayTimes() {
    return replayTimes;
  }

  /** Sets the function from the offset of a record in the next batches to its Kafka timestamp. */
  void setWriteTimes(LongUnaryOperator writeTimes) {
    this.writeTimes = writeTimes;
  }

  @Override
  public CompletableFuture<SendResult> sendBatch(long[] sequences, Batch batch) {
    CompletableFuture<SendResult> result = producer.sendParsedBatch(sequences, batch);
    long[] batchWriteTimes = Arrays.stream(sequences).map(writeTimes).toArray();
    tracking =
        tracking.thenAcceptBoth(
            result,
            (_, outcome) ->
                eventTime.addSavedTimes(
                    batch.getColumn(seal.timeField()),
                    batch.rowCount(),
                    outcome.refusals(),
                    row -> batchWriteTimes[row],
                    clock.millis()));
    return result;
  }

  /**
   * Seals once the sent batches, which precede {@code nextOffset}, have their outcomes. Call no
   * method before that completes.
   */
  CompletableFuture<Void> sealSentBatches(long nextOffset) {
    return tracking.thenCompose(_ -> advanceSeal(replayTimes.getMaxSealTime(nextOffset)));
  }

  EventTimeSnapshot createSnapshot() {
    return eventTime.createSnapshot();
  }

  /** Continues with the event time of an earlier process. */
  void restoreSnapshot(EventTimeSnapshot snapshot) {
    eventTime.restoreSnapshot(snapshot, clock.millis());
  }

  /** Returns whether the timeout has confirmed a jump, so that the partition must seal again. */
  boolean confirmIdleJump(BooleanSupplier isAtEnd) {
    return eventTime.endExpiredVotes(clock.millis(), isAtEnd);
  }

  private CompletableFuture<Void> advanceSeal(long maxTime) {
    long time = Math.min(maxTime, eventTime.computeSealTime(clock.millis()));
    boolean isAdvance =
        time != SealMap.OPEN
            && seal.roundDown(SealMap.ofAllKeys(time)).getMinTime()
                > producer.getSealedRegion().getMinTime();
    return isAdvance ? producer.seal(time) : CompletableFuture.allOf();
  }
}
