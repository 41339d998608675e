package io.sealflow.testkit.simulation;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.Tuple;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the successive, and sometimes overlapping, processes that send one producer's input. */
final class ProducerHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProducerHost.class);
  private static final Duration SEND_PERIOD = Duration.ofMillis(20);
  private static final Duration REOPEN_DELAY = Duration.ofMillis(100);
  private static final int MAX_OPERATIONS_PER_PERIOD = 16;

  /** One process with one session. It ends when its session does. */
  private final class Session {
    final SimulatedClient process =
        simulation.addClient(
            new Principal(Principal.Role.PRODUCER, input.source + "/" + input.name));
    final int erasureCount = input.getErasureCount();
    int nextIndex;

    Session() {
      LOGGER.debug("Starting {} as {}", input, process);
      var _ =
          cluster
              .connect(process)
              .openProducer(ProducerOptions.of(input.source, input.name))
              .whenComplete(
                  (producer, failure) -> runOnLoop(failure, () -> startSending(producer)));
    }

    private void startSending(Producer producer) {
      long lastSaved = producer.getLastSavedSequence();
      LOGGER.debug("{} has opened after sequence {}", input, lastSaved);
      if (erasureCount != input.getErasureCount()) {
        endSession(new IllegalStateException("the lost cluster may have opened the session"));
        return;
      }
      input.recordOpening(lastSaved);
      // A replay may start early; the repeated events must get their original outcomes.
      nextIndex = Math.max(0, input.getFirstUnresolvedIndex() - simulation.getRandom().nextInt(4));
      process.getLoop().scheduleRepeating(SEND_PERIOD, () -> sendOperations(producer));
    }

    private void sendOperations(Producer producer) {
      int limit = Math.min(input.getOperations().size(), nextIndex + MAX_OPERATIONS_PER_PERIOD);
      for (; nextIndex < limit; nextIndex++) {
        int index = nextIndex;
        var _ =
            startOperation(producer, index)
                .whenComplete(
                    (check, failure) ->
                        runOnLoop(
                            failure,
                            () -> {
                              if (erasureCount == input.getErasureCount()) {
                                check.run();
                                input.recordResolved(index);
                              }
                            }));
      }
    }

    /** Returns a future of the check of the operation's outcome. */
    private CompletableFuture<Runnable> startOperation(Producer producer, int index) {
      return switch (input.getOperations().get(index)) {
        case ProducerInput.Send send -> {
          List<Tuple> rows = send.events().stream().map(event -> event.values).toList();
          yield producer
              .sendBatch(
                  send.firstSequence(), Tuple.buildBatch(producer.getSource().schema(), rows))
              .thenApply(result -> () -> input.recordOutcome(send, result));
        }
        case ProducerInput.Seal seal -> {
          if (!input.claimSeal(index, seal)) {
            yield CompletableFuture.completedFuture(() -> {});
          }
          yield (seal.beforeMillis() == SealMap.CLOSED
                  ? producer.sealAll()
                  : producer.seal(seal.ranges(), seal.beforeMillis()))
              .thenApply(_ -> () -> {});
        }
      };
    }

    /** Leaves the future's callback, which would swallow a failed check. */
    private void runOnLoop(@Nullable Throwable failure, Runnable onSuccess) {
      process.getLoop().execute(failure == null ? onSuccess : () -> endSession(failure));
    }

    private void endSession(Throwable failure) {
      LOGGER.debug("The session of {} has ended: {}", input, failure.toString());
      process.crash();
      simulation.schedule(
          REOPEN_DELAY,
          () -> {
            if (equals(current)) {
              startSuccessor();
            }
          });
    }
  }

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final ProducerInput input;
  private final List<SimulatedClient> processes = new ArrayList<>();
  private @Nullable Session current;

  ProducerHost(Simulation simulation, SimulatedCluster cluster, ProducerInput input) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.input = input;
  }

  ProducerInput getInput() {
    return input;
  }

  /** Returns the processes that run, including stale ones that have not been fenced yet. */
  List<SimulatedClient> getProcesses() {
    processes.removeIf(process -> !process.isRunning());
    return List.copyOf(processes);
  }

  boolean isStarted() {
    return current != null;
  }

  /** Starts a process without stopping the previous one. */
  void startSuccessor() {
    current = new Session();
    processes.add(current.process);
  }

  void startIfStopped() {
    if (current == null) {
      startSuccessor();
    }
  }

  /** Kills all processes; none is started until {@link #startSuccessor}. */
  void crash() {
    processes.forEach(SimulatedClient::crash);
    current = null;
  }
}
