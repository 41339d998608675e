package io.sealflow.storage.replica;

import io.sealflow.protocol.id.LogId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Those who wait for the commits of a node's written logs. */
final class CommitListeners {
  private final List<Runnable> markListeners = new ArrayList<>();
  private Consumer<LogId> commitListener = _ -> {};

  void addMarkListener(Runnable listener) {
    markListeners.add(listener);
  }

  void addCommitListener(Consumer<LogId> listener) {
    commitListener = commitListener.andThen(listener);
  }

  void recordMark() {
    markListeners.forEach(Runnable::run);
  }

  void recordCommit(LogId log) {
    commitListener.accept(log);
  }
}
