package io.sealflow.worker.election;

import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.id.LogId;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this node opens the writer of one written log. Safety does not depend on it, because
 * opening a writer fences the previous one. Timeouts are counted in ticks, so a pause of this node
 * does not make it suspect the writer.
 */
public final class WriterElection {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterElection.class);
  private static final int TICKS_PER_RANK = 4;

  /** The timeout of a writer whose host refuses connections, so that its process has ended. */
  private static final int REFUSED_TIMEOUT_TICKS = 2;

  /** A writer that cannot open or commit for this long stops its heartbeats. */
  private static final int MAX_STALLED_TICKS = 25;

  private static final int MAX_BACKOFF_EXPONENT = 5;

  // About 1 s and 16 s. The hold-off doubles with each change of the writer, and is forgotten after
  // twice its maximum without one.
  private static final int MIN_HOLD_OFF_TICKS = 25;
  private static final int MAX_HOLD_OFF_TICKS = 400;

  private static final int NO_NODE = -1;

  /** The user of the writer. */
  public interface Listener {
    /** This node is the writer; every entry below the writer's next offset is committed. */
    void onElected(LogWriter writer);

    /** The writer's committed offset has advanced, or it has credit again. */
    void onProgress();

    /** The writer has been fenced; its uncommitted entries may or may not be part of the log. */
    void onDeposed();

    /**
     * Returns whether the elected writer cannot read a part of its input. It then sends no
     * heartbeats, but keeps writing until a successor fences it.
     */
    default boolean isInputUnreachable() {
      return false;
    }

    /** Returns whether this node would have to catch up before it could write. */
    default boolean isLagging() {
      return false;
    }
  }

  private final WriterElections owner;
  private final LogId log;
  private final Supplier<List<Integer>> candidates;
  private final Listener listener;
  private @Nullable LogWriter writer;
  private boolean isElected;
  private int lastWriterNode = NO_NODE;
  private int silentTickCount;
  private int stalledTickCount;
  private int backoffExponent;
  private int holdOffTicks;
  private int ticksSinceChange;

  WriterElection(
      WriterElections owner, LogId log, Supplier<List<Integer>> candidates, Listener listener) {
    this.owner = owner;
    this.log = log;
    this.candidates = candidates;
    this.listener = listener;
  }

  /**
   * Replaces a live writer, unless this node is the writer or the writer has changed recently.
   * Replicas that all have a backlog overtake each other all the time, and every change stalls the
   * log for a recovery.
   */
  public void takeOver() {
    if (writer == null && ticksSinceChange >= holdOffTicks) {
      openWriter();
    }
  }

  public void close() {
    owner.removeElection(log);
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }

  void onHeartbeat(int nodeId) {
    if (nodeId != lastWriterNode && lastWriterNode != NO_NODE) {
      recordChange();
    }
    lastWriterNode = nodeId;
    silentTickCount = 0;
    backoffExponent = 0;
    if (writer != null && !isElected && stalledTickCount > MAX_STALLED_TICKS) {
      // This node was cut off. Completing the open would fence a writer that is ahead of it.
      writer.close();
      writer = null;
    }
  }

  /** Returns the nodes that get a heartbeat. */
  List<Integer> onTick() {
    ticksSinceChange = Math.min(ticksSinceChange + 1, 2 * MAX_HOLD_OFF_TICKS);
    // A refusal reveals a writer that has ended, and a successor's first heartbeat is not delayed.
    candidates.get().forEach(owner::connectToNode);
    if (writer == null && isTimedOut()) {
      openWriter();
    }
    if (writer == null) {
      return List.of();
    }
    boolean isStalled = !isElected || writer.getCommittedOffset() < writer.getNextOffset();
    stalledTickCount = isStalled ? stalledTickCount + 1 : 0;
    return stalledTickCount > MAX_STALLED_TICKS || listener.isInputUnreachable()
        ? List.of()
        : candidates.get();
  }

  private void openWriter() {
    stalledTickCount = 0;
    writer = owner.openWriter(log, new WriterListener());
  }

  /** While one writer replaces another, both send heartbeats, which counts as one change. */
  private void recordChange() {
    if (holdOffTicks == 0 || ticksSinceChange == 2 * MAX_HOLD_OFF_TICKS) {
      holdOffTicks = MIN_HOLD_OFF_TICKS;
    } else if (ticksSinceChange >= MIN_HOLD_OFF_TICKS) {
      holdOffTicks = Math.min(2 * holdOffTicks, MAX_HOLD_OFF_TICKS);
    }
    ticksSinceChange = 0;
  }

  private boolean isTimedOut() {
    boolean isNewLog = lastWriterNode == NO_NODE && backoffExponent == 0 && owner.isNewLog(log);
    // After this node has been fenced, the writer may be one that it has not heard.
    boolean hasWriterEnded =
        backoffExponent == 0 && lastWriterNode != NO_NODE && owner.isRefusedBy(lastWriterNode);
    int timeoutTicks =
        hasWriterEnded ? REFUSED_TIMEOUT_TICKS : owner.getTimeoutTicks() << backoffExponent;
    if (++silentTickCount < timeoutTicks && !isNewLog) {
      return false;
    }
    List<Integer> nodes = candidates.get();
    int rank = listener.isLagging() ? nodes.size() : owner.getRank(nodes, lastWriterNode);
    return (isNewLog && rank == 0) || silentTickCount >= timeoutTicks + rank * TICKS_PER_RANK;
  }

  private final class WriterListener implements LogWriter.Listener {
    @Override
    public void onOpened(long endOffset) {
      LOGGER.debug("writing log {} from offset {}", log, endOffset);
      isElected = true;
      stalledTickCount = 0;
      listener.onElected(Objects.requireNonNull(writer));
    }

    @Override
    public void onCommitted(long endOffset) {
      stalledTickCount = 0;
      listener.onProgress();
    }

    @Override
    public void onCredit() {
      listener.onProgress();
    }

    @Override
    public void onFenced(String reason) {
      LOGGER.info("no longer writing log {}: {}", log, reason);
      writer = null;
      recordChange();
      silentTickCount = 0;
      // Two candidates that cannot hear each other must leave each other time to write.
      backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
      if (isElected) {
        isElected = false;
        listener.onDeposed();
      }
    }
  }
}
