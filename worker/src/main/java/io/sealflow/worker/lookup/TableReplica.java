package io.sealflow.worker.lookup;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.bytes.WireFormatException;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.ForwardingEngine;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.lookup.LookupMessages;
import io.sealflow.protocol.lookup.LookupMessages.Lookup;
import io.sealflow.protocol.lookup.LookupMessages.LookupRefusal;
import io.sealflow.protocol.lookup.LookupMessages.LookupReply;
import io.sealflow.protocol.lookup.LookupMessages.Reason;
import io.sealflow.protocol.lookup.LookupMessages.TableProbe;
import io.sealflow.protocol.lookup.LookupMessages.TableProbeReply;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.lookup.TablePosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.topology.SinkKey;
import io.sealflow.worker.input.InputDriver;
import io.sealflow.worker.input.StepRunner;
import io.sealflow.worker.input.TableDriver;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One run of a replica of a table's shard: it answers lookups, or lets them wait for its input. */
public final class TableReplica extends ForwardingEngine implements TableDriver.Table {
  /** Lets a lookup that may not wait still get the entries that have already arrived. */
  private static final int MIN_WAIT_MILLIS = 20;

  /** A client repeats a longer wait, so the replica keeps little for one that has gone. */
  private static final int MAX_WAIT_MILLIS = 1000;

  private static final int MAX_WAITING_KEY_COUNT = 1 << 16;

  /** A reply ends with the keys of the read that exceeds this. */
  private static final int MAX_REPLY_BYTES = 1 << 20;

  /** The keys of one read of the store. With records of the maximum size, they fit a message. */
  private static final int READ_KEY_COUNT = 16;

  private record WaitingLookup(Peer client, Lookup lookup, long deadlineNanos) {}

  private final ShardContext context;
  private final TableLayout layout;
  private final TableEngine table;
  private final TableFreshness freshness;
  private final List<WaitingLookup> waitingLookups = new ArrayList<>();
  private int waitingKeyCount;
  private @Nullable TableDriver driver;
  private @Nullable TableBuild build;

  /** Null until the state is restored and built. */
  private @Nullable TablePosition position;

  private HistoryPosition history = HistoryPosition.UNKNOWN;

  /** Throws the error of a damaged file that a lookup has found. The next quantum runs it. */
  private @Nullable Runnable corruption;

  private TableReplica(ShardContext context, TableLayout layout, TableEngine table) {
    super(table);
    this.context = context;
    this.layout = layout;
    this.table = table;
    freshness = new TableFreshness(context, layout);
  }

  /** Returns a replica with empty state. */
  public static TableReplica create(ShardContext context, Disk directory, MemoryBudget budget) {
    String sink = SinkKey.getSinkName(context.getStage().name());
    TableLayout layout = requireNonNull(TableLayout.find(context.metadata().getVersions(), sink));
    return new TableReplica(context, layout, new TableEngine(context, layout, directory, budget));
  }

  public InputDriver createDriver(
      StepRunner steps, Frontier start, int windowBytes, BooleanSupplier hasSpillSpace) {
    driver = new TableDriver(context, steps, this, start, windowBytes, hasSpillSpace);
    return driver;
  }

  /** Returns whether the replica still reads the logs of earlier pipeline versions. */
  public boolean isBuilding() {
    return table.needsEarlierRecords() && position == null;
  }

  @Override
  public boolean isPrepared() {
    return position != null && corruption == null;
  }

  @Override
  public boolean continuePreparation() {
    if (corruption != null) {
      corruption.run();
    }
    if (build == null && table.needsEarlierRecords()) {
      build = new TableBuild(context, layout, table);
    }
    if (build != null && !build.isComplete()) {
      return build.applyNextEntry();
    }
    onAdvance(true);
    onTick();
    return true;
  }

  @Override
  public void applyEntry(LogPosition entry, LogEntry content, HistoryPosition arrivalHistory) {
    table.applyEntry(layout.getVersion(), entry, content);
    history = arrivalHistory.version() > history.version() ? arrivalHistory : history;
  }

  @Override
  public void onAdvance(boolean isMetadataNew) {
    history = isMetadataNew ? HistoryPosition.getLatest(context.metadata()) : history;
    List<long[]> offsets =
        requireNonNull(driver).getFrontier().feeds().stream().map(GroupPosition::offsets).toList();
    position = new TablePosition(history, layout.getVersion(), offsets);
    freshness.updatePosition(position);
    answerWaitingLookups();
  }

  @Override
  public boolean hasDemand() {
    for (WaitingLookup waiting : waitingLookups) {
      if (!requireNonNull(position).hasEntriesOf(waiting.lookup.position())
          || waiting.lookup.completeBefore() != LookupMessages.NOT_COMPLETE) {
        return true;
      }
    }
    return !freshness.hasCaughtUp();
  }

  void onTick() {
    if (isPrepared()) {
      freshness.sendProbes(this::updateFreshness);
      answerWaitingLookups();
    }
  }

  void onProbe(Peer peer, TableProbe probe) {
    if (position != null && freshness.hasCaughtUp()) {
      peer.send(new TableProbeReply(probe, position));
    }
  }

  void onProbeReply(TableProbeReply reply) {
    freshness.onProbeReply(reply);
    updateFreshness();
  }

  private void updateFreshness() {
    if (position != null) {
      freshness.updatePosition(position);
    }
  }

  void onLookup(Peer client, Lookup lookup) {
    Reason reason =
        lookup.sink().equals(layout.sink().name()) ? tryAnswer(client, lookup) : Reason.NOT_RUNNING;
    if (reason == Reason.NOT_REACHED && waitingKeyCount >= MAX_WAITING_KEY_COUNT) {
      reason = Reason.OVERLOADED;
    }
    if (reason == Reason.NOT_REACHED) {
      long waitMillis = Math.clamp(lookup.waitMillis(), MIN_WAIT_MILLIS, MAX_WAIT_MILLIS);
      long deadlineNanos =
          context.node().loop().getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
      waitingLookups.add(new WaitingLookup(client, lookup, deadlineNanos));
      waitingKeyCount += lookup.keys().size();
      context.listener().onReady();
    } else if (reason != null) {
      client.send(new LookupRefusal(lookup.requestId(), reason));
    }
  }

  /** Answers the waiting lookups that it can, and refuses those whose wait has ended. */
  void answerWaitingLookups() {
    if (waitingLookups.isEmpty()) {
      return;
    }
    long nowNanos = context.node().loop().getMonotonicNanos();
    List<WaitingLookup> candidates = List.copyOf(waitingLookups);
    waitingLookups.clear();
    waitingKeyCount = 0;
    for (WaitingLookup waiting : candidates) {
      Reason reason = tryAnswer(waiting.client, waiting.lookup);
      if (reason == Reason.NOT_REACHED && nowNanos - waiting.deadlineNanos < 0) {
        waitingLookups.add(waiting);
        waitingKeyCount += waiting.lookup.keys().size();
      } else if (reason != null) {
        waiting.client.send(new LookupRefusal(waiting.lookup.requestId(), reason));
      }
    }
  }

  /** Returns null if it has sent the answers. */
  private @Nullable Reason tryAnswer(Peer client, Lookup lookup) {
    Reason reason = findObstacle(lookup.position());
    if (reason != null) {
      return reason;
    }
    try {
      long[] completeBefore = table.getCompleteBefore(lookup.keys());
      for (long time : completeBefore) {
        if (time < lookup.completeBefore()) {
          return Reason.NOT_REACHED;
        }
      }
      client.send(
          new LookupReply(
              lookup.requestId(), getPosition(), readRecords(lookup.keys()), completeBefore));
      return null;
    } catch (WireFormatException _) {
      return Reason.INVALID_KEY;
    } catch (CorruptFileException | InternalError failure) {
      // The JVM reports an unreadable page of a mapped file as an InternalError.
      corruption =
          () -> {
            throw failure;
          };
      context.listener().onReady();
      return Reason.NOT_RUNNING;
    }
  }

  private @Nullable Reason findObstacle(TablePosition required) {
    if (position == null || corruption != null) {
      return Reason.NOT_RUNNING;
    }
    ClusterMetadata metadata = context.metadata();
    if (!required.history().timeline().equals(history.timeline())
        && required.history().hasDiverged(metadata)) {
      return Reason.OTHER_HISTORY;
    } else if (!freshness.isFresh()) {
      return Reason.LAGGING;
    }
    // A step that the metadata has just brought counts only once it is applied.
    return metadata.getVersion() >= required.history().version()
            && position.hasEntriesOf(required)
            && !requireNonNull(driver).hasReadyStep()
        ? null
        : Reason.NOT_REACHED;
  }

  private TablePosition getPosition() {
    TablePosition applied = requireNonNull(position);
    if (table.updateExpiry() > history.version()) {
      history = HistoryPosition.getLatest(context.metadata());
      applied = new TablePosition(history, applied.version(), applied.offsets());
      position = applied;
    }
    return applied;
  }

  private List<byte[]> readRecords(List<byte[]> keys) {
    if (keys.size() <= READ_KEY_COUNT) {
      return table.readRecords(keys);
    }
    List<byte[]> records = new ArrayList<>(keys.size());
    long byteCount = 0;
    while (records.size() < keys.size() && byteCount < MAX_REPLY_BYTES) {
      int end = Math.min(keys.size(), records.size() + READ_KEY_COUNT);
      for (byte[] record : table.readRecords(keys.subList(records.size(), end))) {
        records.add(record);
        byteCount += record.length;
      }
    }
    return records;
  }

  @Override
  public void onInputClosed() {
    position = null;
    answerWaitingLookups();
    freshness.cancelQueries();
    if (build != null) {
      build.closeReader();
    }
  }
}
