package io.sealflow.controller.ratis;

import io.sealflow.protocol.env.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** The state machine of one session, as Ratis sees it. The state itself is on the event loop. */
final class RatisStateMachine extends BaseStateMachine {
  private static final TermIndex FOUNDING_POSITION = TermIndex.valueOf(0, 1);
  private static final Duration STATE_TIMEOUT = Duration.ofSeconds(10);

  /** Receives events on Ratis's threads. */
  interface Observer {
    void onRoleChange();

    void onLogSync();

    void onDiskFailure(Throwable failure);
  }

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final Path root;
  private final CommandDelivery delivery;
  private final Observer observer;
  private final @Nullable History foundingHistory;
  private RatisMessages.Position origin = RatisMessages.Position.EMPTY;
  private long originCommandCount;
  private long commandCount;
  private @Nullable RaftStorageDirectory sessionDirectory;
  private Set<Path> durableLogFiles = Set.of();
  private final AtomicLong commandBytesSinceSnapshot = new AtomicLong();
  private volatile long snapshotBytes;
  private volatile boolean isPaused;
  private @Nullable History undeliveredHistory;
  private volatile Voters committedVoters = Voters.NONE;

  RatisStateMachine(
      Path root, CommandDelivery delivery, Observer observer, @Nullable History foundingHistory) {
    this.root = root;
    this.delivery = delivery;
    this.observer = observer;
    this.foundingHistory = foundingHistory;
  }

  Voters getCommittedVoters() {
    return committedVoters;
  }

  /** Delivers the history and all committed commands; called on the event loop. */
  void deliverCommands() {
    deliverHistory();
    delivery.runDeliveries();
  }

  /** Returns true once each time the commands since the last snapshot exceed their byte limit. */
  boolean pollSnapshotDue() {
    boolean isDue =
        commandBytesSinceSnapshot.get() > Math.max(RatisSettings.SNAPSHOT_LOG_BYTES, snapshotBytes);
    if (isDue) {
      commandBytesSinceSnapshot.set(0);
    }
    return isDue;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    sessionDirectory = raftStorage.getStorageDir();
    if (foundingHistory != null) {
      writeSnapshot(foundingHistory, FOUNDING_POSITION);
      startFrom(foundingHistory, FOUNDING_POSITION);
    }
  }

  /** Precedes the rename by which Ratis publishes a received snapshot, which it never syncs. */
  @Override
  public void pause() {
    isPaused = true;
    try (Stream<Path> paths =
        Files.walk(Objects.requireNonNull(sessionDirectory).getTmpDir().toPath())) {
      for (Path path : paths.toList()) {
        DurableFiles.syncPath(path);
      }
    } catch (IOException failure) {
      observer.onDiskFailure(failure);
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Precedes each fsync of the log. Ratis syncs no directory, so this makes the names of new and
   * renamed log files durable, and that of a snapshot that {@link #reinitialize} has yet to load.
   */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    observer.onLogSync();
    Path logDirectory = Objects.requireNonNull(sessionDirectory).getCurrentDir().toPath();
    try (Stream<Path> paths = Files.list(logDirectory)) {
      Set<Path> logFiles = paths.collect(Collectors.toSet());
      if (isPaused || !logFiles.equals(durableLogFiles)) {
        DurableFiles.syncWithAncestors(logDirectory, root);
        durableLogFiles = logFiles;
      }
      return CompletableFuture.completedFuture(null);
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return isPaused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  /** Continues from the snapshot that the leader has installed. */
  @Override
  public void reinitialize() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    Path file = snapshot.getFile().getPath();
    DurableFiles.syncWithAncestors(file, root);
    startFrom(History.readFile(file), snapshot.getTermIndex());
  }

  private synchronized void startFrom(History history, TermIndex position) {
    origin = history.origin();
    originCommandCount = history.originCommandCount();
    commandCount = history.getCommandCount();
    undeliveredHistory = history;
    setLastAppliedTermIndex(position);
    isPaused = false;
  }

  /**
   * Delivers the snapshot from which the session started. A founding history may end in commands
   * that were never committed, so it is held back until its generation has formed.
   */
  private synchronized void deliverHistory() {
    if (undeliveredHistory != null) {
      delivery.addHistory(undeliveredHistory);
      undeliveredHistory = null;
    }
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    byte[] command = RatisServer.getCommand(entry);
    if (command != null) {
      deliverHistory();
      delivery.addCommand(++commandCount, command);
      commandBytesSinceSnapshot.addAndGet(command.length);
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public long takeSnapshot() throws IOException {
    TermIndex position = getLastAppliedTermIndex();
    byte[] state =
        delivery
            .requestState(commandCount)
            .completeOnTimeout(Optional.empty(), STATE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join()
            .orElse(null);
    if (state == null) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    try {
      writeSnapshot(
          new History(origin, originCommandCount, commandCount, state, List.of()), position);
    } catch (IOException failure) {
      // Ratis only logs the exception, and tries again after each entry.
      observer.onDiskFailure(failure);
      throw failure;
    }
    return position.getIndex();
  }

  private void writeSnapshot(History history, TermIndex position) throws IOException {
    File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
    history.writeFile(file.toPath());
    snapshotBytes = history.state().length;
    commandBytesSinceSnapshot.set(0);
    MD5Hash digest = MD5FileUtil.computeAndSaveMd5ForFile(file);
    DurableFiles.syncWithAncestors(file.toPath(), root);
    storage.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), position));
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto committed) {
    committedVoters =
        new Voters(parsePeers(committed.getPeersList()), parsePeers(committed.getOldPeersList()));
    observer.onRoleChange();
  }

  private static List<SessionId> parsePeers(List<RaftPeerProto> peers) {
    return SessionId.parseAll(peers.stream().map(peer -> RaftPeerId.valueOf(peer.getId())));
  }

  @Override
  public void notifyLeaderReady() {
    observer.onRoleChange();
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    observer.onRoleChange();
  }

  @Override
  public void notifyLogFailed(Throwable failure, LogEntryProto entry) {
    observer.onDiskFailure(failure);
  }
}
