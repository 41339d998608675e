package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.ratis.RatisMessages.Generation;
import io.sealflow.protocol.env.NodeContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;

/** Starts and stops Ratis servers on real files, and keeps their blocking calls off the loop. */
final class RatisHost implements RaftHost {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private record Wiring(CommandDelivery delivery, ControllerLinks links, Runnable onRoleChange) {}

  private final NodeContext context;
  private final SessionDirectories directories;
  // Runs the blocking calls, in order.
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("raft-lifecycle").daemon().factory());
  private @Nullable Wiring wiring;
  private SessionDirectories.@Nullable Contents contents;
  private @Nullable Path runningDirectory;
  private @Nullable NetworkRaftRpc runningRpc;
  // Only the executor uses it.
  private @Nullable RatisServer startedServer;
  private volatile Runnable logSyncListener = () -> {};
  private volatile boolean isClosed;

  /** Reads {@code directory}, and throws if it has an unknown format version. */
  RatisHost(NodeContext context, Path directory, Supplier<Consensus.ReplayedState> stateFactory) {
    this.context = context;
    directories = new SessionDirectories(directory, stateFactory);
    try {
      contents = directories.readContents();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Sets a task that precedes each fsync of the log, by which a test stalls the disk. */
  void setLogSyncListener(Runnable listener) {
    logSyncListener = listener;
  }

  @Override
  public void start(Consensus.Listener listener, ControllerLinks links, Runnable onRoleChange) {
    wiring = new Wiring(new CommandDelivery(context.loop(), listener), links, onRoleChange);
  }

  @Override
  public StoredLog getStoredLog() {
    SessionDirectories.Contents stored = Objects.requireNonNull(contents);
    return new StoredLog(stored.summary(), stored.replay().getControllerSet(), stored.session());
  }

  @Override
  public void startServer(
      SessionId id,
      Generation generation,
      Consumer<RaftMember> onStarted,
      Runnable onAcknowledgement) {
    History foundingHistory =
        generation.isFoundedBy(id)
            ? Objects.requireNonNull(contents).replay().createFoundingHistory()
            : null;
    contents = null;
    Wiring wired = Objects.requireNonNull(wiring);
    Path directory = directories.getDirectory(generation.number(), id.session());
    runningDirectory = directory;
    RatisStateMachine stateMachine =
        new RatisStateMachine(
            directories.getRoot(), wired.delivery(), new ServerObserver(), foundingHistory);
    NetworkRaftRpc rpc = new NetworkRaftRpc(context, wired.links(), onAcknowledgement);
    runningRpc = rpc;
    runBlocking(
        () -> {
          RatisServer started =
              new RatisServer(rpc, wired.links(), id, generation, directory, stateMachine);
          startedServer = started;
          context.loop().execute(() -> onStarted.accept(started));
        });
  }

  @Override
  public void stopServer(Runnable onStopped) {
    Objects.requireNonNull(runningRpc).discardReplies();
    runBlocking(
        () -> {
          closeServer();
          SessionDirectories.Contents stored = directories.readContents();
          context
              .loop()
              .execute(
                  () -> {
                    contents = stored;
                    onStopped.run();
                  });
        });
  }

  @Override
  public void deleteEarlierLogs() {
    Path directory = Objects.requireNonNull(runningDirectory);
    runBlocking(() -> directories.deleteAllExcept(directory));
  }

  @Override
  public void close() {
    isClosed = true;
    CompletableFuture.runAsync(this::closeServer, executor)
        .completeOnTimeout(null, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    executor.shutdown();
  }

  private void closeServer() {
    try (RatisServer _ = startedServer) {
      startedServer = null;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void runBlocking(CheckedRunnable<IOException> task) {
    if (isClosed) {
      return;
    }
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | RuntimeException failure) {
            stopNode(failure);
          }
        });
  }

  private void stopNode(Throwable failure) {
    if (!isClosed) {
      context
          .loop()
          .execute(
              () -> {
                throw new IllegalStateException(
                    "the controller's storage failed: " + failure, failure);
              });
    }
  }

  private final class ServerObserver implements RatisStateMachine.Observer {
    @Override
    public void onRoleChange() {
      context.loop().execute(Objects.requireNonNull(wiring).onRoleChange());
    }

    @Override
    public void onLogSync() {
      logSyncListener.run();
    }

    @Override
    public void onDiskFailure(Throwable failure) {
      // A server that closes interrupts its threads. Their write fails, and is not acknowledged.
      if (!(failure instanceof ClosedByInterruptException)) {
        stopNode(failure);
      }
    }
  }
}
