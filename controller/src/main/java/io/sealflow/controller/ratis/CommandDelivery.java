package io.sealflow.controller.ratis;

import io.sealflow.controller.agent.TimeSlicedExecutor;
import io.sealflow.controller.consensus.Consensus;
import io.sealflow.protocol.env.EventLoop;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Passes committed commands from Ratis's threads to the listener on the event loop. A new session
 * replays commands that the listener has seen; those are skipped by their number.
 */
final class CommandDelivery {
  private final EventLoop loop;
  private final Consensus.Listener listener;
  private final Queue<Runnable> deliveries = new ConcurrentLinkedQueue<>();
  private final TimeSlicedExecutor executor;
  private long deliveredCount;

  CommandDelivery(EventLoop loop, Consensus.Listener listener) {
    this.loop = loop;
    this.listener = listener;
    executor = new TimeSlicedExecutor(loop);
  }

  /** Delivers the command that makes the total {@code commandCount}. */
  void addCommand(long commandCount, byte[] command) {
    addDelivery(
        () -> {
          if (commandCount > deliveredCount + 1) {
            throw new IllegalStateException(
                "command %d follows command %d".formatted(commandCount, deliveredCount));
          }
          if (commandCount > deliveredCount) {
            deliveredCount = commandCount;
            listener.applyCommand(command);
          }
        });
  }

  void addHistory(History history) {
    addDelivery(
        () -> {
          if (history.stateCommandCount() > deliveredCount) {
            deliveredCount = history.stateCommandCount();
            listener.restoreSnapshot(history.state());
          }
        });
    long commandCount = history.stateCommandCount();
    for (byte[] command : history.commands()) {
      addCommand(++commandCount, command);
    }
  }

  /** Returns the state after {@code commandCount} commands, or none if the listener is ahead. */
  CompletableFuture<Optional<byte[]>> requestState(long commandCount) {
    CompletableFuture<Optional<byte[]>> state = new CompletableFuture<>();
    addDelivery(
        () ->
            state.complete(
                commandCount == deliveredCount
                    ? Optional.of(listener.createSnapshot())
                    : Optional.empty()));
    return state;
  }

  /** Delivers everything that has been added; called on the event loop. */
  void runDeliveries() {
    for (Runnable delivery = deliveries.poll(); delivery != null; delivery = deliveries.poll()) {
      delivery.run();
    }
  }

  private void addDelivery(Runnable delivery) {
    deliveries.add(delivery);
    loop.execute(() -> executor.execute(this::runNextDelivery));
  }

  private void runNextDelivery() {
    Runnable delivery = deliveries.poll();
    if (delivery != null) {
      delivery.run();
    }
  }
}
