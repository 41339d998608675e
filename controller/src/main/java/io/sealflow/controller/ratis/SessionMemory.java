package io.sealflow.controller.ratis;

import io.sealflow.controller.ratis.RatisMessages.IntactSession;
import io.sealflow.controller.ratis.RatisMessages.Position;
import io.sealflow.protocol.env.MachineMemory;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in the {@link MachineMemory} how far the latest session has acknowledged its log, and with
 * which two other voters. A disk cannot show that it is not an old copy, but one that reaches this
 * position lacks no entry that the session has helped to commit (journal/bug-silent-controller.md).
 */
final class SessionMemory {
  private static final int VOTER_COUNT = 3;
  private static final long[] EMPTY_SLOT = new long[MachineMemory.SLOT_LENGTH];

  private record Votes(IntactSession session, Position requiredPosition) {}

  private final MachineMemory memory;
  private @Nullable Votes votes;

  SessionMemory(MachineMemory memory) {
    this.memory = memory;
    long[] slot = readSlot();
    if (Arrays.equals(slot, EMPTY_SLOT)) {
      return;
    }
    // A slot that this process cannot erase would let a later one found a second group.
    memory.writeSlot(0, EMPTY_SLOT);
    if (Arrays.equals(readSlot(), EMPTY_SLOT)) {
      setVotes(
          new Votes(
              new IntactSession(slot[0], List.of(slot[1], slot[2]), true),
              new Position(slot[3], slot[4], slot[5])));
    }
  }

  /** Called before {@code session} acknowledges an append, or counts a peer's acknowledgement. */
  void recordVotes(RunningSession session) {
    Voters voters = session.server().getLatestVoters();
    if (voters.isJoint()
        || voters.current().size() != VOTER_COUNT
        || !voters.contains(session.id())) {
      clearVotes();
      return;
    }
    List<Long> peerSessions =
        voters.current().stream()
            .filter(voter -> !voter.equals(session.id()))
            .map(SessionId::session)
            .sorted()
            .toList();
    setVotes(
        new Votes(
            new IntactSession(session.id().session(), peerSessions, false),
            session.server().getReplicatedPosition()));
  }

  /** Called before the next session starts its server, so that the votes found only one group. */
  void clearVotes() {
    if (votes != null) {
      votes = null;
      memory.writeSlot(0, EMPTY_SLOT);
    }
  }

  /** Returns the recorded session, without a check of its log. */
  @Nullable IntactSession getSession() {
    return votes == null ? null : votes.session();
  }

  /** Returns the recorded session if {@code log} is its log, and has all that it acknowledged. */
  @Nullable IntactSession findIntactSession(RaftHost.StoredLog log) {
    return votes != null
            && log.session() == votes.session().session()
            && log.summary().position().compareTo(votes.requiredPosition()) >= 0
        ? votes.session()
        : null;
  }

  private long[] readSlot() {
    return memory.readSlots().stream().findFirst().orElse(EMPTY_SLOT);
  }

  private void setVotes(Votes next) {
    if (next.equals(votes)) {
      return;
    }
    votes = next;
    List<Long> peerSessions = next.session().peerSessions();
    Position position = next.requiredPosition();
    memory.writeSlot(
        0,
        new long[] {
          next.session().session(),
          peerSessions.getFirst(),
          peerSessions.getLast(),
          position.generation(),
          position.term(),
          position.index(),
          0,
          0
        });
  }
}
