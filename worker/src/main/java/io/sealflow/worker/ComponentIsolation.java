package io.sealflow.worker;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.computed.FollowingLog;
import io.sealflow.worker.computed.SpilledEntries;
import io.sealflow.worker.poison.PoisonRecords;
import io.sealflow.worker.poison.ShardProgram;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the other components of a fused shard running while one has failed. The shard's own run
 * stops, is repaired and catches up as if it had only that component. Meanwhile a {@link
 * PartialRun} writes the others' logs, and the own run follows them until it takes them over
 * (journal/fused-components.md).
 */
final class ComponentIsolation implements ReplacedLogs {
  private static final Logger LOGGER = LoggerFactory.getLogger(ComponentIsolation.class);
  private static final String FILE_NAME = CheckpointStore.REPLICA_PREFIX + "isolation";

  /** The most steps by which a takeover sets the other components back. */
  private static final int MAX_STEP_LAG = 2;

  /**
   * The stored state.
   *
   * @param failedComponent the one at which the own run has stopped last; null if none has
   * @param otherComponents those that a partial run has given up since
   */
  public record Contents(@Nullable String failedComponent, List<String> otherComponents) {
    private static final Contents NONE = new Contents(null, List.of());
  }

  private final ShardContext context;
  private final WorkerResources resources;
  private final CheckpointStore store;
  private final PoisonRecords poisonRecords;
  private final List<String> outputComponents;
  private final List<FollowingLog> followingLogs = new ArrayList<>();

  /** Why the partial runs of this process have given up the other components of the contents. */
  private final Set<String> failureReasons = new LinkedHashSet<>();

  private @Nullable Contents contents;
  private @Nullable PartialRun run;

  /** {@code outputComponents} is empty unless the shard's components can run apart. */
  ComponentIsolation(
      ShardContext context,
      WorkerResources resources,
      CheckpointStore store,
      PoisonRecords poisonRecords,
      List<String> outputComponents) {
    this.context = context;
    this.resources = resources;
    this.store = store;
    this.poisonRecords = poisonRecords;
    this.outputComponents = outputComponents;
  }

  /** Returns whether output may lie beyond the input that the own run has processed. */
  boolean isActive() {
    return run != null;
  }

  /** Returns a sentence that continues the alarm of the failed component, or an empty string. */
  String describeOtherStops() {
    if (outputComponents.isEmpty()) {
      return "";
    }
    List<String> names = new ArrayList<>(getContents().otherComponents);
    names.remove(getContents().failedComponent);
    if (names.isEmpty()) {
      return "";
    }
    return !failureReasons.isEmpty()
        ? ". The components %s have stopped too, and can be remedied once this one is resolved: %s"
            .formatted(names, String.join("; ", failureReasons))
        : ". The components %s have stopped too; their causes are reported once this one is resolved"
            .formatted(names);
  }

  /** Starts or keeps the partial run, before the own run begins at the stored checkpoint. */
  void prepareRun(ShardProgram program) {
    followingLogs.clear();
    if (!outputComponents.isEmpty()) {
      updateRun(program, poisonRecords.getFailedComponent());
    }
  }

  /** The own run has stopped for good, because {@code log} is not deterministic. */
  void onDiverged(ShardProgram program, LogId log) {
    if (!outputComponents.isEmpty()) {
      followingLogs.clear();
      updateRun(program, outputComponents.get(context.getOutputLogs().indexOf(log)));
    }
  }

  private void updateRun(ShardProgram program, @Nullable String failedComponent) {
    if (failedComponent != null && !failedComponent.equals(getContents().failedComponent)) {
      setContents(new Contents(failedComponent, List.of()));
    }
    Contents stored = getContents();
    Set<String> omitted = new TreeSet<>(stored.otherComponents);
    if (stored.failedComponent != null) {
      omitted.add(stored.failedComponent);
    }
    program.pendingCorrections().forEach(decision -> omitted.add(decision.record().component()));
    if (run != null && run.getOmittedComponents().equals(omitted)) {
      return;
    }
    close();
    boolean hasState = store.getManifest() != null || !context.inheritsState();
    if (stored.failedComponent != null && hasState && !omitted.containsAll(outputComponents)) {
      LOGGER.info("{} runs its other components without {}", context.getDescription(), omitted);
      run =
          new PartialRun(
              context,
              resources,
              store,
              program,
              omitted,
              frontier ->
                  poisonRecords.createPartialPolicy(
                      omitted, frontier, component -> addOtherComponents(Set.of(component))));
    }
  }

  @Override
  public @Nullable OutputLog openLog(int index, OutputPosition start, Disk directory) {
    if (run == null || !run.isWriting(index)) {
      return null;
    }
    LogId log = context.getOutputLogs().get(index);
    SpilledEntries spilled = new SpilledEntries(directory, log, resources.memory().budget());
    followingLogs.add(resources.computedLogs().followLog(context, log, start, spilled));
    return followingLogs.getLast();
  }

  /** Returns true if the partial run has ended, so that the own run must start again. */
  boolean onTick() {
    if (run == null) {
      return false;
    }
    run.onTick();
    if (run.getFailedComponents().isEmpty()) {
      return false;
    }
    addOtherComponents(run.getFailedComponents());
    failureReasons.add(run.getFailureReason());
    close();
    return true;
  }

  /** Ends the isolation if {@code replica}, the running own run, is repaired and current. */
  void tryRejoin(ShardReplica replica, ShardProgram program) {
    if (outputComponents.isEmpty()
        || getContents().failedComponent == null
        || poisonRecords.getFailedComponent() != null
        || program.switchPoint() != null
        || !replica.isAtBoundary()) {
      return;
    }
    if (run == null
        || (run.getStep() >= 0
            && run.getStep() - replica.getFrontier().step() <= MAX_STEP_LAG
            && followingLogs.stream().allMatch(OutputLog::isSettled))) {
      LOGGER.info("{} runs all its components together again", context.getDescription());
      List<FollowingLog> logs = List.copyOf(followingLogs);
      clear();
      logs.forEach(FollowingLog::takeOver);
    }
  }

  /** Ends the partial run, and forgets its causes. */
  void clear() {
    close();
    if (!outputComponents.isEmpty()) {
      setContents(Contents.NONE);
    }
  }

  void close() {
    followingLogs.clear();
    if (run != null) {
      run.close();
      run = null;
    }
  }

  private void addOtherComponents(Collection<String> components) {
    Set<String> others = new TreeSet<>(getContents().otherComponents);
    others.addAll(components);
    setContents(new Contents(getContents().failedComponent, List.copyOf(others)));
  }

  private Contents getContents() {
    if (contents == null) {
      PartialRun.deleteFiles(store.getDirectory());
      contents =
          Objects.requireNonNullElse(
              store.readReplicaFile(FILE_NAME, Contents.class), Contents.NONE);
    }
    return contents;
  }

  /** The file only saves work, so it is not synced. */
  private void setContents(Contents newContents) {
    if (newContents.otherComponents.isEmpty()) {
      failureReasons.clear();
    }
    if (!newContents.equals(getContents())) {
      contents = newContents;
      store.writeReplicaFile(FILE_NAME, Contents.class, newContents);
    }
  }
}
