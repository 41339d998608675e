package io.sealflow.controller.store;

import io.sealflow.protocol.metadata.RecordKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Commits many independent transactions in one command. Each has the outcome that it would have
 * alone. Few batches are in flight, so a seal step never waits behind a storm of them.
 */
public final class TransactionBatcher {
  /** With a second batch, a transaction of a quiet cluster seldom waits for an unrelated one. */
  private static final int MAX_PENDING_BATCH_COUNT = 2;

  /** Every node applies a batch in one task of a few milliseconds. */
  private static final int MAX_TRANSACTION_COUNT = 256;

  /** A batch takes no further transaction beyond this size. */
  private static final long MAX_BATCH_BYTES = 256 << 10;

  private record Entry(Transaction transaction, long byteCount, Consumer<Boolean> listener) {}

  private final MetadataStore store;
  private final Executor loop;
  private final Deque<Entry> queue = new ArrayDeque<>();
  private int pendingBatchCount;
  private boolean isFlushScheduled;

  public TransactionBatcher(MetadataStore store, Executor loop) {
    this.store = store;
    this.loop = loop;
  }

  /**
   * As {@link MetadataStore#commit}, for a transaction that neither adds, trims nor requires a
   * step.
   *
   * @param byteCount about the size of its records
   */
  public void commit(Transaction transaction, long byteCount, Consumer<Boolean> listener) {
    queue.add(new Entry(transaction, byteCount, listener));
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!isFlushScheduled && !queue.isEmpty() && pendingBatchCount < MAX_PENDING_BATCH_COUNT) {
      isFlushScheduled = true;
      loop.execute(this::flushBatch);
    }
  }

  private void flushBatch() {
    Transaction merged = store.beginTransaction();
    Set<RecordKey> writtenKeys = new HashSet<>();
    List<Entry> batch = new ArrayList<>();
    List<Entry> outdated = new ArrayList<>();
    long byteCount = 0;
    while (!queue.isEmpty()
        && batch.size() < MAX_TRANSACTION_COUNT
        && (batch.isEmpty() || byteCount + queue.element().byteCount <= MAX_BATCH_BYTES)
        && !queue.element().transaction.requiresAnyOf(writtenKeys)) {
      Entry entry = queue.remove();
      if (entry.transaction.isCurrent()) {
        merged.addTransaction(entry.transaction);
        writtenKeys.addAll(entry.transaction.getWrittenKeys());
        byteCount += entry.byteCount;
        batch.add(entry);
      } else {
        outdated.add(entry);
      }
    }
    if (!batch.isEmpty()) {
      pendingBatchCount++;
      store.commit(merged, isApplied -> handleOutcome(batch, isApplied));
    }
    outdated.forEach(entry -> entry.listener.accept(false));
    isFlushScheduled = false;
    scheduleFlush();
  }

  private void handleOutcome(List<Entry> batch, boolean isApplied) {
    pendingBatchCount--;
    if (!isApplied && batch.stream().anyMatch(entry -> !entry.transaction.isCurrent())) {
      // The next batch sorts out the transactions that have caused the conflict.
      batch.reversed().forEach(queue::addFirst);
    } else {
      batch.forEach(entry -> entry.listener.accept(isApplied));
    }
    scheduleFlush();
  }
}
