package io.sealflow.worker;

import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.checkpoint.ResumeOffsets;
import io.sealflow.worker.poison.ShardProgram;
import io.sealflow.worker.shard.DiscardingLog;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import io.sealflow.worker.shard.ShardScheduler;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a shard from its checkpoint on without some failed components, and writes the others' logs.
 * It takes no checkpoint, and keeps its files in a directory of its own.
 */
final class PartialRun implements ShardContext.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartialRun.class);
  private static final String DIRECTORY_PREFIX = CheckpointStore.REPLICA_PREFIX + "partial-";

  /** About 5 s. */
  private static final int CLEANUP_TICKS = 32;

  private final ShardContext context;
  private final List<String> outputComponents;
  private final Set<String> omittedComponents;
  private final Disk parentDirectory;
  private final String directoryName;
  private final CheckpointStore store;
  private final ShardScheduler.Task task;
  private final Supplier<ShardReplica> replicaFactory;
  private @Nullable Restoration restoration;
  private @Nullable ShardReplica replica;
  private Set<String> failedComponents = Set.of();
  private String failureReason = "";
  private int tickCount;
  private boolean isClosed;

  /** {@code policies} maps the run's completed input to its policy. */
  PartialRun(
      ShardContext shard,
      WorkerResources resources,
      CheckpointStore shardStore,
      ShardProgram program,
      Set<String> omittedComponents,
      Function<Supplier<Frontier>, CallbackPolicy> policies) {
    this.omittedComponents = omittedComponents;
    context = shard.withListener(this);
    outputComponents = program.pipeline().getIsolatedComponents(shard.id().stage());
    parentDirectory = shardStore.getDirectory();
    // A background task of an earlier run may still use that run's name.
    directoryName = DIRECTORY_PREFIX + Long.toHexString(shard.node().loop().getRandom().nextLong());
    Disk directory = parentDirectory.openDirectory(directoryName);
    store = new CheckpointStore(shard.node().loop(), shard.getDescription(), directory, 0);
    task = resources.scheduler().createTask(this::runGuardedQuantum);
    Frontier frontier = shardStore.getStartFrontier(shard);
    List<OutputPosition> positions = shardStore.getStartPositions(shard);
    CallbackPolicy policy =
        policies.apply(() -> Objects.requireNonNull(replica).getCompletedFrontier());
    replicaFactory =
        () ->
            replica =
                new ShardReplica(
                    context,
                    resources,
                    program.pipeline(),
                    store.openSpillDirectory(),
                    frontier,
                    positions,
                    null,
                    policy,
                    (index, start, _) -> isWriting(index) ? null : new DiscardingLog(start));
    Manifest manifest = shardStore.getManifest();
    if (manifest != null) {
      manifest.getFileNames().forEach(name -> directory.linkFile(parentDirectory, name, name));
      restoration = new Restoration(shard.node().loop(), store, manifest, replicaFactory);
    }
    task.schedule();
  }

  /** Deletes what the runs of an earlier process have left in a shard's {@code directory}. */
  static void deleteFiles(Disk directory) {
    directory.listNames().stream()
        .filter(name -> name.startsWith(DIRECTORY_PREFIX))
        .forEach(directory::delete);
  }

  Set<String> getOmittedComponents() {
    return omittedComponents;
  }

  /** Returns whether it writes the stage's output {@code index}. */
  boolean isWriting(int index) {
    return !omittedComponents.contains(outputComponents.get(index));
  }

  /** Returns the components that this run has given up, after which it does nothing more. */
  Set<String> getFailedComponents() {
    return failedComponents;
  }

  /** Returns why it has given up {@link #getFailedComponents}. */
  String getFailureReason() {
    return failureReason;
  }

  /** Returns the last applied step, or -1 during the restore. */
  long getStep() {
    return replica == null || restoration != null ? -1 : replica.getFrontier().step();
  }

  void onTick() {
    if (replica != null && restoration == null && failedComponents.isEmpty()) {
      replica.onTick();
      if (ResumeOffsets.isExpired(context, replica.getFrontier(), replica.getOutputPositions())) {
        giveUp(Set.copyOf(outputComponents), "it has fallen behind the retained input");
      } else if (++tickCount >= CLEANUP_TICKS && replica.isAtBoundary()) {
        tickCount = 0;
        store.deleteUnusedFiles(replica.getSpillFiles());
      }
    }
    task.schedule();
  }

  void close() {
    isClosed = true;
    if (replica != null) {
      replica.close();
    }
    parentDirectory.delete(directoryName);
  }

  @Override
  public void onReady() {
    task.schedule();
  }

  @Override
  public void onStateTaskDone() {
    task.schedule();
  }

  @Override
  public void onDiverged(LogId log, String detail) {
    giveUp(Set.of(outputComponents.get(context.getOutputLogs().indexOf(log))), detail);
  }

  private boolean runGuardedQuantum() {
    try {
      return !isClosed && failedComponents.isEmpty() && runQuantum();
    } catch (UncheckedIOException failure) {
      throw failure;
    } catch (PoisonRecordException failure) {
      giveUp(Set.of(failure.getRecord().component()), String.valueOf(failure.getMessage()));
    } catch (RuntimeException
        | InternalError
        | LinkageError
        | AssertionError
        | StackOverflowError failure) {
      // The shard's own run meets the cause again, and handles or reports it.
      giveUp(Set.copyOf(outputComponents), failure.toString());
    }
    return false;
  }

  private boolean runQuantum() {
    if (restoration != null) {
      restoration = restoration.restoreSlice() ? null : restoration;
      return true;
    }
    ShardReplica running = replica != null ? replica : replicaFactory.get();
    boolean hasWorked = running.processInput();
    return running.getEngine().maintainState() || hasWorked;
  }

  private void giveUp(Set<String> components, String reason) {
    LOGGER.warn("{} no longer runs {} apart: {}", context.getDescription(), components, reason);
    failureReason = reason;
    // A failure of an omitted component would otherwise be repeated without end.
    failedComponents =
        omittedComponents.containsAll(components) ? Set.copyOf(outputComponents) : components;
  }
}
