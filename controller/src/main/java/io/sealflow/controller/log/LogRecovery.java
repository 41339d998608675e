package io.sealflow.controller.log;

import static io.sealflow.protocol.id.Replication.QUORUM;
import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogMessages.TailReport;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Replica;
import io.sealflow.protocol.log.WrittenLog.Segment;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the end of a log's open segment: fences the replicas, takes the longest tail, and has it
 * copied to two of them.
 *
 * <p>Each acknowledged entry is on two voters, so the trusted tails of all voters but one include
 * it. A restarted replica may have an old or empty disk, so its tail counts only if all voters
 * answer. So does a tail that corruption has shortened.
 */
final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  private static final long NO_TARGET = -1;
  private static final long ATTEMPT_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long REPORT_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();
  private static final int ATTEMPTS_PER_WARNING = 10;

  /** The recovered end of a log. */
  record Result(long endOffset, ProducerState endState) {}

  /** Committed entries that no replica holds; {@code state} is that before the first of them. */
  record Loss(long startOffset, long endOffset, ProducerState state) {}

  /**
   * Why an attempt has failed.
   *
   * @param loss null unless all replicas have answered and hold the same entries
   */
  record Blockage(String reason, List<Integer> absentNodes, @Nullable Loss loss) {
    static Blockage ofLoss(Loss loss, Collection<Integer> nodeIds) {
      return new Blockage(
          "data loss: the committed entries %d to %d cannot be recovered from the nodes %s"
              .formatted(loss.startOffset(), loss.endOffset() - 1, nodeIds),
          List.of(),
          loss);
    }
  }

  private final Network network;
  private final EventLoop loop;
  private final RecordSendLimiter sendLimiter;
  private final WrittenLog log;
  private final Segment segment;
  private final long minEndOffset;

  /** The metadata version without which a replica ignores the record. */
  private final long requiredVersion;

  private final Map<Integer, TailReport> reports = new TreeMap<>();
  private long targetOffset = NO_TARGET;
  private @Nullable ProducerState targetState;
  private long lastProgressNanos;
  private long attemptStartNanos;
  private int attemptCount;

  private @Nullable Blockage blockage;
  private boolean hasSentUpdates;

  /** The size of the largest marks in the record or in a report. */
  private long maxMarkBytes;

  /** Starts the recovery of {@code log}, which is committed up to {@code minEndOffset} at least. */
  LogRecovery(
      Network network,
      EventLoop loop,
      RecordSendLimiter sendLimiter,
      WrittenLog log,
      long minEndOffset,
      long requiredVersion) {
    this.requiredVersion = requiredVersion;
    this.minEndOffset = minEndOffset;
    this.network = network;
    this.loop = loop;
    this.sendLimiter = sendLimiter;
    this.log = log;
    segment = requireNonNull(log.getOpenSegment());
    lastProgressNanos = loop.getMonotonicNanos();
    attemptStartNanos = lastProgressNanos;
    maxMarkBytes = log.baseState().marks().getEncodedBytes();
    handleTick();
  }

  long getEpoch() {
    return log.epoch();
  }

  /** Returns why the last attempt has failed, or null if none has. */
  @Nullable Blockage getBlockage() {
    return blockage;
  }

  /** Repeats the requests. Starts again if stuck, since the longest tail may have been lost. */
  void handleTick() {
    if (getResult() != null || !sendLimiter.tryAcquirePermit(log.id(), maxMarkBytes)) {
      return;
    }
    if (!hasSentUpdates) {
      // The wait for the first permit is no part of an attempt.
      lastProgressNanos = loop.getMonotonicNanos();
      attemptStartNanos = lastProgressNanos;
    } else if (loop.getMonotonicNanos() - lastProgressNanos >= ATTEMPT_TIMEOUT_NANOS) {
      blockage = findBlockage();
      if (++attemptCount % ATTEMPTS_PER_WARNING == 0) {
        LOGGER.error("The recovery of log {} is blocked: {}", log.id(), blockage.reason());
      }
      reports.clear();
      targetOffset = NO_TARGET;
      targetState = null;
      lastProgressNanos = loop.getMonotonicNanos();
      attemptStartNanos = lastProgressNanos;
    }
    sendUpdates();
  }

  void handleReport(int nodeId, TailReport report) {
    if (report.epoch() != log.epoch() || segment.indexOfNode(nodeId) < 0 || getResult() != null) {
      return;
    }
    maxMarkBytes = Math.max(maxMarkBytes, report.state().marks().getEncodedBytes());
    TailReport previous = reports.put(nodeId, report);
    if (previous == null
        || previous.tailOffset() < report.tailOffset()
        || previous.comparedOffset() < report.comparedOffset()) {
      lastProgressNanos = loop.getMonotonicNanos();
    }
    boolean isNewTarget = targetOffset == NO_TARGET && hasEnoughReports();
    if (isNewTarget) {

      targetOffset = minEndOffset;
      for (TailReport other : reports.values()) {
        targetOffset =
            Math.max(targetOffset, Math.max(other.tailOffset(), other.committedOffset()));
      }
    }
    for (TailReport other : reports.values()) {
      targetState =
          other.tailOffset() == targetOffset && other.comparedOffset() == targetOffset
              ? other.state()
              : targetState;
    }
    if (isNewTarget && getResult() == null) {
      sendUpdates();
    }
  }

  /** Returns the end once it is durable on two replicas, or null. */
  @Nullable Result getResult() {
    long copyCount =
        reports.values().stream().filter(r -> r.comparedOffset() >= targetOffset).count();
    return targetState != null && copyCount >= QUORUM
        ? new Result(targetOffset, targetState)
        : null;
  }

  /**
   * Returns the end of a restricted writer's compared entries if one replica is absent and the log
   * may end there, or null. Those entries are durable on two replicas, and include all served ones.
   * Later ones are discarded if the writer has not committed them, or has sent differing ones. Both
   * reports must be trusted: the absent replica may have served more together with a lost disk.
   *
   * @param writerEndOffset the writer's final committed offset, or {@link Long#MAX_VALUE}
   */
  @Nullable Result findComparedEnd(long writerEndOffset) {
    if (reports.size() != QUORUM
        || countTrustedReports() < QUORUM
        || loop.getMonotonicNanos() - attemptStartNanos < REPORT_TIMEOUT_NANOS) {
      return null;
    }
    List<TailReport> sorted =
        reports.values().stream()
            .sorted(Comparator.comparingLong(TailReport::comparedOffset))
            .toList();
    TailReport leading = sorted.getLast();
    long endOffset = leading.comparedOffset();
    if (endOffset < minEndOffset
        || sorted.stream().anyMatch(report -> report.committedOffset() > endOffset)
        || (endOffset < writerEndOffset && !hasDifferingEntry(sorted.getFirst(), leading))) {
      return null;
    }
    if (leading.firstUncompared() != null) {
      return new Result(endOffset, leading.firstUncompared().precedingState());
    }
    return endOffset == leading.tailOffset() ? new Result(endOffset, leading.state()) : null;
  }

  private static boolean hasDifferingEntry(TailReport first, TailReport second) {
    return first.comparedOffset() == second.comparedOffset()
        && first.firstUncompared() != null
        && second.firstUncompared() != null
        && !Arrays.equals(first.firstUncompared().hash(), second.firstUncompared().hash());
  }

  private boolean hasTrustedReport(Replica replica) {
    TailReport report = reports.get(replica.nodeId());
    return report != null && report.incarnation() == replica.incarnation() && !report.isShortened();
  }

  private long countTrustedReports() {
    return segment.replicas().stream().filter(this::hasTrustedReport).count();
  }

  private boolean hasEnoughReports() {
    return segment.isCoveredBy(reports.keySet(), countTrustedReports());
  }

  private void sendUpdates() {
    hasSentUpdates = true;
    LogMessages.LogUpdate update =
        new LogMessages.LogUpdate(log, targetOffset, false, 0, requiredVersion);
    segment.replicas().forEach(replica -> network.getPeer(replica.nodeId()).send(update));
  }

  private Blockage findBlockage() {
    List<Integer> absentNodes =
        segment.replicas().stream()
            .sorted(Comparator.comparing(replica -> !replica.isVoter()))
            .map(Replica::nodeId)
            .filter(id -> !reports.containsKey(id))
            .toList();
    if (!absentNodes.isEmpty()) {
      return new Blockage("the nodes " + absentNodes + " do not answer", absentNodes, null);
    }
    List<Long> tailOffsets = reports.values().stream().map(TailReport::tailOffset).toList();
    TailReport report = reports.values().iterator().next();
    if (tailOffsets.stream().anyMatch(offset -> offset != report.tailOffset())
        || report.tailOffset() >= targetOffset) {
      return new Blockage(
          "the nodes %s end at the offsets %s and are copying entries up to %d"
              .formatted(reports.keySet(), tailOffsets, targetOffset),
          List.of(),
          null);
    }
    return Blockage.ofLoss(
        new Loss(report.tailOffset(), targetOffset, report.state()), reports.keySet());
  }
}
