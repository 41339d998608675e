package io.sealflow.worker.poison;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.PoisonDecisions.Correction;
import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The code that a replica runs from its checkpoint on, given the shard's poison decisions.
 *
 * @param fingerprint that of the run's checkpoints; it counts the decisions that are in effect
 * @param switchPoint the end of the run, after which a corrected jar takes over; null if none does
 * @param pendingCorrections the decisions whose records wait for that jar
 */
public record ShardProgram(
    String fingerprint,
    CompiledPipeline pipeline,
    @Nullable Frontier switchPoint,
    List<Decision> pendingCorrections) {
  private record DecisionCounts(int appliedCount, int knownCount) {}

  /**
   * Returns the program for a replica with the checkpoint {@code manifest}, or with none. Returns
   * null if the replica may have processed a record that has been the subject of a decision since.
   *
   * @param initialKnownCount the number of decisions that a replica without a checkpoint has
   *     followed in all its stored output
   * @throws IllegalStateException if {@code manifest} belongs to another pipeline
   */
  static @Nullable ShardProgram select(
      ShardContext context,
      CompiledPipeline deployed,
      @Nullable Manifest manifest,
      int initialKnownCount) {
    List<Decision> decisions = context.getPoisonDecisions();
    DecisionCounts counts =
        manifest == null
            ? new DecisionCounts(0, initialKnownCount)
            : countDecisions(context, manifest);
    int count = counts.appliedCount;
    if (!decisions.subList(counts.knownCount, decisions.size()).stream()
        .allMatch(decision -> decision.stoppedNodes().contains(context.node().node().id()))) {
      return null;
    }
    Frontier switchPoint = null;
    for (; count < decisions.size(); count++) {
      Frontier point = findSwitchPoint(context, decisions.subList(count, decisions.size()));
      if (point != null && !canSwitch(context, deployed, manifest, point)) {
        switchPoint = point;
        break;
      }
    }
    return new ShardProgram(
        context.getFingerprint(count, decisions.size()),
        selectPipeline(context, deployed, decisions.subList(0, count)),
        switchPoint,
        decisions.stream().skip(count).filter(decision -> decision.correction() != null).toList());
  }

  /** Returns the components that a run settles at its switch point. */
  public static List<String> findCustomComponents(ShardContext context, CompiledPipeline pipeline) {
    return context.getStage().components().stream().filter(pipeline::isCustom).toList();
  }

  /**
   * Returns null unless the first of {@code pending} is a correction. A later one has an earlier
   * switch point if the old jars have failed on their way, and that point then replaces its own.
   */
  private static @Nullable Frontier findSwitchPoint(ShardContext context, List<Decision> pending) {
    return pending.getFirst().correction() == null
        ? null
        : pending.stream()
            .flatMap(decision -> Stream.ofNullable(decision.correction()))
            .map(correction -> context.toFrontier(correction.switchPoint()))
            .reduce((point, later) -> context.hasReached(point, later) ? later : point)
            .orElseThrow();
  }

  /**
   * A checkpoint at {@code point} must be settled. The initial frontier stands for any checkpoint,
   * since the old jars may be unable to read it.
   */
  private static boolean canSwitch(
      ShardContext context,
      CompiledPipeline deployed,
      @Nullable Manifest manifest,
      Frontier point) {
    return context.hasReached(context.getInitialFrontier(), point)
        || (manifest != null
            && context.hasReached(manifest.frontier(), point)
            && manifest.settledComponents().containsAll(findCustomComponents(context, deployed)));
  }

  private static CompiledPipeline selectPipeline(
      ShardContext context, CompiledPipeline deployed, List<Decision> decisions) {
    boolean isIsolated = !deployed.getIsolatedComponents(context.id().stage()).isEmpty();
    for (int index = decisions.size() - 1; index >= 0; index--) {
      Correction correction = decisions.get(index).correction();
      if (correction != null) {
        Deployment bundle =
            new Deployment(context.topology(), correction.fingerprint(), correction.chunkCount());
        List<byte[]> jars = context.metadata().decodeBundle(bundle).jars();
        PoisonRecord record = decisions.get(index).record();
        // The other components have run beyond the switch point, with the jars that they had.
        return isIsolated && record.isCallback()
            ? selectPipeline(context, deployed, decisions.subList(0, index))
                .withJars(record.component(), jars)
            : deployed.withJars(jars);
      }
    }
    return deployed;
  }

  private static DecisionCounts countDecisions(ShardContext context, Manifest manifest) {
    for (int known = context.getPoisonDecisions().size(); known >= 0; known--) {
      for (int applied = known; applied >= 0; applied--) {
        if (manifest.getProgramFingerprint().equals(context.getFingerprint(applied, known))) {
          return new DecisionCounts(applied, known);
        }
      }
    }
    throw new IllegalStateException(
        "the checkpoint belongs to pipeline %s, but pipeline %s is deployed"
            .formatted(manifest.fingerprint(), context.getFingerprint()));
  }
}
