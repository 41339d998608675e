package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.ratis.RatisMessages.DiskSummary;
import io.sealflow.controller.ratis.RatisMessages.Generation;
import io.sealflow.protocol.metadata.ControllerSet;
import java.util.function.Consumer;

/** A controller's stored logs and its one Raft server. Callbacks run on the event loop. */
interface RaftHost extends AutoCloseable {
  /**
   * The most advanced stored log.
   *
   * @param controllers includes its uncommitted changes
   * @param session the session that wrote it, or 0
   */
  record StoredLog(DiskSummary summary, ControllerSet controllers, long session) {}

  /** Called once. {@code onRoleChange} runs when the leader or the committed voters change. */
  void start(Consensus.Listener listener, ControllerLinks links, Runnable onRoleChange);

  /** Valid while no server runs. */
  StoredLog getStoredLog();

  /**
   * Starts the founder of {@code generation} as its only voter, with the contents of the stored
   * log. Any other session starts with an empty log.
   *
   * @param onAcknowledgement runs before the server sends a reply or processes one; never after
   *     {@link #stopServer}
   */
  void startServer(
      SessionId id,
      Generation generation,
      Consumer<RaftMember> onStarted,
      Runnable onAcknowledgement);

  void stopServer(Runnable onStopped);

  /** Deletes the logs of all sessions except the running one. */
  void deleteEarlierLogs();

  /** Stops the server and waits for it. May be called from any thread. */
  @Override
  void close();
}
