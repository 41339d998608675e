package io.sealflow.engine.buffer;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.partition.Sharding;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Retains, unsorted, the rows that an operator has applied before their seal, so that those of a
 * conflicting partition can be retracted. Partitions are identified by a short hash, because
 * retracting a row of another partition is harmless.
 */
public final class SpeculativeRows implements AutoCloseable {
  private static final int HASH_BITS = 18;

  /** The hash of a row that has been evicted; its bit is never set. */
  private static final int EVICTED = 1 << HASH_BITS;

  /** A chunk is evicted as a whole after this many visits, which bounds the cost of a row. */
  private static final int MAX_VISIT_COUNT = 32;

  private static final int CHUNKS_PER_CALL = 32;

  private static final class Chunk {
    final Batch batch;
    final int[] hashes;
    final long[] minimums;

    final long[] maximums;
    int visitCount;

    Chunk(Batch batch, int[] hashes, long[] minimums, long[] maximums) {
      this.batch = batch;
      this.hashes = hashes;
      this.minimums = minimums;
      this.maximums = maximums;
    }

    long getByteCount() {
      return Batches.getMemoryBytes(batch) + (long) Integer.BYTES * hashes.length;
    }
  }

  private final int[] keyColumns;
  private final MemoryBudget.Account budget;
  private final long[] conflictingHashes = new long[EVICTED / Long.SIZE + 1];
  private final ArrayArena arena = new ArrayArena();
  private List<Chunk> chunks = new ArrayList<>();

  /** Summarizes the conflicting rows since the last eviction; null if there are none. */
  private long @Nullable [] conflictMinimums;

  /** Creates an empty buffer for rows whose partition is in {@code keyColumns}. */
  public SpeculativeRows(int[] keyColumns, MemoryBudget.Account budget) {
    this.keyColumns = keyColumns;
    this.budget = budget;
  }

  /**
   * Retains {@code applied}, whose arrays must not change and whose rows are open.
   *
   * @param minimums as by {@link ClosedRegion#getMinimums}, for these rows and perhaps more
   */
  public void addRows(Batch applied, long[] minimums, ClosedRegion region) {
    if (applied.rowCount() > 0) {
      chunks.add(new Chunk(applied, computeHashes(applied), minimums, region.getMaximums(applied)));
      budget.addUsage(chunks.getLast().getByteCount());
    }
  }

  /** Requires the eviction of the partitions of {@code conflicting} before any of them closes. */
  public void addConflicts(Batch conflicting, ClosedRegion region) {
    if (conflicting.rowCount() == 0) {
      return;
    }
    for (int hash : computeHashes(conflicting)) {
      conflictingHashes[hash >>> 6] |= 1L << hash;
    }
    long[] minimums = region.getMinimums(conflicting);
    for (int index = 0; conflictMinimums != null && index < minimums.length; index++) {
      minimums[index] = Math.min(minimums[index], conflictMinimums[index]);
    }
    conflictMinimums = minimums;
  }

  /**
   * Prepares the release of {@code next}: passes the rows that must be retracted to {@code
   * evictor}, and drops those that close. No row may be added until the result returns true.
   *
   * @return a function that does a few milliseconds of this, and returns true when it is complete
   */
  public BooleanSupplier advance(
      ClosedRegion previous, ClosedRegion next, Consumer<Batch> evictor) {
    boolean hasConflicts = conflictMinimums != null && next.mayContain(conflictMinimums);
    var remaining = chunks.iterator();
    chunks = new ArrayList<>();
    return () -> {
      for (int count = 0; count < CHUNKS_PER_CALL && remaining.hasNext(); count++) {
        Chunk chunk = remaining.next();
        boolean isClosed = next.containsAll(chunk.maximums);
        boolean isVisited = hasConflicts || next.mayContain(chunk.minimums);
        boolean isExpired = !isClosed && isVisited && ++chunk.visitCount > MAX_VISIT_COUNT;
        if (hasConflicts || isExpired) {
          int[] rows = isExpired ? findRetainedRows(chunk) : evictConflictingRows(chunk);
          evictor.accept(selectOpenRows(chunk, rows, previous));
        }
        if (isClosed || isExpired) {
          budget.addUsage(-chunk.getByteCount());
        } else {
          chunks.add(chunk);
        }
      }
      if (hasConflicts && !remaining.hasNext()) {
        Arrays.fill(conflictingHashes, 0);
        conflictMinimums = null;
      }
      return !remaining.hasNext();
    };
  }

  /** Returns the rows that are open in {@code region}. */
  public List<Supplier<Batch>> getBatches(ClosedRegion region) {
    return chunks.stream()
        .<Supplier<Batch>>map(chunk -> () -> selectOpenRows(chunk, findRetainedRows(chunk), region))
        .toList();
  }

  @Override
  public void close() {
    chunks.forEach(chunk -> budget.addUsage(-chunk.getByteCount()));
    chunks.clear();
  }

  private int[] computeHashes(Batch rows) {
    arena.reset();
    long[] hashes = Sharding.computeHashes(rows.project(keyColumns), arena);
    int[] shortHashes = new int[rows.rowCount()];
    for (int row = 0; row < shortHashes.length; row++) {
      // The rows of a shard have the same leading bits.
      shortHashes[row] = (int) (hashes[row] >>> 24) & (EVICTED - 1);
    }
    return shortHashes;
  }

  private int[] evictConflictingRows(Chunk chunk) {
    int[] hashes = chunk.hashes;
    int[] rows = new int[Long.SIZE];
    int count = 0;
    for (int row = 0; row < hashes.length; row++) {
      if ((conflictingHashes[hashes[row] >>> 6] & (1L << hashes[row])) != 0) {
        rows = count == rows.length ? Arrays.copyOf(rows, 2 * count) : rows;
        rows[count++] = row;
        hashes[row] = EVICTED;
      }
    }
    return Arrays.copyOf(rows, count);
  }

  private static int[] findRetainedRows(Chunk chunk) {
    boolean[] isEvicted = new boolean[chunk.hashes.length];
    for (int row = 0; row < isEvicted.length; row++) {
      isEvicted[row] = chunk.hashes[row] == EVICTED;
    }
    return Batches.findRows(isEvicted, false);
  }

  private static Batch selectOpenRows(Chunk chunk, int[] rows, ClosedRegion region) {
    boolean[] isClosed = region.findClosed(chunk.batch, rows);
    return Batches.select(chunk.batch, Batches.compose(rows, Batches.findRows(isClosed, false)));
  }
}
