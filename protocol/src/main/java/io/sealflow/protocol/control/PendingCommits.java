package io.sealflow.protocol.control;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Lets the opening of a subscription wait for the earlier commits under its name. */
public final class PendingCommits {
  /** A commit, or a task that waits for the commits before it. */
  private static final class Entry {
    /** Null while a commit is pending. */
    @Nullable Runnable task;
  }

  private final Map<String, Queue<Entry>> queues = new HashMap<>();

  /** Registers a commit, and returns the action to run when it has succeeded or failed. */
  public Runnable beginCommit(String name) {
    Entry entry = new Entry();
    queues.computeIfAbsent(name, unused -> new ArrayDeque<>()).add(entry);
    return () -> {
      entry.task = () -> {};
      runReadyTasks(name);
    };
  }

  /** Runs {@code task} once all commits that have begun so far have ended. */
  public void runAfterCommits(String name, Runnable task) {
    Entry entry = new Entry();
    entry.task = task;
    queues.computeIfAbsent(name, unused -> new ArrayDeque<>()).add(entry);
    runReadyTasks(name);
  }

  private void runReadyTasks(String name) {
    for (Queue<Entry> queue = queues.get(name); queue != null; queue = queues.get(name)) {
      Runnable task = queue.element().task;
      if (task == null) {
        return;
      }
      queue.remove();
      if (queue.isEmpty()) {
        queues.remove(name);
      }
      task.run();
    }
  }
}
