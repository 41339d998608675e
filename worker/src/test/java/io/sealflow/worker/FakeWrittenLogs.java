package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Written logs that never lose a committed entry; a recovery keeps any prefix of the others. */
final class FakeWrittenLogs implements CommittedLogs {
  private static final int WINDOW_ENTRY_COUNT = 8;

  private final Simulation simulation;
  private final ClusterMetadata metadata;
  private final Map<LogId, List<LogEntry>> entries = new TreeMap<>();
  private final Map<LogId, Writer> writers = new TreeMap<>();
  private boolean canOpen = true;
  private int maxDelayMillis = 10;

  FakeWrittenLogs(Simulation simulation, ClusterMetadata metadata) {
    this.simulation = simulation;
    this.metadata = metadata;
  }

  /** Returns the committed entries, truncated ones included. */
  List<LogEntry> getEntries(LogId log) {
    return entries.computeIfAbsent(log, _ -> new ArrayList<>());
  }

  int getWriterNode(LogId log) {
    return writers.get(log).node.node().id();
  }

  /** Opening needs the controllers; this models their absence. */
  void setCanOpen(boolean newCanOpen) {
    canOpen = newCanOpen;
  }

  void setMaxDelayMillis(int millis) {
    maxDelayMillis = millis;
  }

  LogWriter.Factory createFactory(NodeContext node) {
    return (log, listener) -> new Writer(node, log, listener);
  }

  @Override
  public @Nullable LogEntry readCommitted(LogId log, long offset) {
    return offset >= metadata.getTruncationOffset(log) && offset < getCommittedOffset(log)
        ? getEntries(log).get((int) offset)
        : null;
  }

  @Override
  public boolean isRecovering(LogId log) {
    return false;
  }

  @Override
  public long getCommittedOffset(LogId log) {
    return getEntries(log).size();
  }

  private final class Writer implements LogWriter {
    private final NodeContext node;
    private final LogId log;
    private final Listener listener;
    private final Queue<LogEntry> uncommitted = new ArrayDeque<>();
    private long nextOffset = -1;
    private long committedOffset;
    private boolean isClosed;

    Writer(NodeContext node, LogId log, Listener listener) {
      this.node = node;
      this.log = log;
      this.listener = listener;
      runLater(this::open);
    }

    @Override
    public boolean hasCredit() {
      return nextOffset >= 0 && nextOffset - committedOffset < WINDOW_ENTRY_COUNT;
    }

    @Override
    public long append(LogEntry entry) {
      assertThat(nextOffset).isNotNegative();
      assertThat(isClosed).isFalse();
      uncommitted.add(entry);
      runLater(this::commitEntry);
      return nextOffset++;
    }

    @Override
    public long getNextOffset() {
      return nextOffset;
    }

    @Override
    public long getCommittedOffset() {
      return committedOffset;
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private void open() {
      if (!canOpen) {
        runLater(this::open);
        return;
      }
      Writer previous = writers.put(log, this);
      if (previous != null) {
        int keptCount = simulation.getRandom().nextInt(previous.uncommitted.size() + 1);
        previous.uncommitted.stream().limit(keptCount).forEach(getEntries(log)::add);
        previous.runLater(
            () -> {
              previous.close();
              previous.listener.onFenced("a new writer");
            });
      }
      nextOffset = getEntries(log).size();
      committedOffset = nextOffset;
      listener.onOpened(nextOffset);
    }

    private void commitEntry() {
      if (writers.get(log) == this) {
        getEntries(log).add(uncommitted.remove());
        listener.onCommitted(++committedOffset);
      }
    }

    private void runLater(Runnable task) {
      Duration delay = Duration.ofMillis(simulation.getRandom().nextInt(1, maxDelayMillis));
      node.loop()
          .schedule(
              delay,
              () -> {
                if (!isClosed) {
                  task.run();
                }
              });
    }
  }
}
