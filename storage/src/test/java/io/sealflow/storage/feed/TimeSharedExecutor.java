package io.sealflow.storage.feed;

import io.sealflow.protocol.env.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Background threads that share one processor with an event loop. The loop gets the processor after
 * each task, as it would preempt a real thread; tasks given to it directly run back to back.
 */
final class TimeSharedExecutor implements Executor {
  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  TimeSharedExecutor(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      loop.execute(this::runNextTask);
    }
  }

  private void runNextTask() {
    tasks.element().run();
    tasks.remove();
    if (!tasks.isEmpty()) {
      loop.execute(this::runNextTask);
    }
  }
}
