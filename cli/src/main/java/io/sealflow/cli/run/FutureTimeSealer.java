package io.sealflow.cli.run;

import io.sealflow.client.EventTimeTracker;
import io.sealflow.client.Producer;
import io.sealflow.client.SendResult;
import io.sealflow.gateway.RecordSender;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** At the end of an input, seals behind the times that were ahead of the clock when it was sent. */
public final class FutureTimeSealer implements RecordSender.BatchSender {
  /** A time that is further ahead is a wrong timestamp, and not one of a clock that is ahead. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(5);

  private final Producer producer;
  private final RecordSender.BatchSender target;
  private final long latenessMillis;
  private final LongSupplier clock;
  private final SealSpec seal;
  private final EventTimeTracker tracker;

  /**
   * Sends through {@code target}. The source must have a timed seal.
   *
   * @param clock returns the time after which the seals of {@code target} ignore an event
   */
  public FutureTimeSealer(
      Producer producer, RecordSender.BatchSender target, long latenessMillis, LongSupplier clock) {
    this.producer = producer;
    this.target = target;
    this.latenessMillis = latenessMillis;
    this.clock = clock;
    seal = Objects.requireNonNull(producer.getSource().seal());
    tracker = new EventTimeTracker(latenessMillis);
  }

  @Override
  public CompletableFuture<SendResult> sendBatch(long[] sequences, Batch batch) {
    return target.sendBatch(sequences, batch).thenApply(result -> observeTimes(batch, result));
  }

  /** Waits until the clock has passed the last time, and seals. All outcomes must have arrived. */
  public void sealFinalTime(PrintWriter progress) throws InterruptedException {
    long finalTime = tracker.getFinalTime();
    if (!advancesSeal(finalTime)) {
      return;
    }
    long waitMillis = Math.max(finalTime, 0) - System.currentTimeMillis();
    if (waitMillis > MAX_CLOCK_SKEW.toMillis()) {
      progress.printf(
          "The event time %s is more than %d minutes ahead of the clock, and advances no seal.%n",
          Instant.ofEpochMilli(finalTime), MAX_CLOCK_SKEW.toMinutes());
    } else if (waitMillis > 0) {
      progress.printf(
          "Waiting until %s, because the seal must not pass the clock.%n",
          Instant.ofEpochMilli(finalTime));
      Thread.sleep(waitMillis + 1);
    }
    long time = tracker.advanceClock(System.currentTimeMillis());
    if (advancesSeal(time)) {
      producer.seal(SealMap.subtractLateness(time, latenessMillis)).join();
    }
  }

  private boolean advancesSeal(long eventTime) {
    SealMap region = SealMap.ofAllKeys(SealMap.subtractLateness(eventTime, latenessMillis));
    return !producer.getSealedRegion().covers(seal.roundDown(region));
  }

  private synchronized SendResult observeTimes(Batch batch, SendResult result) {
    tracker.addSavedTimes(
        batch.getColumn(seal.timeField()), batch.rowCount(), result.refusals(), clock.getAsLong());
    return result;
  }
}
