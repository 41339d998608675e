package io.sealflow.controller.leader;

import io.sealflow.controller.store.MetadataStore;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.HistorySummary;
import io.sealflow.protocol.metadata.LegacyCursorAcceptance;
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
   * Checks a cursor's {@code position}. An unknown one needs the {@link LegacyCursorAcceptance}.
   */
  public static void checkCursor(
      LeaderContext context, HistoryPosition position, Consumer<Boolean> onResult) {
    checkHistory(
        context,
        history ->
            position.equals(HistoryPosition.UNKNOWN)
                ? context.getMetadata().getRecordVersion(LegacyCursorAcceptance.KEY) > 0
                : history.containsPosition(position),
        onResult);
  }
}
