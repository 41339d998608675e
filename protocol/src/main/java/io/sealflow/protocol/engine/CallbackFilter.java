package io.sealflow.protocol.engine;

import io.sealflow.protocol.id.PoisonRecord;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the callbacks of custom components that an engine does not run. */
public interface CallbackFilter {
  /** What the engine does with a callback. */
  enum Action {
    RUN,
    /** Sends the record to the sink {@code errors}. */
    SKIP,
    /** Emits the output of all earlier callbacks, and throws a {@link PoisonRecordException}. */
    STOP
  }

  /** Returns the records for which the engine calls {@link #selectAction}. */
  List<PoisonRecord> getListedRecords();

  Action selectAction(Callback callback);

  /** Returns the records that are not folded, but wait for a corrected jar or for their close. */
  default List<PoisonRecord> getDeferredRecords() {
    return List.of();
  }

  /**
   * Returns records of other inputs than folds; one equal record each waits for a corrected jar.
   */
  default List<PoisonRecord> getSingleDeferredRecords() {
    return List.of();
  }

  /**
   * Returns whether no callback of {@code component} runs at all, so that {@link #selectAction}
   * only observes them.
   */
  default boolean isDryRun(String component) {
    return false;
  }

  /** Returns a filter that skips all {@code skippedRecords} and stops at {@code knownRecord}. */
  static CallbackFilter of(List<PoisonRecord> skippedRecords, @Nullable PoisonRecord knownRecord) {
    return new CallbackFilter() {
      @Override
      public List<PoisonRecord> getListedRecords() {
        return Stream.concat(skippedRecords.stream(), Stream.ofNullable(knownRecord)).toList();
      }

      @Override
      public Action selectAction(Callback callback) {
        return skippedRecords.stream().anyMatch(callback.record()::hasSameIdentity)
            ? Action.SKIP
            : Action.STOP;
      }
    };
  }
}
