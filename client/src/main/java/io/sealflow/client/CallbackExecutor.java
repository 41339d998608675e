package io.sealflow.client;

import io.sealflow.protocol.env.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Completes the futures of all producers on the client's own event loop, in order, so that callers'
 * callbacks share one thread. After the client has closed, each runs on the thread that submits it.
 */
final class CallbackExecutor implements Executor {
  private final EventLoop loop;
  private final Thread loopThread = Thread.currentThread();
  private final Queue<Runnable> callbacks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private volatile boolean isClosed;

  /** Must be called on {@code loop}. */
  CallbackExecutor(EventLoop loop) {
    this.loop = loop;
  }

  boolean isCallbackThread() {
    return loopThread.equals(Thread.currentThread());
  }

  @Override
  public void execute(Runnable callback) {
    if (isCallbackThread()) {
      callback.run();
      return;
    }
    callbacks.add(callback);
    if (isClosed) {
      runCallbacks();
    } else if (!isScheduled.getAndSet(true)) {
      loop.execute(this::runCallbacks);
    }
  }

  void close() {
    isClosed = true;
    runCallbacks();
  }

  private void runCallbacks() {
    isScheduled.set(false);
    for (Runnable callback = callbacks.poll(); callback != null; callback = callbacks.poll()) {
      callback.run();
    }
  }
}
