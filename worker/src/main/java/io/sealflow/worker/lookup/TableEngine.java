package io.sealflow.worker.lookup;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.Settlement;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.memory.MemoryReservation;
import io.sealflow.protocol.metadata.Handover;
import io.sealflow.protocol.metadata.SinkExpiry;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.SinkKey;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.store.HashRange;
import io.sealflow.store.RunDirectory;
import io.sealflow.store.SortedStore;
import io.sealflow.store.StoreCursor;
import io.sealflow.store.StoreManifest;
import io.sealflow.worker.shard.ShardContext;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The state of one replica of a table: its rows in the state store, and its seals. */
final class TableEngine implements StageEngine {
  /** The most heap for rows that are not yet in a run. A checkpoint waits about 10 ms for them. */
  private static final long MAX_BUFFER_BYTES = 4 << 20;

  private static final long MAX_CACHE_BYTES = 8 << 20;
  private static final long MIN_BUFFER_BYTES = 16 << 10;
  private static final int BUFFERS_PER_POOL = 64;

  /** A table has a buffer and a cache, so many tables take a quarter of the pool together. */
  private static final int BUFFERS_PER_TABLE = 8;

  /** Expired rows are hidden at once. They are deleted this many times in a retention, at most. */
  private static final int SWEEPS_PER_RETENTION = 4;

  /** A sweep waits at least this many times as long as the last one took. */
  private static final int SWEEP_PAUSE_FACTOR = 16;

  private static final RecordCodec<Snapshot> CODEC = RecordCodec.of(Snapshot.class);

  private record Snapshot(StoreManifest rows, TableSeals.State seals) {}

  private final ShardContext context;
  private final TableLayout layout;
  private final ShardRange keys;
  private final RunDirectory directory;
  private final SortedStore store;
  private final MemoryReservation memory;
  private final long bufferDivisor;
  private final RecordCache cache;
  private final TableRows rows;
  private final TableSeals seals;
  private Map<LogId, Long> expiry = Map.of();
  private long expiryVersion;
  private @Nullable StoreCursor sweep;
  private long sweptExpiryVersion;
  private long sweepStartNanos;
  private long sweepDurationNanos;
  private long lookupCount;
  private long cacheLimitBytes;
  private boolean needsEarlierRecords;

  TableEngine(ShardContext context, TableLayout layout, Context resources) {
    MemoryBudget budget = resources.memoryBudget();
    this.context = context;
    this.layout = layout;
    keys = context.getKeyRange();
    directory =
        new RunDirectory(
            resources.spillDirectory(), budget::hasSpillSpace, resources.stateExecutors());
    bufferDivisor =
        Math.max(BUFFERS_PER_POOL, BUFFERS_PER_TABLE * estimateLocalTableCount(context));
    memory = budget.getStatePool().openReservation();
    store = new SortedStore(directory, 0, getMaxBufferBytes());
    cache = new RecordCache(0);
    rows = new TableRows(layout, keys, store, cache);
    seals = new TableSeals(layout);
    sweepStartNanos = context.node().loop().getMonotonicNanos();
  }

  private long getMaxBufferBytes() {
    return Math.clamp(
        memory.getPool().getCapacityBytes() / bufferDivisor, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
  }

  /**
   * Adapts the buffer and the cache to the present capacity of the pool. The cache is allocated
   * after the first lookup. A resize empties it, so it stays while it has at least half its share.
   */
  private void fitToPool() {
    long cacheBytes =
        lookupCount == 0
            ? 0
            : Math.min(memory.getPool().getCapacityBytes() / bufferDivisor, MAX_CACHE_BYTES);
    if (cacheBytes < cacheLimitBytes || cacheBytes > 2 * cacheLimitBytes) {
      cacheLimitBytes = cacheBytes < cacheLimitBytes ? cacheBytes * 3 / 4 : cacheBytes;
      memory.setBytes(store.getBufferBytes() + cacheLimitBytes);
      cache.resize(cacheLimitBytes);
    }
    store.setMaxBufferBytes(getMaxBufferBytes());
    memory.setBytes(getMemoryBytes());
  }

  private static long estimateLocalTableCount(ShardContext context) {
    return context.countLocalShards()
        * context.getVersion().stages().stream()
            .filter(
                stage ->
                    context.metadata().getVersions().getShards(stage).stage().mode()
                        == Stage.Mode.TABLE)
            .count();
  }

  /** Returns whether the table has started empty in a replacement. */
  boolean needsEarlierRecords() {
    return needsEarlierRecords;
  }

  /** Applies {@code content}, which is at {@code entry} in a log of {@code version}. */
  void applyEntry(int version, LogPosition entry, LogEntry content) {
    if (content instanceof LogEntry.Rows encoded) {
      rows.applyEntry(version, entry, BatchCodec.decode(encoded.batch()));
      memory.setBytes(getMemoryBytes());
    }
  }

  @Nullable List<byte[]> readRecords(List<byte[]> requestedKeys, long maxBytes) {
    updateExpiry();
    List<byte[]> records = rows.readRecords(requestedKeys, expiry, maxBytes);
    lookupCount += records == null ? 0 : records.size();
    return records;
  }

  /** Returns the store, for reads that must not wait for the device. */
  SortedStore getStore() {
    return store;
  }

  long[] getCompleteBefore(List<byte[]> requestedKeys) {
    return seals.getCompleteBefore(requestedKeys);
  }

  /** Takes the expiry from the metadata, and returns the metadata version that wrote it. */
  long updateExpiry() {
    long version = context.metadata().getRecordVersion(SinkExpiry.getKey(layout.sinkId()));
    if (version != expiryVersion) {
      expiryVersion = version;
      cache.clear();
      expiry = SinkExpiry.getOffsets(context.metadata(), layout.sinkId());
    }
    return version;
  }

  @Override
  public void acceptRows(int feed, Batch batch) {
    throw new UnsupportedOperationException("a table reads entries, not the rows of feed " + feed);
  }

  @Override
  public void flush() {}

  @Override
  public boolean awaitsDisk() {
    return store.isBacklogged();
  }

  @Override
  public void beginStep(SealStep step) {
    seals.applyStep(step);
  }

  @Override
  public boolean continueStep() {
    return true;
  }

  @Override
  public Settlement settleState(Set<String> components) {
    return () -> true;
  }

  @Override
  public SnapshotWriter writeSnapshot(DataOutput output) throws IOException {
    byte[] bytes = CODEC.encode(new Snapshot(store.createManifest(), seals.getState()));
    memory.setBytes(getMemoryBytes());
    output.writeInt(bytes.length);
    output.write(bytes);
    return new SnapshotWriter() {
      @Override
      public boolean isBlocking() {
        return true;
      }

      @Override
      public boolean proceed() {
        return true;
      }
    };
  }

  @Override
  public SlicedIo readSnapshot(DataInput input) throws IOException {
    Snapshot snapshot = decodeSnapshot(input);
    store.openFiles(snapshot.rows);
    seals.restoreState(snapshot.seals.closedSources(), snapshot.seals.limitMillis());
    return SlicedIo.DONE;
  }

  private static Snapshot decodeSnapshot(DataInput input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return CODEC.decode(bytes);
  }

  @Override
  public SlicedIo restoreSections(InheritedState inherited) {
    needsEarlierRecords = !inherited.isRestored(context.getStage().name());
    List<TableSeals.State> inheritedSeals = new ArrayList<>();
    return SlicedIo.forEach(
            inherited.snapshots(),
            old ->
                SlicedIo.of(
                        () -> {
                          Snapshot snapshot = decodeSnapshot(old.input());
                          store.inheritFiles(
                              snapshot.rows, old.spillDirectory(), HashRange.of(keys));
                          inheritedSeals.add(snapshot.seals);
                        })
                    .onCorruption(old.onCorruption()))
        .andThen(
            () ->
                SlicedIo.of(
                    () ->
                        seals.restoreState(
                            inherited.isSamePlan()
                                ? inheritedSeals.getFirst().closedSources()
                                : inherited.closedSources(),
                            findLimit(inheritedSeals))));
  }

  private long findLimit(List<TableSeals.State> inheritedSeals) {
    Handover handover = context.metadata().getHandover();
    boolean keepsSeals =
        handover == null
            || handover.components().containsKey(SinkKey.getSealsName(layout.sink().name()));
    return inheritedSeals.stream()
        .mapToLong(keepsSeals ? TableSeals.State::limitMillis : TableSeals.State::minMillis)
        .min()
        .orElse(keepsSeals ? SealMap.CLOSED : SealMap.OPEN);
  }

  @Override
  public SlicedIo decodeState(DataInput input, Set<String> components) {
    return SlicedIo.DONE;
  }

  @Override
  public List<String> getSpillFiles() {
    return directory.getFileNames();
  }

  @Override
  public boolean maintainState() {
    fitToPool();
    return store.compactSlice() || continueSweep();
  }

  private boolean continueSweep() {
    long elapsedNanos = context.node().loop().getMonotonicNanos() - sweepStartNanos;
    if (sweep == null) {
      if (updateExpiry() == sweptExpiryVersion || !isSweepDue(elapsedNanos)) {
        return false;
      }
      sweptExpiryVersion = expiryVersion;
      sweepStartNanos += elapsedNanos;
      sweep = rows.beginSweep();
    } else if (!rows.continueSweep(sweep, expiry, seals)) {
      sweep = null;
      sweepDurationNanos = elapsedNanos;
    }
    memory.setBytes(getMemoryBytes());
    return true;
  }

  /** The first sweep does not wait, so that frequent restarts do not prevent all. */
  private boolean isSweepDue(long elapsedNanos) {
    long retentionMillis =
        context.metadata().getVersions().topology().sinks().get(layout.sinkId()).retentionMillis();
    return sweptExpiryVersion == 0
        || (elapsedNanos >= SWEEP_PAUSE_FACTOR * sweepDurationNanos
            && TimeUnit.NANOSECONDS.toMillis(elapsedNanos)
                >= retentionMillis / SWEEPS_PER_RETENTION);
  }

  @Override
  public Map<String, StateStatistics> getStateStatistics() {
    return Map.of(
        context.getStage().name(),
        new StateStatistics(
            getMemoryBytes(), store.getDiskBytes(), lookupCount, rows.getMissCount()));
  }

  private long getMemoryBytes() {
    return store.getBufferBytes() + cache.getSizeBytes();
  }

  @Override
  public long getPartitionCount() {
    return 0;
  }

  @Override
  public long getWindowStateBytes() {
    return 0;
  }

  @Override
  public void close() {
    store.close();
    memory.close();
  }
}
