package io.sealflow.controller.ratis;

import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.metadata.HistorySummary;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between controllers: Ratis's own calls, and the restart protocol. */
public final class RatisMessages implements MessageCatalog {
  /** The calls of Ratis's server protocol. */
  public enum Method {
    REQUEST_VOTE,
    APPEND_ENTRIES,
    INSTALL_SNAPSHOT,
    START_ELECTION
  }

  /** A Ratis request in its protobuf encoding. Only the peer of {@code session} answers it. */
  @MessageType(id = 250)
  public record RaftRequest(long callId, long session, Method method, byte[] body)
      implements Message {}

  /** The protobuf reply, or why there is none. */
  @MessageType(id = 251)
  public record RaftReply(long callId, byte[] body, @Nullable String error) implements Message {}

  /** Asks a controller for its {@link SessionState}; {@code session} is the sender's. */
  @MessageType(id = 252)
  public record GetSessionState(long round, long session) implements Message {}

  /** Answers {@link GetSessionState}. */
  @MessageType(id = 253)
  public record SessionStateReply(long round, SessionState state) implements Message {}

  /** Asks the leader to replace the sender's earlier peer by that of {@code session}. */
  @MessageType(id = 254)
  public record JoinGroup(Generation generation, long session) implements Message {}

  /** Measures the round trip to another controller's event loop. */
  @MessageType(id = 270)
  public record Ping(long sentNanos) implements Message {}

  /**
   * Answers {@link Ping}; {@code syncNanos} is the usual time of a call that needs the sender's
   * disk.
   */
  @MessageType(id = 271)
  public record Pong(long sentNanos, long syncNanos) implements Message {}

  /**
   * One Ratis group. A restart without a live majority founds the next.
   *
   * @param founderSession tells apart the generations of two founders that raced
   */
  public record Generation(long number, long founderSession) {
    boolean isFoundedBy(SessionId id) {
      return founderSession == id.session();
    }
  }

  /**
   * How far a stored log reaches. Within one history, a greater position includes all that a lesser
   * one committed.
   */
  public record Position(long generation, long term, long index) implements Comparable<Position> {
    static final Position EMPTY = new Position(0, 0, 0);

    private static final Comparator<Position> ORDER =
        Comparator.comparingLong(Position::generation)
            .thenComparingLong(Position::term)
            .thenComparingLong(Position::index);

    @Override
    public int compareTo(Position other) {
      return ORDER.compare(this, other);
    }
  }

  /** What a controller's disk holds while its Ratis server is stopped. */
  public record DiskSummary(
      Position position, long highestGeneration, boolean damaged, HistorySummary history) {}

  /**
   * A controller's latest session that has started a server, if its latest configuration has three
   * voters and its log lacks nothing that it has acknowledged.
   *
   * @param peerSessions the other two voters
   * @param hasRestarted whether an earlier process ran the session
   */
  public record IntactSession(long session, List<Long> peerSessions, boolean hasRestarted) {
    /**
     * Returns whether the two sessions may found a group once both have ended. Every commit has
     * needed one of them. If both processes have restarted, all controllers must compare their
     * disks, which may be of different restores.
     */
    boolean canPairWith(IntactSession other) {
      return peerSessions.contains(other.session)
          && other.peerSessions.contains(session)
          && !(hasRestarted && other.hasRestarted);
    }
  }

  /**
   * The state of a controller's session, which is one Ratis peer id.
   *
   * @param disk set only while the session waits; a session never waits a second time
   * @param controllers those of the stored log while the session waits, the committed ones while it
   *     leads, and otherwise the newest known; those of the cluster file if there are none
   * @param accepted whether a leader has accepted {@code identity} since the process started
   * @param partnerId set only while the session waits, if this process was one of the only two
   *     voters of the last group and so holds all committed commands; the other voter's node
   * @param voter whether the session is in its group's committed configuration
   * @param ledGeneration the generation that the session leads
   * @param awaitedSessions while it founds that generation, the only sessions that may join
   */
  public record SessionState(
      long session,
      @Nullable DiskSummary disk,
      ControllerSet controllers,
      DiskIdentity identity,
      boolean accepted,
      @Nullable Integer partnerId,
      boolean voter,
      @Nullable Generation ledGeneration,
      List<Long> awaitedSessions,
      @SinceRevision(value = 5, isOptional = true) @Nullable IntactSession intactSession) {}
}
