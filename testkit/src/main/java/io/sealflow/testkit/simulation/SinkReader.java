package io.sealflow.testkit.simulation;

import io.sealflow.client.ConsumerException;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.Tuple;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An application that reads every sink, and stores each cursor atomically with its records. */
final class SinkReader {
  private static final Duration POLL_PERIOD = Duration.ofMillis(40);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final String subscription;
  private final DeliveryChecker checker;
  private final Map<String, List<Tuple>> rows = new LinkedHashMap<>();
  private final Map<String, Cursor> cursors = new HashMap<>();
  private final Map<String, List<SinkBatch>> batches = new HashMap<>();
  private final Map<String, SinkConsumer> consumers = new LinkedHashMap<>();
  private SimulatedClient process;
  private boolean isStopped;

  /** The sinks whose stored cursors have passed records that a restore has lost. */
  private final Set<String> rewoundSinks = new HashSet<>();

  SinkReader(
      Simulation simulation,
      SimulatedCluster cluster,
      List<String> sinks,
      String subscription,
      DeliveryChecker checker) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.subscription = subscription;
    this.checker = checker;
    sinks.forEach(sink -> rows.put(sink, new ArrayList<>()));
    process = simulation.addClient(new Principal(Principal.Role.CONSUMER, subscription));
    openConsumers();
  }

  SimulatedClient getProcess() {
    return process;
  }

  Map<String, List<Tuple>> getRows() {
    return rows;
  }

  List<Tuple> getRows(String sink) {
    return Objects.requireNonNull(rows.get(sink));
  }

  @Nullable Cursor getCursor(String sink) {
    return cursors.get(sink);
  }

  List<SinkBatch> getBatches(String sink) {
    return batches.computeIfAbsent(sink, _ -> new ArrayList<>());
  }

  boolean isOpen() {
    return consumers.size() == rows.size();
  }

  boolean hasReached(List<LogPosition> ends) {
    return isOpen() && consumers.values().stream().allMatch(consumer -> consumer.hasReached(ends));
  }

  /** Replaces the process by one that resumes from the stored cursors. */
  void restart() {
    if (isStopped) {
      return;
    }
    process.crash();
    consumers.clear();
    process = simulation.addClient(new Principal(Principal.Role.CONSUMER, subscription));
    openConsumers();
  }

  void stop() {
    isStopped = true;
    process.crash();
    consumers.clear();
  }

  /** Restarts without the records beyond {@code restoredEnds}. */
  void resume(Map<LogId, Long> restoredEnds) {
    rows.forEach(
        (sink, sinkRows) -> {
          if (getBatches(sink)
              .removeIf(
                  batch ->
                      batch.getEntry().offset()
                          >= restoredEnds.getOrDefault(batch.getEntry().log(), 0L))) {
            rewoundSinks.add(sink);
            sinkRows.clear();
            getBatches(sink)
                .forEach(batch -> sinkRows.addAll(Tuple.readBatch(batch.getExactRows())));
          }
        });
    isStopped = false;
    restart();
  }

  private void openConsumers() {
    SealflowClient client = cluster.connect(process);
    EventLoop loop = process.getLoop();
    rows.keySet().forEach(sink -> openConsumer(client, sink));
    loop.scheduleRepeating(POLL_PERIOD, () -> consumers.forEach(this::pollSink));
  }

  private void openConsumer(SealflowClient client, String sink) {
    CompletableFuture<SinkConsumer> opened =
        client.openConsumer(
            new ConsumerOptions(sink, subscription, cursors.get(sink), CALL_TIMEOUT));
    EventLoop loop = process.getLoop();
    var _ = opened.whenComplete((_, _) -> loop.execute(() -> handleOpening(client, sink, opened)));
  }

  /** A cursor of a lost pipeline version is refused even if it has passed no lost record. */
  private void handleOpening(
      SealflowClient client, String sink, CompletableFuture<SinkConsumer> opened) {
    if (opened.isCompletedExceptionally()
        && opened.exceptionNow() instanceof ConsumerException refusal
        && refusal.getRestoredCursor() != null) {
      rewoundSinks.remove(sink);
      cursors.put(sink, refusal.getRestoredCursor());
      openConsumer(client, sink);
    } else {
      consumers.put(sink, opened.join());
      // After a restore, the consumer continues before the lost markers of the stored cursor.
      Cursor cursor = opened.join().getCursor();
      cursors.computeIfPresent(sink, (_, stored) -> cursor.isBehind(stored) ? cursor : stored);
      Promise.IDENTICAL_OUTPUT.require(
          !rewoundSinks.contains(sink),
          () -> "a cursor of " + sink + " beyond the restore point was accepted");
    }
  }

  private void pollSink(String sink, SinkConsumer consumer) {
    try {
      for (SinkBatch batch; (batch = consumer.poll(Duration.ZERO)) != null; ) {
        List<Tuple> delivered = Tuple.readBatch(batch.getExactRows());
        checker.checkDelivery(sink, batch.getEntry(), delivered, getRows(sink).size());
        getRows(sink).addAll(delivered);
        getBatches(sink).add(batch);
      }
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    cursors.put(sink, consumer.getCursor());
    if (simulation.getRandom().nextInt(40) == 0) {
      var _ = consumer.commit(consumer.getCursor());
    }
  }
}
