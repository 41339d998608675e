package io.sealflow.engine.buffer;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.engine.progress.RegionAdvance;
import io.sealflow.model.SealTerm;
import io.sealflow.operators.expression.RadixSorter;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.SourceWaits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Holds rows until a seal closes them, and then releases them sorted. Each batch becomes a sorted
 * run on arrival, while it is in the CPU cache, and a release merges the closed parts of the runs.
 * Beyond the memory budget, the oldest runs are merged into a run on disk. Runs that seals of key
 * ranges keep scanning are partitioned by seal key, so that later seals skip most of them.
 */
public final class RowBuffer implements MemoryBudget.Spillable, AutoCloseable {

  public static final String FILE_PREFIX = "run-";

  /** The most rows of one spill, which bounds the duration of the call. */
  private static final int SPILL_ROW_COUNT = 1 << 19;

  /** The bytes of free arrays that are kept for each byte of open rows. */
  private static final int MAX_POOL_FACTOR = 8;

  // The size of the runs that are partitioned together, and that of a resulting chunk.
  private static final long PARTITIONED_BYTES = 8 << 20;
  private static final int PARTITIONED_CHUNK_ROW_COUNT = 512;

  /**
   * A release partitions about one in this many of the runs that are due, which bounds its
   * duration.
   */
  private static final int PARTITIONING_DIVISOR = 4;

  /** A sorted batch whose rows in {@code open} are not released yet. */
  private record Chunk(Run.Range open, long[] minimums, long byteCount, KeyStatistics keys) {}

  private final RowOrder order;
  private final ArrayPool pool = new ArrayPool();

  /** Batches of removed chunks, which the current release may still read. */
  private final List<Batch> retiredBatches = new ArrayList<>();

  private final Disk directory;
  private final MemoryBudget budget;
  private final List<SpilledRun> spilledRuns = new ArrayList<>();
  private final Map<String, KeyStatistics> keysByFileName = new HashMap<>();
  private List<Chunk> chunks = new ArrayList<>();
  private ClosedRegion region;
  private List<SealTerm> terms = List.of();
  private int groupColumn = -1;
  private long chunkBytes;
  private long reportedBytes;
  private long retiredBytes;
  private long nextFileNumber;

  /**
   * Creates an empty buffer.
   *
   * @param region what is already closed
   */
  public RowBuffer(RowOrder order, ClosedRegion region, Disk directory, MemoryBudget budget) {
    this.order = order;
    this.region = region;
    this.directory = directory;
    this.budget = budget;
    budget.register(this);
  }

  /** Declares the term of each part of the regions, for {@link #findWaits}. */
  public void setTerms(List<SealTerm> partTerms) {
    terms = partTerms;
  }

  /** Declares that the first sort key is the lane, and the second the awaited time. */
  public void expectLanes() {
    groupColumn = order.keys().getFirst().column();
  }

  /** Returns the region of the last release. */
  public ClosedRegion getRegion() {
    return region;
  }

  /** Adds rows, all of which must be open in {@link #getRegion}. */
  public void add(Batch batch) {
    add(batch, Batches.getRange(0, batch.rowCount()));
  }

  /** Adds {@code rows} of {@code batch}, which must be open. Reorders the array. */
  public void add(Batch batch, int[] rows) {
    if (rows.length > 0) {
      RadixSorter.sortRows(batch, rows, order);
      Chunk chunk = createChunk(batch, rows, new KeyStatistics());
      region.requireOpen(chunk.open().batch(), chunk.minimums());
      chunks.add(chunk);
      budget.spillExcess();
    }
  }

  /** Returns false only if {@code newRegion} closes no row. */
  public boolean mayRelease(ClosedRegion newRegion) {
    return streamMinimums().anyMatch(newRegion::mayContain);
  }

  @Override
  public SourceWaits findWaits(ToLongFunction<String> sourceBits) {
    return isEmpty()
        ? SourceWaits.NONE
        : region.findWaits(
            streamMinimums(), terms.stream().map(SealTerm::source).mapToLong(sourceBits).toArray());
  }

  private Stream<long[]> streamMinimums() {
    return Stream.concat(
        chunks.stream().map(Chunk::minimums),
        spilledRuns.stream().flatMap(run -> run.blocks().stream()).map(SpilledRun.Block::minimums));
  }

  /** Removes the rows that {@code newRegion} closes. Read all of them before the next release. */
  public SortedRows release(ClosedRegion newRegion) {
    List<Run> runs = new ArrayList<>();
    if (!newRegion.equals(region)) {
      ClosedRegion previous = region;
      RegionAdvance advance = new RegionAdvance(previous, newRegion);
      removeEmptyRuns();
      if (!advance.findRangeColumns().isEmpty()) {
        partitionChunks(advance);
        partitionSpilledRuns(advance);
      }
      region = newRegion;
      List<Chunk> candidates = chunks;
      chunks = new ArrayList<>();
      for (Chunk chunk : candidates) {
        if (chunk.keys().mayClose(advance, chunk.minimums())) {
          runs.add(new Run(splitChunk(chunk)));
        } else {
          chunks.add(chunk);
        }
      }
      long partBytes = spilledRuns.isEmpty() ? 0 : budget.getMergeBytesPerRun();
      addRetiredBytes(
          spilledRuns.size()
              * Math.clamp(partBytes, SpilledRun.MIN_PART_BYTES, SpilledRun.BLOCK_BYTES));
      for (SpilledRun run : spilledRuns) {
        KeyStatistics keys = getKeys(run);
        Predicate<long[]> mayClose = minimums -> keys.mayClose(advance, minimums);
        runs.add(new Run(run.release(directory, previous, newRegion, mayClose, partBytes)));
      }
    }
    return new SortedRows(order, runs, this::recycleBatches);
  }

  private void partitionChunks(RegionAdvance advance) {
    List<Chunk> due = new ArrayList<>();
    List<Chunk> candidates = chunks;
    chunks = new ArrayList<>();
    for (Chunk chunk : candidates) {
      boolean isDue = chunk.keys().mayClose(advance, chunk.minimums()) && chunk.keys().recordScan();
      (isDue ? due : chunks).add(chunk);
    }
    List<Integer> keyColumns = advance.findRangeColumns();
    chunks.addAll(
        visitFirstGroups(due, Chunk::byteCount, group -> partitionByKey(group, keyColumns)));
  }

  /** Passes a share of {@code due} to {@code visitor} in groups, and returns the rest. */
  private static <T> List<T> visitFirstGroups(
      List<T> due, ToLongFunction<T> byteCounter, Consumer<List<T>> visitor) {
    int end = 0;
    while (end < Math.ceilDiv(due.size(), PARTITIONING_DIVISOR)) {
      int start = end;
      for (long byteCount = 0; end < due.size() && byteCount < PARTITIONED_BYTES; end++) {
        byteCount += byteCounter.applyAsLong(due.get(end));
      }
      visitor.accept(due.subList(start, end));
    }
    return due.subList(end, due.size());
  }

  /** Adds the rows of the {@code removed} chunks again, as chunks with narrow ranges of keys. */
  private void partitionByKey(List<Chunk> removed, List<Integer> keyColumns) {
    BatchBuilder builder =
        new BatchBuilder(
            removed.getFirst().open().batch().columns().stream().map(Column::type).toList());
    for (Chunk chunk : removed) {
      builder.addRange(chunk.open().batch(), chunk.open().from(), chunk.open().to());
      addMemory(-chunk.byteCount());
    }
    Batch batch = builder.build();
    int[] rowsByKey = Batches.getRange(0, batch.rowCount());
    RadixSorter.sortRows(
        batch,
        rowsByKey,
        new RowOrder(keyColumns.stream().map(column -> new RowOrder.Key(column, false)).toList()));
    for (int from = 0; from < rowsByKey.length; from += PARTITIONED_CHUNK_ROW_COUNT) {
      int to = Math.min(rowsByKey.length, from + PARTITIONED_CHUNK_ROW_COUNT);
      Batch part = BatchSizes.trimDictionaries(batch.gather(rowsByKey, from, to));
      KeyStatistics keys = new KeyStatistics(keyColumns);
      keys.includeRows(part);
      int[] rows = Batches.getRange(0, part.rowCount());
      RadixSorter.sortRows(part, rows, order);
      chunks.add(createChunk(part, rows, keys));
    }
  }

  private void partitionSpilledRuns(RegionAdvance advance) {
    List<SpilledRun> due = new ArrayList<>();
    for (SpilledRun run : spilledRuns) {
      KeyStatistics keys = getKeys(run);
      if (run.blocks().stream().anyMatch(block -> keys.mayClose(advance, block.minimums()))
          && keys.recordScan()) {
        due.add(run);
      }
    }
    visitFirstGroups(
        due,
        SpilledRun::getByteCount,
        group -> splitSpilledRuns(group, advance.findRangeColumns()));
    removeEmptyRuns();
  }

  private void splitSpilledRuns(List<SpilledRun> runs, List<Integer> keyColumns) {
    // A merge of all runs must still fit the budget.
    if (budget.getMergeBytesPerRun() <= SpilledRun.MIN_PART_BYTES
        || !budget.hasSpillSpace(runs.stream().mapToLong(SpilledRun::getByteCount).sum())) {
      return;
    }
    RunSplitter splitter = new RunSplitter(directory, runs, keyColumns);
    spilledRuns.removeAll(runs);
    if (splitter.getPartCount() == 1) {
      // The next release tries the other runs first.
      spilledRuns.addAll(runs);
      return;
    }
    for (int part = 0; part < splitter.getPartCount(); part++) {
      KeyStatistics keys = new KeyStatistics(keyColumns);
      List<Run> sources = new ArrayList<>();
      for (SpilledRun run : runs) {
        sources.add(splitter.readPart(run, part, region, keys));
      }
      writeRun(sources);
      keysByFileName.put(spilledRuns.getLast().fileName(), keys);
    }
    runs.forEach(run -> keysByFileName.remove(run.fileName()));
  }

  private KeyStatistics getKeys(SpilledRun run) {
    return keysByFileName.computeIfAbsent(run.fileName(), _ -> new KeyStatistics());
  }

  public boolean isEmpty() {
    removeEmptyRuns();
    return chunks.isEmpty() && spilledRuns.isEmpty();
  }

  /** Keeps enough arrays for one step at a steady rate, and none if the input has stopped. */
  private void recycleBatches() {
    long unusedBytes = pool.getFreeBytes();
    pool.trim(unusedBytes - unusedBytes / 8);
    retiredBatches.forEach(pool::recycle);
    clearRetiredBatches();
    pool.trim(MAX_POOL_FACTOR * chunkBytes);
    addMemory(0);
  }

  private void clearRetiredBatches() {
    retiredBatches.clear();
    budget.addReleasedBytes(-retiredBytes);
    retiredBytes = 0;
  }

  /** Adds heap that the current release holds until its end. */
  private void addRetiredBytes(long byteCount) {
    retiredBytes += byteCount;
    budget.addReleasedBytes(byteCount);
  }

  private void retireChunk(Chunk chunk) {
    addRetiredBytes(chunk.byteCount());
    retiredBatches.add(chunk.open().batch());
    addMemory(-chunk.byteCount());
  }

  /** Returns the chunk's closed rows, and keeps the others. */
  private Run.Range splitChunk(Chunk chunk) {
    Run.Range open = chunk.open();
    Batch batch = open.batch();
    if (isSortedByAwaitedTime(batch)) {
      int end = findFirstOpenRow(open);
      keepRows(chunk, end);
      return new Run.Range(batch, open.from(), end);
    }
    int[] rows = Batches.getRange(open.from(), open.to());
    boolean[] closed = region.findClosed(batch, rows);
    int[] closedRows = Batches.compose(rows, Batches.findRows(closed, true));
    if (closedRows.length == 0 || closedRows.length == rows.length) {
      keepRows(chunk, open.from() + closedRows.length);
      return new Run.Range(batch, open.from(), open.from() + closedRows.length);
    }
    retireChunk(chunk);
    int[] openRows = Batches.compose(rows, Batches.findRows(closed, false));
    chunks.add(createChunk(batch, openRows, chunk.keys()));
    return new Run.Range(Batches.select(batch, closedRows), 0, closedRows.length);
  }

  /** Returns whether {@code closed} holds the rows below some value of the first sort key. */
  public boolean isReleasedInOrder(ClosedRegion closed) {
    return !order.keys().isEmpty()
        && !order.keys().getFirst().descending()
        && !closed.parts().isEmpty()
        && closed.isPrefixOf(order.keys().getFirst().column());
  }

  /** Returns that value, for a region that {@link #isReleasedInOrder}. */
  public long getClosedTime(ClosedRegion closed) {
    return closed.getClosedTime(order.keys().getFirst().column());
  }

  private boolean isSortedByAwaitedTime(Batch batch) {
    for (RowOrder.Key key : order.keys()) {
      if (!batch.getColumn(key.column()).isConstant()) {
        return !key.descending() && region.isPrefixOf(key.column());
      }
    }
    return false;
  }

  private int findFirstOpenRow(Run.Range rows) {
    int low = rows.from();
    int high = rows.to();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (region.findClosed(rows.batch(), new int[] {middle})[0]) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Keeps the rows of {@code chunk} from {@code firstRow} on. */
  private void keepRows(Chunk chunk, int firstRow) {
    Batch batch = chunk.open().batch();
    int rowCount = batch.rowCount() - firstRow;
    if (rowCount > batch.rowCount() / 8) {
      Run.Range open = new Run.Range(batch, firstRow, batch.rowCount());
      chunks.add(new Chunk(open, chunk.minimums(), chunk.byteCount(), chunk.keys()));
      return;
    }
    // A few rows of a later window must not keep the whole batch in memory.
    retireChunk(chunk);
    if (rowCount > 0) {
      chunks.add(createChunk(batch, Batches.getRange(firstRow, batch.rowCount()), chunk.keys()));
    }
  }

  private Chunk createChunk(Batch source, int[] rows, KeyStatistics keys) {
    Batch batch = pool.gather(source, rows);
    long byteCount = Batches.getMemoryBytes(batch);
    addMemory(byteCount);
    return new Chunk(
        new Run.Range(batch, 0, batch.rowCount()), region.getMinimums(batch), byteCount, keys);
  }

  /** Adds to the bytes of the chunks, and reports those and the pool's bytes to the budget. */
  private void addMemory(long deltaBytes) {
    chunkBytes += deltaBytes;
    long totalBytes = chunkBytes + pool.getFreeBytes();
    budget.addUsage(totalBytes - reportedBytes);
    reportedBytes = totalBytes;
  }

  @Override
  public long getMemoryBytes() {
    return reportedBytes;
  }

  @Override
  public int getSpilledRunCount() {
    return spilledRuns.size();
  }

  @Override
  public long getSpilledBytes() {
    return spilledRuns.stream().mapToLong(SpilledRun::getByteCount).sum();
  }

  @Override
  public Disk getSpillDirectory() {
    return directory;
  }

  @Override
  public void releaseSpareMemory() {
    pool.trim(0);
    addMemory(0);
  }

  @Override
  public void spill(long maxBytes) {
    List<Run> oldest = new ArrayList<>();
    long remainingBytes = chunkBytes - maxBytes;
    for (int rowCount = 0;
        rowCount < SPILL_ROW_COUNT
            && chunkBytes > remainingBytes
            && oldest.size() < chunks.size(); ) {
      Chunk chunk = chunks.get(oldest.size());
      oldest.add(new Run(chunk.open()));
      rowCount += chunk.open().getRowCount();
      addMemory(-chunk.byteCount());
    }
    chunks.subList(0, oldest.size()).clear();
    writeRun(oldest);
  }

  private void writeRun(List<Run> sources) {
    SortedRows sorted = new SortedRows(order, sources, () -> {});
    spilledRuns.add(SpilledRun.write(directory, chooseFileName(), sorted, region, groupColumn));
  }

  /** Skips the files of other buffers, and those of a checkpoint that this engine did not load. */
  private String chooseFileName() {
    Set<String> usedNames = new HashSet<>(directory.listNames());
    String name;
    do {
      name = FILE_PREFIX + nextFileNumber++;
    } while (usedNames.contains(name));
    return name;
  }

  private void removeEmptyRuns() {
    spilledRuns.stream()
        .filter(run -> run.blocks().isEmpty())
        .forEach(run -> keysByFileName.remove(run.fileName()));
    spilledRuns.removeIf(run -> run.blocks().isEmpty());
  }

  public List<String> getSpillFiles() {
    return getSpilledRuns().stream().map(SpilledRun::fileName).toList();
  }

  public RowOrder getOrder() {
    return order;
  }

  public List<SpilledRun> getSpilledRuns() {
    removeEmptyRuns();
    return List.copyOf(spilledRuns);
  }

  /** Returns the rows that are now in memory. A later spill does not affect them. */
  public List<Supplier<Batch>> getBatches() {
    return chunks.stream()
        .map(Chunk::open)
        .<Supplier<Batch>>map(open -> () -> open.batch().slice(open.from(), open.to()))
        .toList();
  }

  /** Sets what has been released, before any rows are restored. */
  public void restoreRegion(ClosedRegion closedRegion) {
    region = closedRegion;
  }

  /** Takes over runs in this buffer's directory that have its columns and its order. */
  public void adoptRuns(List<SpilledRun> runs) {
    runs.forEach(run -> spilledRuns.add(run.toMutable()));
  }

  @Override
  public void close() {
    chunks.clear();
    clearRetiredBatches();
    pool.trim(0);
    addMemory(-chunkBytes);
    budget.unregister(this);
  }
}
