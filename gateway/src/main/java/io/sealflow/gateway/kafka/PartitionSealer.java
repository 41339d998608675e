package io.sealflow.gateway.kafka;

import io.sealflow.client.ConfirmedEventTime;
import io.sealflow.client.Producer;
import io.sealflow.client.SendResult;
import io.sealflow.gateway.RecordSender;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Sends the batches of one partition, and seals behind their {@link ConfirmedEventTime}. */
final class PartitionSealer implements RecordSender.BatchSender {
  /**
   * A jump in a partition's last record counts after this long without a successor. Otherwise a
   * feed that ends with such a record would leave its windows open.
   */
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final Producer producer;
  private final SealSpec seal;
  private final ConfirmedEventTime eventTime;
  private final InstantSource clock;

  /** Completes when {@link #eventTime} has the times of all sent batches. */
  private CompletableFuture<Void> tracking = CompletableFuture.allOf();

  private long lastSendMillis;

  PartitionSealer(Producer producer, Duration maxLateness, InstantSource clock) {
    SealSpec sourceSeal = producer.getSource().seal();
    if (sourceSeal == null || !sourceSeal.isTimed()) {
      throw new IllegalArgumentException(
          "the source '%s' has no timed seal; pass --no-seal instead of --max-lateness"
              .formatted(producer.getSource().name()));
    }
    this.producer = producer;
    this.clock = clock;
    seal = sourceSeal;
    eventTime = new ConfirmedEventTime(maxLateness);
  }

  @Override
  public CompletableFuture<SendResult> sendBatch(long[] sequences, Batch batch) {
    CompletableFuture<SendResult> result = producer.sendParsedBatch(sequences, batch);
    tracking =
        tracking.thenAcceptBoth(
            result,
            (_, outcome) ->
                eventTime.addSavedTimes(
                    batch.getColumn(seal.timeField()), batch.rowCount(), outcome, clock.millis()));
    lastSendMillis = clock.millis();
    return result;
  }

  /** Seals once the sent batches have their outcomes. Call no method before that completes. */
  CompletableFuture<Void> sealSentBatches() {
    return tracking.thenCompose(_ -> advanceSeal());
  }

  long getJumpTime() {
    return eventTime.getJumpTime();
  }

  /** Continues the unconfirmed jump of an earlier process, whose timeout starts anew. */
  void restoreJumpTime(long time) {
    eventTime.restoreJumpTime(time);
    lastSendMillis = clock.millis();
  }

  /** Returns whether the timeout has confirmed a jump, so that the partition must seal again. */
  boolean confirmIdleJump(BooleanSupplier isAtEnd) {
    boolean isConfirmed =
        eventTime.hasUnconfirmedJump()
            && clock.millis() - lastSendMillis >= IDLE_TIMEOUT.toMillis()
            && isAtEnd.getAsBoolean();
    if (isConfirmed) {
      eventTime.confirmJump(clock.millis());
    }
    return isConfirmed;
  }

  private CompletableFuture<Void> advanceSeal() {
    long time = eventTime.getSealTime(clock.millis());
    boolean isAdvance =
        time != SealMap.OPEN
            && seal.roundDown(SealMap.ofAllKeys(time)).getMinTime()
                > producer.getSealedRegion().getMinTime();
    return isAdvance ? producer.seal(time) : CompletableFuture.allOf();
  }
}
