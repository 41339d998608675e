package io.sealflow.controller.seal;

import io.sealflow.controller.agent.Throttle;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ArchivedMarkPage;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MarkArchive;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Resolves the deadlock of members of one source that are at {@link SealLimits#MAX_UNCLOSED_BYTES}
 * and wait for each other's seals, by moving their marks to their {@link MarkArchive}s. It also
 * removes closed keys from the archives. It commits one page at a time.
 */
final class MarkArchiver {
  private static final Duration RUN_INTERVAL = Duration.ofMillis(50);

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final SourceProgress source;
  private final Throttle throttle;

  /** A transaction that adds one page to the archive of {@code producer}. */
  private record PageWrite(ProducerEntry producer, Transaction transaction) {}

  private final Queue<PageWrite> pendingWrites = new ArrayDeque<>();
  private final Queue<ArchivedMarkPage> pagesToPrune = new ArrayDeque<>();
  private boolean isCommitting;

  /** The inputs of the last search that found no deadlock. */
  private List<ProducerEntry> checkedMembers = List.of();

  private long checkedStep;

  /** The source's last step when {@link #pagesToPrune} was last filled. */
  private long prunedStep;

  /** Whether the archives were full when {@link #pagesToPrune} was last filled. */
  private boolean wasFull;

  MarkArchiver(LeaderContext context, SourceProgress source) {
    this.context = context;
    this.source = source;
    metadata = context.getMetadata();
    throttle = new Throttle(context.getLoop(), RUN_INTERVAL, this::updateArchives);
    context.addMetadataListener(_ -> requestPruning());
    requestPruning();
  }

  /** Records the size of the marks of {@code producer} that are neither closed nor archived. */
  void recordUnclosedBytes(ProducerEntry producer, long byteCount) {
    producer.isAtUnclosedLimit = isAtLimit(byteCount);
    producer.unclosedLimitStep = metadata.getClosure(source.getIndex()).lastStep();
    if (producer.isAtUnclosedLimit) {
      throttle.requestRun();
    }
  }

  /** The margin covers the difference between the client's size estimate and the leader's. */
  private static boolean isAtLimit(long byteCount) {
    return byteCount >= SealLimits.MAX_UNCLOSED_BYTES - SealLimits.PAGE_BYTES;
  }

  /** A step since the member's report may have closed the marks that it was waiting for. */
  private boolean isStillAtLimit(ProducerEntry member, SourceClosure closure) {
    if (member.isAtUnclosedLimit && member.unclosedLimitStep != closure.lastStep()) {
      MarkArchive archive = metadata.getMarkArchive(member.record.getLog());
      member.unclosedLimitStep = closure.lastStep();
      member.isAtUnclosedLimit =
          isAtLimit(archive.omitStoredMarks(member.marks, closure.region()).getEncodedBytes());
    }
    return member.isAtUnclosedLimit;
  }

  private void requestPruning() {
    if (metadata.getClosure(source.getIndex()).lastStep() != prunedStep
        && !ArchivedMarkPage.getPages(metadata, source.getIndex()).isEmpty()) {
      throttle.requestRun();
    }
  }

  private void updateArchives() {
    if (isCommitting) {
      return;
    }
    SourceClosure closure = metadata.getClosure(source.getIndex());
    long freeBytes = ArchivedMarkPage.getFreeBytes(metadata);
    boolean isFull = freeBytes <= 0;
    if (pendingWrites.isEmpty() && !isFull) {
      for (ProducerEntry member : findDeadlockedMembers(closure)) {
        freeBytes -= enqueuePages(member, closure.region(), freeBytes);
      }
    }

    PageWrite write = pendingWrites.poll();
    if (write == null) {
      pruneNextPage(closure, isFull);
    } else {
      // A producer that is still at the limit afterwards reports that again.
      write.producer().isAtUnclosedLimit = false;
      commitTransaction(write.transaction());
    }
  }

  /**
   * Returns the members at the limit, unless they share so many unclosed marks that they wait for a
   * member that can still seal.
   */
  private List<ProducerEntry> findDeadlockedMembers(SourceClosure closure) {
    List<ProducerEntry> blocked =
        source.getMembers().stream().filter(member -> isStillAtLimit(member, closure)).toList();
    if (blocked.size() < 2
        || (blocked.equals(checkedMembers) && closure.lastStep() == checkedStep)) {
      return List.of();
    }
    SealMap shared =
        blocked.stream()
            .map(ProducerEntry::getSealedRegion)
            .reduce(SealMap.FULL, SealMap::intersect);
    if (shared.omitKnown(closure.region()).getEncodedBytes() < SealLimits.MAX_UNCLOSED_BYTES / 2) {
      return blocked;
    }
    checkedMembers = blocked;
    checkedStep = closure.lastStep();
    return List.of();
  }

  /**
   * Returns the heap size of the enqueued pages, which exceeds {@code maxBytes} by at most one
   * page.
   */
  private long enqueuePages(ProducerEntry member, SealMap closed, long maxBytes) {
    member.isAtUnclosedLimit = false;
    LogId log = member.record.getLog();
    MarkArchive archive = metadata.getMarkArchive(log);
    SealMap marks = archive.omitStoredMarks(member.marks, closed);
    long number = archive.getNextPageNumber();
    long byteCount = 0;
    SealKey first = null;
    while (byteCount < maxBytes && !marks.isUniform()) {
      SealMap.Page page = marks.getPage(first, SealLimits.PAGE_BYTES);
      // The condition keeps the page out of a log that another name has taken over.
      Transaction transaction =
          context.getStore().beginTransaction().require(member.record.getKey());
      ArchivedMarkPage archivedPage =
          new ArchivedMarkPage(log, number++, member.getMarksEndOffset(), page.region());
      pendingWrites.add(new PageWrite(member, transaction.put(archivedPage)));
      byteCount += archivedPage.estimateHeapBytes();
      first = page.next();
      if (first == null) {
        break;
      }
    }
    return byteCount;
  }

  /** Rewrites a page once half of it is closed or, if the archives are full, any part of it. */
  private void pruneNextPage(SourceClosure closure, boolean isFull) {
    if (pagesToPrune.isEmpty() && (closure.lastStep() != prunedStep || (isFull && !wasFull))) {
      pagesToPrune.addAll(ArchivedMarkPage.getPages(metadata, source.getIndex()));
      prunedStep = closure.lastStep();
      wasFull = isFull;
    }
    ArchivedMarkPage page = pagesToPrune.poll();
    if (page == null) {
      return;
    }

    Transaction transaction = context.getStore().beginTransaction();
    SealMap unclosed = page.region().omitKnown(closure.region());
    if (closure.region().covers(unclosed)) {
      commitTransaction(transaction.delete(page.getKey()));
    } else if (unclosed.getEncodedBytes() < page.region().getEncodedBytes() / (wasFull ? 1 : 2)) {
      commitTransaction(
          transaction.put(
              new ArchivedMarkPage(page.log(), page.number(), page.endOffset(), unclosed)));
    } else {
      throttle.requestRun();
    }
  }

  private void commitTransaction(Transaction transaction) {
    isCommitting = true;
    context
        .getStore()
        .commit(
            transaction,
            _ -> {
              isCommitting = false;
              throttle.requestRun();
            });
  }
}
