package io.sealflow.worker;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.PoisonDecisions.Correction;
import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The code that a replica runs from its checkpoint on, given the shard's poison decisions.
 *
 * @param fingerprint that of the run's checkpoints; it counts the decisions that are in effect
 * @param switchPoint the end of the run, after which a corrected jar takes over; null if none does
 */
record ShardProgram(String fingerprint, CompiledPipeline pipeline, @Nullable Frontier switchPoint) {
  /**
   * Returns the program for a replica with the checkpoint {@code manifest}, or with none. Returns
   * null if the replica may have processed a record that has been the subject of a decision since.
   *
   * @throws IllegalStateException if {@code manifest} belongs to another pipeline
   */
  static @Nullable ShardProgram select(
      ShardContext context, CompiledPipeline deployed, @Nullable Manifest manifest) {
    List<Decision> decisions = context.getPoisonDecisions();
    int count = manifest == null ? 0 : countAppliedDecisions(context, manifest);
    if (!decisions.subList(count, decisions.size()).stream()
        .allMatch(decision -> decision.stoppedNodes().contains(context.node().node().id()))) {
      return null;
    }
    Frontier start = manifest == null ? context.getInitialFrontier() : manifest.frontier();
    Frontier switchPoint = null;
    for (; count < decisions.size(); count++) {
      Correction correction = decisions.get(count).correction();
      Frontier point = correction == null ? null : context.toFrontier(correction.switchPoint());
      if (point != null && !context.hasReached(start, point)) {
        switchPoint = point;
        break;
      }
    }
    return new ShardProgram(
        context.getFingerprint(count),
        selectPipeline(context, deployed, decisions.subList(0, count)),
        switchPoint);
  }

  private static CompiledPipeline selectPipeline(
      ShardContext context, CompiledPipeline deployed, List<Decision> decisions) {
    for (Decision decision : decisions.reversed()) {
      Correction correction = decision.correction();
      if (correction != null) {
        Deployment bundle =
            new Deployment(context.topology(), correction.fingerprint(), correction.chunkCount());
        return deployed.withJars(context.metadata().decodeBundle(bundle).jars());
      }
    }
    return deployed;
  }

  private static int countAppliedDecisions(ShardContext context, Manifest manifest) {
    return IntStream.rangeClosed(0, context.getPoisonDecisions().size())
        .filter(count -> manifest.fingerprint().equals(context.getFingerprint(count)))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "the checkpoint belongs to pipeline %s, but pipeline %s is deployed"
                        .formatted(manifest.fingerprint(), context.getFingerprint())));
  }
}
