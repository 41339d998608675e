package io.sealflow.controller.leader;

import io.sealflow.controller.store.MetadataStore;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.HistorySummary;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Decides whether the cluster's history contains what a node or a client has seen. */
public final class HistoryChecks {
  private HistoryChecks() {}

  /**
   * Passes the result of {@code isContained} to {@code onResult}. A deposed leader lacks later
   * commands, and a follower may apply one before the leader does. A negative result therefore
   * counts only if it is computed after a further commit.
   */
  public static void checkHistory(
      LeaderContext context, Predicate<HistorySummary> isContained, Consumer<Boolean> onResult) {
    BooleanSupplier check = () -> isContained.test(HistorySummary.of(context.getMetadata()));
    if (check.getAsBoolean()) {
      onResult.accept(true);
    } else {
      MetadataStore store = context.getStore();
      store.commit(store.beginTransaction(), _ -> onResult.accept(check.getAsBoolean()));
    }
  }

  /**
   * Checks a cursor by its {@code position}, or by its {@code readEnds} if that is unknown. Fails
   * {@code call} with UNAVAILABLE while the result depends on nodes that have not registered.
   */
  public static void checkCursor(
      LeaderContext context,
      HistoryPosition position,
      List<LogPosition> readEnds,
      LeaderContext.IncomingCall<?> call,
      Consumer<Boolean> onResult) {
    if (!position.equals(HistoryPosition.UNKNOWN)) {
      checkHistory(context, history -> history.containsPosition(position), onResult);
      return;
    }
    boolean isContained = ReleasedOutput.containsEntries(context.getMetadata(), readEnds);
    List<String> pendingNodes = ReleasedOutput.findPendingNodes(context.getMetadata());
    if (isContained || pendingNodes.isEmpty()) {
      onResult.accept(isContained);
    } else {
      call.fail(
          ControlException.Code.UNAVAILABLE,
          ("the cursor of release 0.1.0 is from after a restored backup, unless the nodes %s hold its"
                  + " records; they have not started since the upgrade")
              .formatted(pendingNodes));
    }
  }
}
