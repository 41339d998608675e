package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.controller.store.MetadataStore;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.metadata.LegacyLogEnds;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** The truncation of entries of an earlier release records where their rows end. */
class LegacyRecordEndTest {
  private static final LogId LOG = SimulatedControlPlane.OUTPUT_GROUP.getLog(0);
  private static final LogEntry ROWS = new LogEntry.Rows(new byte[] {1, 2, 3});
  private static final long ROWS_END_OFFSET = 7;
  private static final long LOG_END_OFFSET = 100;

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
  private boolean isLogServed = true;

  @Test
  void truncationKeepsTheEndOfTheLastRows() {
    assertThat(truncateLog())
        .isEqualTo(new RecordEnd(ROWS_END_OFFSET, RecordEnd.computeChecksum(ROWS)));
  }

  @Test
  void unreadableLogIsStillTruncated() {
    isLogServed = false;

    assertThat(truncateLog()).isEqualTo(RecordEnd.ofUnknownPrefix(LOG_END_OFFSET));
  }

  private RecordEnd truncateLog() {
    cluster.onControllerStart =
        (context, controller) -> controller.setFeeds(() -> createFeeds(context.loop()));
    SimulatedControlPlane.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).restart());
    cluster.deploy(
        SimulatedControlPlane.createTopology(
            SimulatedControlPlane.TIMED_SEAL, 1, 10_000, 1, 5_000));
    MetadataStore store = cluster.leader.getStore();
    LegacyLogEnds ends =
        new LegacyLogEnds(
            cluster.specs.getLast().id(), List.of(new LogPosition(LOG, LOG_END_OFFSET)));
    store.commit(store.beginTransaction().put(ends), _ -> {});
    cluster.shardScript =
        (_, placement) -> SimulatedControlPlane.createStatus(placement, null, LOG_END_OFFSET);

    cluster.waitUntil(() -> cluster.getMetadata().getTruncationOffset(LOG) == LOG_END_OFFSET);
    return cluster.getMetadata().getTruncation(LOG.group()).getRecordEnd(LOG.index());
  }

  /** Returns feeds that implement only {@link Feeds#subscribe}. */
  @SuppressWarnings("unchecked")
  private Feeds createFeeds(EventLoop loop) {
    return (Feeds)
        Proxy.newProxyInstance(
            Feeds.class.getClassLoader(),
            new Class<?>[] {Feeds.class},
            (_, _, arguments) ->
                new ScriptedSubscription(
                    loop, ((long[]) arguments[3])[0], (Consumer<FeedChunk>) arguments[4]));
  }

  private final class ScriptedSubscription implements Feeds.Subscription {
    private final EventLoop.Timer timer;
    private long offset;

    ScriptedSubscription(EventLoop loop, long startOffset, Consumer<FeedChunk> listener) {
      offset = startOffset;
      timer = loop.scheduleRepeating(Duration.ofMillis(20), () -> deliverEntry(listener));
    }

    private void deliverEntry(Consumer<FeedChunk> listener) {
      if (isLogServed && offset < LOG_END_OFFSET) {
        LogEntry entry = offset < ROWS_END_OFFSET ? ROWS : new LogEntry.StepComplete(offset);
        FeedChunk.Range range = new FeedChunk.Range(LOG.index(), offset, offset + 1, 0, 0);
        offset++;
        listener.accept(new FeedChunk(List.of(range), new byte[0], List.of(entry)));
      }
    }

    @Override
    public void setPaused(boolean paused) {}

    @Override
    public boolean isExpired() {
      return false;
    }

    @Override
    public boolean hasUnreachableLog(IntPredicate isLive) {
      return false;
    }

    @Override
    public void close() {
      timer.cancel();
    }
  }
}
