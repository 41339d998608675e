package io.sealflow.worker.lookup;

import static java.util.Objects.requireNonNull;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.ForwardingEngine;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.lookup.LookupMessages;
import io.sealflow.protocol.lookup.LookupMessages.Lookup;
import io.sealflow.protocol.lookup.LookupMessages.LookupReply;
import io.sealflow.protocol.lookup.LookupMessages.Reason;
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

  /** A reply ends with the keys of the read that exceeds this. */
  private static final int MAX_REPLY_BYTES = 1 << 20;

  /** The keys of one read of the store, unless their records exceed {@link #MAX_REPLY_BYTES}. */
  private static final int READ_KEY_COUNT = 16;

  private final ShardContext context;
  private final TableLayout layout;
  private final TableEngine table;
  private final TableFreshness freshness;
  private final ColdLookups coldLookups;
  private final List<PendingLookup> waitingLookups = new ArrayList<>();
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
    coldLookups = new ColdLookups(table.getStore());
  }

  /** Returns a replica with empty state. */
  public static TableReplica create(ShardContext context, StageEngine.Context resources) {
    String sink = SinkKey.getSinkName(context.getStage().name());
    TableLayout layout = requireNonNull(TableLayout.find(context.metadata().getVersions(), sink));
    return new TableReplica(context, layout, new TableEngine(context, layout, resources));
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
    for (PendingLookup waiting : waitingLookups) {
      if (!requireNonNull(position).hasEntriesOf(waiting.lookup().position())
          || waiting.lookup().completeBefore() != LookupMessages.NOT_COMPLETE) {
        return true;
      }
    }
    return !freshness.hasCaughtUp();
  }

  void onTick() {
    if (isPrepared()) {
      freshness.queryEnds(this::updateFreshness);
      answerLoadedLookups();
      answerWaitingLookups();
    }
  }

  private void updateFreshness() {
    if (position != null) {
      freshness.updatePosition(position);
    }
  }

  void onLookup(Peer client, Lookup lookup) {
    long waitNanos =
        TimeUnit.MILLISECONDS.toNanos(
            Math.clamp(lookup.waitMillis(), MIN_WAIT_MILLIS, MAX_WAIT_MILLIS));
    PendingLookup pending =
        new PendingLookup(client, lookup, context.node().loop().getMonotonicNanos() + waitNanos);
    if (!lookup.sink().equals(layout.sink().name())) {
      pending.sendRefusal(Reason.NOT_RUNNING);

    } else if (!handleLookup(pending, false)) {
      context.listener().onReady();
    }
  }

  /** Answers the waiting lookups that it can, and refuses those whose wait has ended. */
  void answerWaitingLookups() {
    if (!waitingLookups.isEmpty()) {
      List<PendingLookup> candidates = List.copyOf(waitingLookups);
      waitingLookups.clear();
      waitingKeyCount = 0;
      candidates.forEach(pending -> handleLookup(pending, false));
    }
  }

  @Override
  public void answerLoadedLookups() {
    coldLookups.pollLoaded().forEach(pending -> handleLookup(pending, true));
  }

  /**
   * Returns false if the lookup waits for input. {@code isLoaded} tells that its pages are cached.
   */
  private boolean handleLookup(PendingLookup pending, boolean isLoaded) {
    Reason reason = tryAnswer(pending, isLoaded);
    if (reason == Reason.NOT_REACHED
        && context.node().loop().getMonotonicNanos() - pending.deadlineNanos() < 0) {
      if (waitingKeyCount < PendingLookup.MAX_QUEUED_KEY_COUNT) {
        waitingLookups.add(pending);
        waitingKeyCount += pending.lookup().keys().size();
        return false;
      }
      reason = Reason.OVERLOADED;
    }
    if (reason != null) {
      pending.sendRefusal(reason);
    }
    return true;
  }

  /** Returns null if it has sent the answers, or has started to load their pages. */
  private @Nullable Reason tryAnswer(PendingLookup pending, boolean isLoaded) {
    Lookup lookup = pending.lookup();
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
      if (!isLoaded && table.getStore().isCold()) {
        return coldLookups.tryAdd(pending) ? null : Reason.OVERLOADED;
      }
      pending
          .client()
          .send(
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
        && required.isLost(metadata, layout.sink().name())) {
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
    List<byte[]> records = new ArrayList<>(keys.size());
    long byteCount = 0;
    int readKeyCount = READ_KEY_COUNT;
    while (records.size() < keys.size() && byteCount < MAX_REPLY_BYTES) {
      int end = Math.min(keys.size(), records.size() + readKeyCount);
      long maxBytes = end - records.size() == 1 ? Long.MAX_VALUE : MAX_REPLY_BYTES;
      List<byte[]> read = table.readRecords(keys.subList(records.size(), end), maxBytes);
      if (read == null) {
        readKeyCount = 1;
        continue;
      }
      for (byte[] record : read) {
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
