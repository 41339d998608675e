package io.sealflow.worker.poison;

import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Fences the writers of a shard's written logs, and reads the input frontiers that they have
 * committed. A new writer needs new confirmations, so no vote of an earlier run of this replica can
 * commit anything afterwards, even if that run had another disk.
 */
final class OutputFence {
  /** Replicas that fail together fence each other's attempts, and retry at random times. */
  private static final int MAX_RETRY_DELAY_MILLIS = 200;

  private final ShardContext context;
  private final LogWriter.Factory writers;
  private final List<OutputPosition> positions;
  private final Consumer<List<OutputPosition>> onFenced;

  /** The index of the output in progress. */
  private int index;

  private Runnable cancellation = () -> {};

  /** {@code onFenced} gets the ends of the logs, which are read from {@code starts} on. */
  OutputFence(
      ShardContext context,
      LogWriter.Factory writers,
      List<OutputPosition> starts,
      Consumer<List<OutputPosition>> onFenced) {
    this.context = context;
    this.writers = writers;
    this.onFenced = onFenced;
    positions = new ArrayList<>(starts);
  }

  void fenceNextLog() {
    if (index == positions.size()) {
      onFenced.accept(positions);
      return;
    }
    LogWriter.Listener listener =
        new LogWriter.Listener() {
          @Override
          public void onOpened(long endOffset) {
            cancel();
            readLog(endOffset);
          }

          @Override
          public void onCommitted(long endOffset) {}

          @Override
          public void onFenced(String reason) {
            EventLoop loop = context.node().loop();
            cancellation =
                loop.schedule(
                        Duration.ofMillis(loop.getRandom().nextInt(MAX_RETRY_DELAY_MILLIS)),
                        OutputFence.this::fenceNextLog)
                    ::cancel;
          }
        };
    cancellation = writers.openWriter(context.getOutputLogs().get(index), listener)::close;
  }

  /** Ends the operation in progress. */
  void cancel() {
    cancellation.run();
    cancellation = () -> {};
  }

  private void readLog(long endOffset) {
    if (tryFinishLog(endOffset)) {
      return;
    }
    LogId log = context.getOutputLogs().get(index);
    long[] offsets = ShardContext.createOffsets(log.index(), positions.get(index).offset());
    Consumer<FeedChunk> listener =
        chunk -> {
          chunk
              .entries()
              .forEach(entry -> positions.set(index, positions.get(index).addEntry(entry)));
          tryFinishLog(endOffset);
        };
    cancellation =
        context
                .feeds()
                .subscribe(log.group(), log.index(), new FeedView.Entries(), offsets, listener)
            ::close;
  }

  private boolean tryFinishLog(long endOffset) {
    if (positions.get(index).offset() < endOffset) {
      return false;
    }
    cancel();
    index++;
    fenceNextLog();
    return true;
  }
}
