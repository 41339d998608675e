package io.sealflow.testkit.simulation;

import io.sealflow.api.FieldType;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.Tuple;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One name of the source {@link SimulatedPipeline#ARRIVALS}, whose time is assigned at ingest. Its
 * successive processes have wrong clocks, and close, crash or overlap. None of them seals.
 */
final class AssignedTimeWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(AssignedTimeWriter.class);
  private static final long EVENT_IDS_PER_WRITER = 1_000_000;
  private static final Duration SEND_PERIOD = Duration.ofMillis(30);

  /** The skew that faults give most nodes at worst, and the tolerances of leader and writer. */
  private static final long MAX_ERROR_MILLIS = 7200;

  /** How long a reply that states the cluster's time may wait for a paused process. */
  private static final long MAX_PAUSE_MILLIS = 30_000;

  /** An event; its sequence number is its index. */
  private static final class Event {
    final List<Long> values;
    final long createdMillis;
    long acknowledgedMillis = Long.MAX_VALUE;

    Event(List<Long> values, long createdMillis) {
      this.values = values;
      this.createdMillis = createdMillis;
    }
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final int index;
  private final List<Event> events = new ArrayList<>();
  private final List<SimulatedClient> processes = new ArrayList<>();
  private @Nullable SimulatedClient current;
  private int acknowledgedCount;
  private boolean isGenerating = true;

  AssignedTimeWriter(Simulation simulation, SimulatedCluster cluster, int index) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.index = index;
    random = simulation.getRandom();
  }

  List<SimulatedClient> getProcesses() {
    processes.removeIf(process -> !process.isRunning());
    return processes;
  }

  /** Starts a process, and later its successor. */
  void startProcess() {
    if (isFinished()) {
      return;
    }
    SimulatedClient process =
        simulation.addClient(
            new Principal(Principal.Role.PRODUCER, SimulatedPipeline.ARRIVALS + "/" + index));
    LOGGER.debug("Starting the writer {} of assigned times as {}", index, process);
    process.setClockSkew(
        Duration.ofMillis(random.nextLong(-2000, 2000) * (random.nextInt(3) == 0 ? 1 << 24 : 1)));
    processes.add(process);
    current = process;
    var _ =
        cluster
            .connect(process)
            .openProducer(ProducerOptions.of(SimulatedPipeline.ARRIVALS, "" + index))
            .whenComplete(
                (producer, failure) ->
                    process
                        .getLoop()
                        .execute(
                            failure == null
                                ? () -> startSending(process, producer)
                                : () -> handleFailure(process, failure)));
  }

  void stopGenerating() {
    isGenerating = false;
  }

  /** Returns whether no further event will be created or saved. */
  boolean isFinished() {
    return !isGenerating && acknowledgedCount == events.size();
  }

  /** Returns a time that no event of any writer has exceeded so far. */
  long getMaxAssignedMillis() {
    return getClockMillis() + MAX_ERROR_MILLIS;
  }

  /** Checks the rows of the sink of the source. */
  void checkEvents(List<Tuple> delivered) {
    Map<Long, Tuple> rows = new TreeMap<>();
    for (Tuple row : delivered) {
      if (row.getLong(0) / EVENT_IDS_PER_WRITER == index) {
        Promise.SAVED_ONCE.require(
            rows.put(row.getLong(0), row) == null, () -> row + " was delivered twice");
      }
    }
    for (Event event : events) {
      Tuple row = rows.remove(event.values.getFirst());
      if (row == null) {
        Promise.SAVED_ONCE.require(false, () -> event.values + " was acknowledged, but lost");
        continue;
      }
      Promise.SAVED_ONCE.require(
          List.of(row.getLong(0), row.getLong(2), row.getLong(3)).equals(event.values),
          () -> event.values + " was delivered as " + row);
      long millis =
          Timestamps.toMillis(
              FieldType.TIMESTAMP_MICROS,
              Timestamps.fromObject(FieldType.TIMESTAMP_MICROS, row.toList().get(1)));
      Promise.CORRECT_OUTPUT.require(
          millis >= event.createdMillis - MAX_ERROR_MILLIS - MAX_PAUSE_MILLIS
              && millis - MAX_ERROR_MILLIS <= event.acknowledgedMillis,
          () ->
              "%s was created at %d and acknowledged at %d"
                  .formatted(row, event.createdMillis, event.acknowledgedMillis));
    }
    Promise.SAVED_ONCE.require(rows.isEmpty(), () -> rows.values() + " were never sent");
  }

  private void startSending(SimulatedClient process, Producer producer) {
    // The repeated events must be confirmed, although they would now get other times.
    int[] nextSequence = {Math.max(0, acknowledgedCount - random.nextInt(4))};
    process
        .getLoop()
        .scheduleRepeating(
            SEND_PERIOD,
            () -> {
              if (isGenerating && process.equals(current) && random.nextBoolean()) {
                createEvents();
              }
              while (nextSequence[0] < events.size()) {
                sendEvent(process, producer, nextSequence[0]++);
              }
            });
    simulation.schedule(
        Duration.ofMillis(random.nextInt(300, 8000)), () -> replaceProcess(process, producer));
  }

  private void createEvents() {
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      long eventId = index * EVENT_IDS_PER_WRITER + events.size();
      List<Long> values =
          List.of(eventId, random.nextLong(SimulatedPipeline.KEY_COUNT), random.nextLong(50));
      events.add(new Event(values, getClockMillis()));
    }
  }

  private void sendEvent(SimulatedClient process, Producer producer, int sequence) {
    Event event = events.get(sequence);
    var _ =
        producer
            .send(sequence, event.values)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    event.acknowledgedMillis = Math.min(event.acknowledgedMillis, getClockMillis());
                    acknowledgedCount = Math.max(acknowledgedCount, sequence + 1);
                  } else {
                    // Leaves the future's callback, which would swallow a failed check.
                    process.getLoop().execute(() -> handleFailure(process, failure));
                  }
                });
  }

  private void handleFailure(SimulatedClient process, Throwable failure) {
    Promise.SEALED.require(
        !(failure instanceof ProducerException refusal)
            || List.of(
                    ProducerException.Code.PRODUCER_FENCED,
                    ProducerException.Code.OUTCOME_UNKNOWN,
                    ProducerException.Code.OPEN_FAILED)
                .contains(refusal.getCode()),
        () -> "an event with an assigned time was refused: " + failure);
    process.crash();
    scheduleSuccessor(process, 100);
  }

  /** Ends the session of {@code process}, kills it, or leaves it to be fenced. */
  private void replaceProcess(SimulatedClient process, Producer producer) {
    switch (random.nextInt(3)) {
      case 0 -> {
        process.getLoop().execute(producer::abort);
        simulation.schedule(Duration.ofSeconds(1), process::crash);
      }
      case 1 -> process.crash();
      default -> {}
    }
    scheduleSuccessor(process, random.nextInt(4000));
  }

  private void scheduleSuccessor(SimulatedClient process, int delayMillis) {
    if (process.equals(current)) {
      current = null;
      simulation.schedule(Duration.ofMillis(delayMillis), this::startProcess);
    }
  }

  private long getClockMillis() {
    return Simulation.START_WALL_CLOCK_MILLIS + simulation.getElapsedNanos() / 1_000_000;
  }
}
