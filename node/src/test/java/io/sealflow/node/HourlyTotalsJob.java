package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Drives a small version of the main job through a client, and knows its expected output. */
final class HourlyTotalsJob {
  /** Lets real or simulated time pass. */
  interface Waiter {
    void waitUntil(BooleanSupplier condition);
  }

  private record Group(long merchantId, long hour) {}

  private static final long HOUR_MILLIS = 3_600_000;
  private static final int PRODUCER_COUNT = 3;
  private static final int BATCH_ROW_COUNT = 200;
  private static final long HOLD_CENTS = 1000;
  static final String PIPELINE =
      """
      pipeline: totals
      sources:
        events:
          fields: {event_time: {type: timestamp, unit: ms}, merchant_id: int64, amount_cents: int64}
          derived:
            second: window(event_time, '1s')
            hour: window(event_time, '1h')
          seal: [merchant_id, second]
          producers: 3
          session_timeout: never
      components:
        totals:
          type: aggregate
          input: events
          by: [merchant_id, hour]
          compute: {result: sum(amount_cents)}
        holds:
          type: threshold
          input: events
          by: [merchant_id, hour]
          order_by: [event_time]
          when: sum(amount_cents) >= 1000
          select: {result: sum(amount_cents)}
      sinks: [totals, holds]
      """;

  private SealflowClient client;
  private final Waiter waiter;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Producer> producers = new ArrayList<>();
  private final Map<Group, Long> expectedTotals = new HashMap<>();
  private final Map<Group, Long> expectedHolds = new HashMap<>();
  private long nextHour;
  private final List<List<Batch>> sentBatches = new ArrayList<>();

  HourlyTotalsJob(SealflowClient client, Waiter waiter) {
    this.client = client;
    this.waiter = waiter;
  }

  void deployPipeline() {
    Bundle bundle = Bundles.create(PIPELINE, Map.of());
    Topology topology = new PipelineCompiler().compile(bundle).getTopology();
    waitFor(client.getAdminClient().waitUntilReady(Duration.ofSeconds(60)));
    waitFor(client.getAdminClient().deploy(bundle, topology));
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      producers.add(waitFor(client.openProducer(ProducerOptions.of("events", "" + index))));
      sentBatches.add(new ArrayList<>());
    }
  }

  void setClient(SealflowClient newClient) {
    client = newClient;
  }

  /** Opens every producer again, and returns the number of events that it has to resend. */
  long resendLostEvents() {
    long resentCount = 0;
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      Producer producer = waitFor(client.openProducer(ProducerOptions.of("events", "" + index)));
      producers.set(index, producer);
      List<Batch> batches = sentBatches.get(index);
      for (int number = Math.toIntExact((producer.getLastSavedSequence() + 1) / BATCH_ROW_COUNT);
          number < batches.size();
          number++) {
        resentCount += batches.get(number).rowCount();
        assertThat(
                waitFor(producer.sendBatch((long) number * BATCH_ROW_COUNT, batches.get(number)))
                    .refusals())
            .isEmpty();
      }
    }
    return resentCount;
  }

  void produceHour() {
    sendHour();
    sealSentHours();
  }

  /** Sends the events of the next hour. Later producers send earlier times. */
  void sendHour() {
    long hour = nextHour;
    nextHour += HOUR_MILLIS;
    long time = hour;
    for (Producer producer : producers.reversed()) {
      long[][] values = new long[3][BATCH_ROW_COUNT];
      for (int row = 0; row < BATCH_ROW_COUNT; row++) {
        values[0][row] = time += 1000;
        values[1][row] = random.nextLong(20);
        values[2][row] = random.nextLong(-50, 150);
        Group group = new Group(values[1][row], hour);
        long total = expectedTotals.merge(group, values[2][row], Long::sum);
        if (total >= HOLD_CENTS) {
          expectedHolds.putIfAbsent(group, total);
        }
      }
      Batch batch =
          Batch.of(
              BATCH_ROW_COUNT,
              Column.of(FieldType.TIMESTAMP, values[0]),
              Column.of(FieldType.INT64, values[1]),
              Column.of(FieldType.INT64, values[2]));
      sentBatches.get(producers.indexOf(producer)).add(batch);
      producer.sendBatch(batch);
    }
  }

  void sealSentHours() {
    producers.forEach(producer -> waitFor(producer.seal(nextHour)));
  }

  /** Reads both sinks from the start, and compares them with all that was produced. */
  void verifySinks() {
    List<LogPosition> ends =
        waitFor(client.getAdminClient().waitUntilDrained(Duration.ofSeconds(60)));
    assertThat(readSink("totals", ends)).isNotEmpty().isEqualTo(expectedTotals);
    assertThat(readSink("holds", ends)).isNotEmpty().isEqualTo(expectedHolds);
  }

  private Map<Group, Long> readSink(String sink, List<LogPosition> ends) {
    Map<Group, Long> results = new HashMap<>();
    try (SinkConsumer consumer = waitFor(client.openConsumer(ConsumerOptions.of(sink)))) {
      waiter.waitUntil(
          () -> {
            SinkBatch batch = pollBatch(consumer);
            for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
              Group group =
                  new Group(
                      batch.getColumn("merchant_id").values()[row],
                      batch.getColumn("hour").values()[row]);
              assertThat(results.put(group, batch.getColumn("result").values()[row])).isNull();
            }
            return consumer.hasReached(ends);
          });
    }
    return results;
  }

  static SinkBatch pollBatch(SinkConsumer consumer) {
    try {
      return consumer.poll(Duration.ZERO);
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    waiter.waitUntil(future::isDone);
    return future.join();
  }
}
