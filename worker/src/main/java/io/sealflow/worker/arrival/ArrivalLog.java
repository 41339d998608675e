package io.sealflow.worker.arrival;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.worker.arrival.ArrivalMessages.Confirmation;
import io.sealflow.worker.arrival.ArrivalMessages.ConfirmationRequest;
import io.sealflow.worker.arrival.ArrivalMessages.CycleFull;
import io.sealflow.worker.arrival.ArrivalMessages.Digest;
import io.sealflow.worker.arrival.ArrivalMessages.MarkerQuery;
import io.sealflow.worker.arrival.ArrivalMessages.RowMissing;
import io.sealflow.worker.arrival.ArrivalMessages.RowQuery;
import io.sealflow.worker.arrival.ArrivalMessages.WriterBehind;
import io.sealflow.worker.arrival.ArrivalMessages.WriterFrontier;
import io.sealflow.worker.election.WriterElection;
import io.sealflow.worker.input.InputDriver;
import io.sealflow.worker.shard.Cycles;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in an output of mode ARRIVAL. A standby reads the log, subtracts it from its
 * own output, and confirms the rest to the writer. An elected replica first reads the log to its
 * recovered end, and then appends what remains of its output, as far as a peer has confirmed it.
 */
final class ArrivalLog implements OutputLog, WriterElection.Listener {
  private static final int NO_NODE = -1;
  private static final Duration COMMIT_BARRIER_TIMEOUT = Duration.ofSeconds(2);

  /** The time without progress that is a stall; 1 s. */
  private static final int STALL_TICKS = 25;

  /** The time for which {@link CycleFull} is valid. */
  private static final int CYCLE_FULL_TICKS = 5;

  private final ArrivalLogs owner;
  private final ShardContext context;
  private final LogId log;
  private final InputDriver driver;
  private final BacklogOrder backlogOrder;
  private final SlowWriterDetector slowWriter;
  private final int maxPendingRows;
  private final OutputDifference difference;
  private final ConfirmedRows confirmedRows;
  private final ConfirmationSender confirmations;
  private final OutputGate gate;
  private final RowAudit audit;
  private final WriterElection election;
  private final SpilledOutput spilled;
  private final OutputMemory memory;
  private final LogHashScan hashScan;
  private final boolean isOnCycle;

  /** Null exactly while this replica is the writer and has read the log up to its own entries. */
  private Feeds.@Nullable Subscription subscription;

  private @Nullable LogWriter writer;
  private int writerNode = NO_NODE;
  private @Nullable Frontier requiredFrontier;
  private long producedStep;
  private boolean isStopped;
  private long lastSettledCount;
  private int stalledTickCount;
  private int cycleFullTickCount;

  // The batches and markers of this run, and how many of them a peer is known to have computed too.
  private long appendedCount;
  private long comparedCount;
  private BooleanSupplier isComparisonDue = () -> false;
  private final Set<Integer> peersWithOtherDigest = new HashSet<>();

  /** Whether a row of the writer is not among the pending rows that fit the memory. */
  private boolean isSearchExhausted;

  ArrivalLog(
      ArrivalLogs owner,
      ShardContext context,
      LogId log,
      OutputDifference difference,
      InputDriver driver,
      Supplier<Frontier> startedFrontier,
      SpilledOutput spilled,
      boolean holdsOutput,
      int maxPendingRows) {
    this.spilled = spilled;
    isOnCycle = Cycles.containsOutput(context.topology(), log.group());
    this.owner = owner;
    this.context = context;
    this.log = log;
    this.driver = driver;
    backlogOrder = new BacklogOrder(context, log, driver, this::hasCredit);
    slowWriter = new SlowWriterDetector(context.node().loop(), owner::getBusyNanos);
    this.maxPendingRows = maxPendingRows;
    this.difference = difference;
    memory = new OutputMemory(difference, spilled, maxPendingRows, owner::getBudgetUsage);
    confirmedRows = new ConfirmedRows(maxPendingRows, difference.getOffset());
    hashScan = new LogHashScan(context, log);
    gate = new OutputGate(context, difference, holdsOutput);
    confirmations = new ConfirmationSender(context, log, difference, gate);
    audit = new RowAudit(context, log, difference, startedFrontier);
    election = owner.getElections().joinElection(log, context::getWriterCandidates, this);
    subscription = subscribe();
  }

  @Override
  public void appendRows(Batch rows) {
    appendOutput(PendingOutput.ofRows(rows));
  }

  private void appendOutput(PendingOutput output) {
    appendedCount++;
    if (!memory.trySpill(output)) {
      addToDifference(output);
    }
    owner.recordOutput(context, this);
  }

  private void addToDifference(PendingOutput output) {
    PendingOutput confirmableRows = confirmations.selectConfirmableRows(output);
    difference.addOutput(output);
    if (writerNode != NO_NODE && !output.isMarker()) {
      confirmations.confirmRows(writerNode, confirmableRows);
    }
    advanceLog();
    if (writer != null && !output.isMarker()) {
      backlogOrder.onOutput();
    }
  }

  @Override
  public void appendMarker(long step) {
    producedStep = step;
    appendOutput(PendingOutput.ofMarker(step));
  }

  @Override
  public void endUnit(Supplier<Frontier> frontier) {
    if (!isStopped && gate.endUnit(frontier)) {
      advanceLog();
    }
  }

  @Override
  public boolean hasCredit() {
    return spilled.isEmpty() && memory.isPendingBelow(getCreditRowCount());
  }

  /** A standby learns of a commit after the writer, so it needs more credit to follow it. */
  private long getCreditRowCount() {
    return backlogOrder.isFollowing() ? 2L * maxPendingRows : maxPendingRows;
  }

  long getUsedBytes() {
    return memory.getUsedBytes();
  }

  /**
   * A stalled log may wait for truncation, which needs a checkpoint, which needs the end of the
   * step or chunk. So that work continues, and its output spills.
   */
  @Override
  public boolean hasReserve() {
    return hasCredit() || (stalledTickCount == STALL_TICKS && spilled.hasDiskSpace());
  }

  @Override
  public boolean allowsNextInput() {
    return isCycleFull() ? hasReserve() : hasCredit();
  }

  @Override
  public boolean loadSpilledOutput() {
    if (!memory.canLoadOutput(getCreditRowCount())) {
      return false;
    }
    spilled.removeOldest().forEach(this::addToDifference);
    return true;
  }

  @Override
  public List<String> getSpillFiles() {
    return spilled.getFileNames();
  }

  @Override
  public void adoptSpillFiles(List<String> checkpointNames) {
    spilled.adoptFiles(checkpointNames);
  }

  @Override
  public boolean isCycleFull() {
    return cycleFullTickCount > 0 || isUsingJournalReserve();
  }

  void onCycleFull() {
    cycleFullTickCount = CYCLE_FULL_TICKS;
  }

  private boolean isUsingJournalReserve() {
    return isOnCycle && writer != null && writer.isJournalFull();
  }

  /** Only the cycle itself can free its log, and to do that it must write. */
  private boolean canAppend(LogWriter logWriter) {
    return !gate.isHeadHeld()
        && (logWriter.hasCredit() || (isOnCycle && logWriter.hasWindowCapacity()));
  }

  /**
   * Replicas that read their inputs in different orders can all run out of credit on disjoint rows.
   * The standbys then follow the writer's frontier, which no longer moves, and confirm its rows.
   */
  @Override
  public @Nullable Frontier getRequiredFrontier() {
    if (requiredFrontier != null && driver.getCompletedFrontier().hasReached(requiredFrontier)) {
      requiredFrontier = null;
    }
    return spilled.isEmpty() && memory.canAcceptOutput() ? requiredFrontier : null;
  }

  @Override
  public BooleanSupplier createCommitBarrier() {
    return spilled.isEmpty()
        ? difference.createSettleBarrier()
        : spilled.createLoadBarrier(difference::createSettleBarrier);
  }

  /**
   * A checkpoint holds the uncommitted rows, and a peer that copies it confirms them. So each must
   * be committed, or covered by an {@link OutputComparison}. The latter ends the wait under
   * backpressure, where space is freed only after the checkpoint.
   */
  @Override
  public BooleanSupplier createCheckpointBarrier() {
    BooleanSupplier isCommitted = createCommitBarrier();
    long requiredCount = appendedCount;
    BooleanSupplier barrier = () -> comparedCount >= requiredCount || isCommitted.getAsBoolean();
    EventLoop loop = context.node().loop();
    long deadlineNanos = loop.getMonotonicNanos() + COMMIT_BARRIER_TIMEOUT.toNanos();
    isComparisonDue = () -> loop.getMonotonicNanos() > deadlineNanos && !barrier.getAsBoolean();
    return barrier;
  }

  boolean awaitsComparison() {
    return isComparisonDue.getAsBoolean();
  }

  Digest getDigest() {
    return hashScan.advanceDigest(
        new Digest(difference.getOffset(), difference.getHashSum() + spilled.getHashSum()));
  }

  /** Compares the digest of a peer whose frontier equals this replica's. */
  void compareDigest(int nodeId, Digest digest) {
    Digest own = getDigest();
    if (digest.equals(own)) {
      comparedCount = appendedCount;
      peersWithOtherDigest.clear();
    } else if (digest.logOffset() == own.logOffset()
        && !context.hasOpenDecision(driver.getCompletedFrontier())
        && peersWithOtherDigest.add(nodeId)
        && peersWithOtherDigest.containsAll(context.getPeerNodes())) {
      owner.recordMismatch();
      context.listener().onDiverged(log, "neither other replica produces the same records");
    }
  }

  @Override
  public boolean canExceedCredit() {
    return memory.canAcceptOutput();
  }

  @Override
  public boolean awaitsDiskSpace() {
    return stalledTickCount == STALL_TICKS
        && ((isSearchExhausted && memory.getUnmatchedRowLimit() == Long.MAX_VALUE)
            || (requiredFrontier != null && !memory.canAcceptOutput())
            || (subscription != null && !memory.canAcceptLogRows()));
  }

  @Override
  public boolean isSettled() {
    return OutputLog.super.isSettled() && difference.getUnmatchedLogRowCount() == 0;
  }

  @Override
  public long getCommittedOffset() {
    return difference.getOffset();
  }

  @Override
  public OutputPosition getPosition() {
    return difference.getPosition();
  }

  @Override
  public void writeState(DataOutput output) throws IOException {
    spilled.writeTail();
    difference.writeState(output);
  }

  @Override
  public void readState(DataInput input) throws IOException {
    difference.readState(input);
  }

  @Override
  public boolean hasUnresolvedMismatch() {
    return !audit.getDisagreeingPeers().isEmpty()
        || (!peersWithOtherDigest.isEmpty() && awaitsComparison());
  }

  /** A stopped replica still answers queries, so that the others learn that no two agree. */
  @Override
  public void stop() {
    if (!isStopped) {
      isStopped = true;
      writer = null;
      writerNode = NO_NODE;
      election.close();
      unsubscribe();
    }
  }

  @Override
  public void close() {
    stop();
    owner.removeLog(context, log);
  }

  @Override
  public void onElected(LogWriter electedWriter) {
    writer = electedWriter;
    writerNode = NO_NODE;
    context.getPeerNodes().forEach(id -> context.sendMessage(id, new ConfirmationRequest(log)));
    advanceLog();
  }

  @Override
  public void onProgress() {
    if (writer != null && subscription == null) {
      difference.commitEntries(writer.getCommittedOffset());
      advanceLog();
      context.listener().onReady();
    }
  }

  @Override
  public void onDeposed() {
    writer = null;
    difference.restoreUncommitted();
    confirmedRows.resetAt(difference.getOffset());
    if (subscription == null) {
      subscription = subscribe();
    }
  }

  /** Below {@link #setUnmatchedRowLimit}, this pauses the log only if no own output is pending. */
  @Override
  public boolean isLagging() {
    return difference.getUnmatchedLogRowCount() >= maxPendingRows;
  }

  @Override
  public void setUnmatchedRowLimit(long rowCount) {
    memory.setUnmatchedRowLimit(rowCount);
    isSearchExhausted &= memory.isSearchAtLimit();
    if (subscription != null) {
      advanceLog();
    }
  }

  @Override
  public boolean isAtUnmatchedRowLimit() {
    return findUnconfirmedWriter() != null || isAtLogRowLimit();
  }

  @Override
  public @Nullable Integer findUnconfirmedWriter() {
    return isSearchExhausted && writer == null && writerNode != NO_NODE ? writerNode : null;
  }

  private boolean isAtLogRowLimit() {
    return writer == null && difference.isAtLogRowLimit(memory.getUnmatchedRowLimit());
  }

  @Override
  public boolean isFollowingWriter() {
    return backlogOrder.isFollowing();
  }

  boolean isWriter() {
    return writer != null;
  }

  boolean isLeading() {
    return !isStopped && backlogOrder.isLeading();
  }

  /** The writers of two outputs of a shard would otherwise wait for each other. */
  void onWriterFrontier(WriterFrontier message) {
    if (!isStopped && writer == null && !owner.isLeading(context)) {
      Frontier frontier = message.frontier();
      if (frontier == null || !backlogOrder.isFollowing() || isLagging()) {
        slowWriter.reset();
      } else if (slowWriter.addSample(
          frontier, message.hasCredit(), driver::getCompletedFrontier)) {
        election.takeOver();
      }
      backlogOrder.followWriter(frontier);
    }
  }

  void onConfirmation(int nodeId, Confirmation confirmation) {
    if (writer != null) {
      confirmedRows.addConfirmation(nodeId, confirmation);
      advanceLog();
    }
  }

  void onConfirmationRequest(int nodeId) {
    if (!isStopped) {
      if (nodeId != writerNode && backlogOrder.isFollowing()) {
        backlogOrder.followWriter(null);
      }
      writerNode = nodeId;
      confirmations.startStream(nodeId);
    }
  }

  void onRowQuery(int nodeId, RowQuery query) {
    if (query.isFromWriter() && !isStopped) {
      writerNode = nodeId;
      memory.onWriterStall();
      advanceLog();
    }
    if (!query.isFromWriter() && isWriterWithCredit() && gate.isHeadHeld()) {
      context.sendMessage(nodeId, new WriterBehind(log, query.queryId()));
    } else if (difference.mayHaveSurplus(query.hash())) {
      if (query.isFromWriter()) {
        onConfirmationRequest(nodeId);
      }
    } else if (hasAllOutputOf(query.frontier())) {
      context.sendMessage(nodeId, new RowMissing(log, query.queryId(), difference.getOffset()));
    } else if (query.isFromWriter() || (writer != null && isCycleFull())) {
      // A standby of a full cycle may have stopped its other input later than the writer.
      requireInput(query.frontier());
      extendSearch(query.isFromWriter());
    } else if (isWriterWithCredit()) {
      context.sendMessage(nodeId, new WriterBehind(log, query.queryId()));
    }
  }

  void requireInput(Frontier frontier) {
    requiredFrontier = frontier;
    context.listener().onReady();
  }

  private boolean hasAllOutputOf(Frontier frontier) {
    Frontier own = driver.getCompletedFrontier();
    return spilled.isEmpty() && own.hasReached(frontier) && !context.hasOpenDecision(own);
  }

  private boolean isWriterWithCredit() {
    return writer != null && writer.hasCredit();
  }

  /** A peer's row may be among the spilled ones, if it has read its input in another order. */
  private void extendSearch(boolean isLimited) {
    while (!isAtLogRowLimit() && memory.hasUnsearchedOutput()) {
      if (isLimited && memory.isSearchAtLimit()) {
        isSearchExhausted = stalledTickCount == STALL_TICKS;
        return;
      }
      memory.extendSearch();
    }
  }

  private void updateBackpressure() {
    boolean isStalled = !hasCredit() && difference.getSettledCount() == lastSettledCount;
    lastSettledCount = difference.getSettledCount();
    stalledTickCount = isStalled ? Math.min(STALL_TICKS, stalledTickCount + 1) : 0;
    isSearchExhausted &= isStalled;
    if (hasCredit()) {
      memory.resetSearch();
    }
    cycleFullTickCount = Math.max(0, cycleFullTickCount - 1);
    if (isUsingJournalReserve()) {
      context.getPeerNodes().forEach(id -> context.sendMessage(id, new CycleFull(log)));
    }
  }

  void onMarkerQuery(int nodeId, MarkerQuery query) {
    if (isWriterWithCredit() && (producedStep < query.step() || gate.isHeadHeld())) {
      context.sendMessage(nodeId, new WriterBehind(log, query.queryId()));
    }
  }

  /**
   * A writer that is alive but slow must not delay the output that both other replicas have. A
   * replica that lags behind the log is not ahead of the writer, but has another order.
   */
  void onWriterBehind(WriterBehind reply) {
    if (!isStopped
        && !isLagging()
        && !isSearchExhausted
        && !gate.isHeadHeld()
        && (audit.isCurrentQuery(reply.queryId()) || audit.isLatestMarkerQuery(reply.queryId()))) {
      election.takeOver();
    }
  }

  void onRowMissing(int nodeId, RowMissing reply) {
    audit.onRowMissing(nodeId, reply);
  }

  void onTick() {
    if (isStopped) {
      return;
    }
    updateBackpressure();
    if (isAtLogRowLimit()) {
      hashScan.startAt(difference.getOffset());
    }
    confirmedRows.onTick();
    backlogOrder.onTick(writer != null);
    boolean isWriting = writer != null && subscription == null;
    if (isWriting && !canAppend(Objects.requireNonNull(writer))) {
      audit.reset();
    }
    audit.onTick(isWriting);
    List<Integer> disagreeingPeers = audit.getDisagreeingPeers();
    if (disagreeingPeers.size() >= 2) {
      owner.recordMismatch();
      context.listener().onDiverged(log, "neither other replica produces one of its records");
    } else if (disagreeingPeers.contains(writerNode) && audit.hasRepeatedQuery()) {
      // The writer omits the row, and the third replica may be able to confirm it.
      owner.recordMismatch();
      audit.reset();
      election.takeOver();
    }
  }

  private void onLogChunk(FeedChunk chunk) {
    hashScan.reset();
    chunk.entries().forEach(entry -> difference.addLogEntry(entry, confirmedRows));
    advanceLog();
    context.listener().onReady();
  }

  private void advanceLog() {
    if (subscription != null) {
      if (writer == null || difference.getOffset() < writer.getNextOffset()) {
        // A lagging replica reads no further ahead than it needs to match its own output.
        subscription.setPaused(
            isAtLogRowLimit()
                || !memory.canAcceptLogRows()
                || (difference.getHead() == null && isLagging()));
        return;
      }
      unsubscribe();
    }
    while (writer != null && canAppend(writer)) {
      List<LogEntry> entries = difference.takeEntries(confirmedRows, gate.findHeadFrontier());
      if (entries.isEmpty()) {
        return;
      }
      entries.forEach(writer::append);
    }
  }

  private Feeds.Subscription subscribe() {
    return context.subscribeToLog(log, difference.getOffset(), this::onLogChunk);
  }

  private void unsubscribe() {
    hashScan.reset();
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }
}
