package io.sealflow.worker.arrival;

import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.arrival.ArrivalMessages.Confirmation;
import io.sealflow.worker.arrival.ArrivalMessages.StreamStart;
import io.sealflow.worker.shard.ShardContext;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Tells the writer of each row that this replica produces, once in each stream. If the unmatched
 * rows of the log are on disk or too many for a message, a stream is partial: it does not list
 * them, but omits their copies among the pending rows, and each later row that equals one of them.
 */
final class ConfirmationSender {
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** Limits a {@link StreamStart} to about 6 MiB. */
  private static final int MAX_START_HASH_COUNT = 1 << 19;

  /** The start of a partial stream reads the disk for each pending row, while queries queue up. */
  private static final Duration PARTIAL_START_INTERVAL = Duration.ofSeconds(1);

  private final ShardContext context;
  private final LogId log;
  private final OutputDifference difference;
  private final OutputGate gate;
  private @Nullable Integer receiverId;
  private long streamId;
  private long nextSequence;
  private boolean isPartial;
  private long startNanos;

  ConfirmationSender(
      ShardContext context, LogId log, OutputDifference difference, OutputGate gate) {
    this.gate = gate;
    this.context = context;
    this.log = log;
    this.difference = difference;
  }

  /** Sends the whole difference, which replaces all earlier confirmations. */
  void startStream(int writerId) {
    if (isWritable(writerId)
        && !(Objects.equals(receiverId, writerId)
            && (gate.hasHeldStreamStart() || hasRecentPartialStart()))) {
      receiverId = writerId;
      streamId = context.node().loop().getRandom().nextLong();
      nextSequence = 0;
      UnmatchedLogRows loggedRows = difference.getUnmatchedLogRows();
      isPartial = loggedRows.isSpilled() || loggedRows.getSize() > MAX_START_HASH_COUNT;
      sendHashes(
          writerId, createStreamStart(), isPartial ? selectSurplusRows() : difference.getPending());
      startNanos = context.node().loop().getMonotonicNanos();
    }
  }

  private boolean hasRecentPartialStart() {
    return isPartial
        && context.node().loop().getMonotonicNanos() - startNanos
            < PARTIAL_START_INTERVAL.toNanos();
  }

  private StreamStart createStreamStart() {
    LongArrayList hashes = new LongArrayList();
    LongArrayList counts = new LongArrayList();
    if (!isPartial) {
      difference
          .getUnmatchedLogRows()
          .selectCounts(difference.getPending())
          .forEach(
              (hash, count) -> {
                hashes.addLong(hash);
                counts.addLong(count);
              });
    }
    return new StreamStart(difference.getOffset(), hashes.toLongArray(), counts.toLongArray());
  }

  /** Returns the pending rows less the unmatched rows of the log, as multisets. */
  private List<PendingOutput> selectSurplusRows() {
    Long2LongCounterMap pendingCounts = new Long2LongCounterMap(0);
    LongPredicate isSurplus =
        hash -> {
          long loggedCount = difference.getUnmatchedLogRows().getCount(hash);
          return loggedCount == 0 || pendingCounts.incrementAndGet(hash) > loggedCount;
        };
    return difference.getPending().stream().map(rows -> filterHashes(rows, isSurplus)).toList();
  }

  /**
   * Returns the argument for {@link #confirmRows}, of which only the hashes are valid. {@code rows}
   * must not yet be in the difference.
   */
  PendingOutput selectConfirmableRows(PendingOutput rows) {
    UnmatchedLogRows loggedRows = difference.getUnmatchedLogRows();
    isPartial = isPartial && loggedRows.getSize() > 0;
    return isPartial ? filterHashes(rows, hash -> loggedRows.getCount(hash) == 0) : rows;
  }

  private static PendingOutput filterHashes(PendingOutput rows, LongPredicate predicate) {
    long[] hashes =
        Arrays.stream(rows.hashes(), rows.from(), rows.to()).filter(predicate).toArray();
    return new PendingOutput(rows.batch(), hashes, 0, hashes.length, 0, 0);
  }

  /** Confirms {@code rows}, which have been added to the difference. */
  void confirmRows(int writerId, PendingOutput rows) {
    if (!Objects.equals(receiverId, writerId)) {
      startStream(writerId);
    } else if (isWritable(writerId)) {
      sendHashes(writerId, null, List.of(rows));
    }
  }

  private boolean isWritable(int writerId) {
    return gate.hasCapacity() && context.node().network().getPeer(writerId).isWritable();
  }

  private void sendHashes(int writerId, @Nullable StreamStart start, List<PendingOutput> outputs) {
    ByteArrayOutputStream hashes = new ByteArrayOutputStream();
    for (PendingOutput output : outputs) {
      if (hashes.size() >= MAX_MESSAGE_BYTES) {
        sendMessage(writerId, start, hashes);
      }
      hashes.writeBytes(output.encodeHashes());
    }
    sendMessage(writerId, start, hashes);
  }

  private void sendMessage(
      int writerId, @Nullable StreamStart start, ByteArrayOutputStream hashes) {
    gate.sendConfirmation(
        writerId,
        new Confirmation(
            log, streamId, nextSequence, nextSequence == 0 ? start : null, hashes.toByteArray()));
    nextSequence++;
    hashes.reset();
  }
}
