package io.sealflow.controller.cluster;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds a controller to the {@link ControllerSet} once it has registered, and removes one that is
 * being drained. It commits one change at a time, so the sets of any two stored logs overlap.
 */
public final class ControllerSetService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerSetService.class);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);

  private final LeaderContext context;
  private final Consensus consensus;
  private final ControllerSet declared;
  private boolean isCommitting;

  /** {@code declaredNodes} are those with which this controller has started. */
  public ControllerSetService(
      LeaderContext context, Consensus consensus, List<NodeSpec> declaredNodes) {
    this.context = context;
    this.consensus = consensus;
    declared = ControllerSet.ofDeclaredNodes(declaredNodes);
    context.getLoop().scheduleRepeating(CHECK_PERIOD, this::commitNextChange);
    commitNextChange();
  }

  /** Returns the set that follows {@code stored}, or null if it needs no change now. */
  public static @Nullable ControllerSet findNextSet(
      ControllerSet stored, List<NodeRecord> nodes, Consensus.@Nullable VoterStatus voters) {
    for (NodeRecord node : nodes) {
      if (node.isEligibleFor(NodeRole.CONTROLLER)
          && (!stored.mayVote(node.spec().id()) || !stored.members().contains(node.spec()))) {
        return stored.withMember(node.spec());
      }
    }
    if (voters == null) {
      return null;
    }
    if (!stored.leavingIds().isEmpty()) {
      int leavingId = stored.leavingIds().getFirst();
      return voters.nodeIds().contains(leavingId) ? null : stored.withoutMember(leavingId);
    }
    Set<Integer> drainingIds =
        nodes.stream()
            .filter(NodeRecord::draining)
            .map(node -> node.spec().id())
            .collect(Collectors.toSet());
    long remainingCount =
        voters.responsiveIds().stream().filter(id -> !drainingIds.contains(id)).count();
    return remainingCount < ControllerSet.MIN_REMAINING_COUNT
        ? null
        : stored.getMemberIds().stream()
            .filter(drainingIds::contains)
            .findFirst()
            .map(stored::withLeavingMember)
            .orElse(null);
  }

  private void commitNextChange() {
    if (isCommitting || declared.members().isEmpty()) {
      return;
    }
    ControllerSet stored = ControllerSet.of(context.getMetadata());
    ControllerSet next =
        stored.isStored()
            ? findNextSet(stored, context.getMetadata().getNodes(), consensus.getVoterStatus())
            : new ControllerSet(1, declared.members(), List.of(), List.of());
    if (next != null) {
      LOGGER.info(
          "The controllers are {}, of which {} are leaving",
          next.getMemberIds(),
          next.leavingIds());
      isCommitting = true;
      context
          .getStore()
          .commit(context.getStore().beginTransaction().put(next), _ -> isCommitting = false);
    }
  }
}
