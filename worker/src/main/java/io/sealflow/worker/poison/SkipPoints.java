package io.sealflow.worker.poison;

import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The input points at which the skips of a shard take effect. In mode ARRIVAL, each replica reads
 * exactly up to a point before it reads further, so all of them skip the same records. It follows
 * that any two points are comparable, as are a point and any later frontier of a replica.
 */
public record SkipPoints(ShardContext context, List<Decision> decisions) {
  /**
   * In mode SEAL, runs apply a step at different feed offsets. In mode INHERITED_ORDER, they apply
   * the steps of other sources at different entries.
   */
  static boolean hasReached(ShardContext context, Frontier frontier, InputPoint point) {
    if (context.getStage().mode().emitsOnlyAtSteps()) {
      return frontier.step() >= point.step();
    }
    long step = context.getStage().mode().readsOneLog() ? 0 : point.step();
    return context.hasReached(
        frontier, context.toFrontier(new InputPoint(point.feedOffsets(), point.cutOffset(), step)));
  }

  /** Returns the next point at which a replica at {@code frontier} must pause, or null. */
  public @Nullable Frontier findNextPoint(Frontier frontier) {
    return decisions.stream()
        .flatMap(decision -> Stream.ofNullable(decision.skipPoint()))
        .map(context::toFrontier)
        .filter(
            point -> context.getStage().mode().hasWrittenOutputs() && !frontier.hasReached(point))
        .reduce((first, second) -> first.hasReached(second) ? second : first)
        .orElse(null);
  }
}
