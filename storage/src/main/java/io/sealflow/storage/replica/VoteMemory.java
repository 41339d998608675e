package io.sealflow.storage.replica;

import io.sealflow.protocol.env.MachineMemory;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogMap;
import io.sealflow.protocol.log.WrittenLog;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in the {@link MachineMemory} how far this node has acknowledged and confirmed the open
 * segments of restricted writers. No disk can show that it is not an old copy. With these offsets,
 * the node's next start can, and its tail counts in a recovery (journal/vote-memory.md).
 *
 * <p>An offset is written before the message that announces it. Only the immediate successor of a
 * start inherits its slots, because a start in between may have confirmed more on another machine.
 */
final class VoteMemory {
  /** The votes in one segment, which lists {@code voterIncarnation} for this node. */
  private static final class Votes {
    final int slotIndex;
    long segmentNumber;
    long voterIncarnation;
    long acknowledgedOffset;
    long confirmedOffset;

    Votes(int slotIndex) {
      this.slotIndex = slotIndex;
    }

    boolean belongTo(SegmentTail tail) {
      return segmentNumber == tail.segmentNumber && voterIncarnation == tail.incarnation;
    }
  }

  private final MachineMemory memory;
  private final long incarnation;
  private final Map<LogId, Votes> votesByLog = new HashMap<>();

  VoteMemory(MachineMemory memory, long incarnation) {
    this.memory = memory;
    this.incarnation = incarnation;
  }

  /** Takes over the slots of {@code previousIncarnation} whose segments are still open. */
  void inheritVotes(long previousIncarnation, LogMap<LogReplica> replicas) {
    for (long[] slot : memory.readSlots()) {
      if (previousIncarnation == 0 || slot[0] != previousIncarnation) {
        continue;
      }
      var log = new LogId(new LogGroup(LogGroup.Kind.SOURCE, (int) slot[1]), (int) slot[2]);
      var votes = new Votes(votesByLog.size());
      votes.segmentNumber = slot[3];
      votes.voterIncarnation = slot[4];
      votes.acknowledgedOffset = slot[5];
      votes.confirmedOffset = slot[6];
      LogReplica replica = replicas.get(log);
      SegmentTail tail = replica == null ? null : replica.getTail();
      if (tail != null && votes.belongTo(tail)) {
        votesByLog.put(log, votes);
        writeVotes(log, votes);
      }
    }
  }

  /** Called before this start acknowledges {@code offset} in the segment {@code segmentNumber}. */
  void recordAcknowledgement(LogReplica replica, long segmentNumber, long offset) {
    Votes votes = votesByLog.isEmpty() ? null : votesByLog.get(replica.log);
    if (votes == null) {
      if (!replica.needsComparison() || replica.log.group().kind() != LogGroup.Kind.SOURCE) {
        return;
      }
      votes = new Votes(votesByLog.size());
      votesByLog.put(replica.log, votes);
    }
    if (segmentNumber > votes.segmentNumber) {
      votes.segmentNumber = segmentNumber;
      votes.voterIncarnation = incarnation;
      votes.confirmedOffset = replica.getEvidence().confirmedOffset();
    } else if (segmentNumber < votes.segmentNumber || offset <= votes.acknowledgedOffset) {
      return;
    }
    votes.acknowledgedOffset = offset;
    writeVotes(replica.log, votes);
  }

  /** Called before this start confirms its comparison of the entries below {@code offset}. */
  void recordConfirmation(LogId log, long offset) {
    Votes votes = votesByLog.get(log);
    if (votes != null && offset > votes.confirmedOffset) {
      votes.confirmedOffset = offset;
      writeVotes(log, votes);
    }
  }

  /** Returns the offset that {@code tail} must reach to count in a recovery, or 0. */
  long getRequiredOffset(LogId log, SegmentTail tail) {
    Votes votes = findInheritedVotes(log, tail);
    return votes == null ? 0 : Math.max(votes.acknowledgedOffset, votes.confirmedOffset);
  }

  /** Returns the earliest start of this node of whose votes {@code tail} lacks no entry. */
  long getIntactIncarnation(LogReplica replica, SegmentTail tail) {
    Votes votes = findInheritedVotes(replica.log, tail);
    return votes != null
            && tail.getOffset() >= getRequiredOffset(replica.log, tail)
            && replica.getComparedOffset(tail.epoch) >= votes.confirmedOffset
        ? votes.voterIncarnation
        : incarnation;
  }

  /**
   * Beside a non-voter, one tail decides a recovery. The other two replicas may have served an
   * entry that this node has held but not synced, so its votes are not enough there.
   */
  private @Nullable Votes findInheritedVotes(LogId log, SegmentTail tail) {
    Votes votes = votesByLog.get(log);
    return votes != null
            && votes.belongTo(tail)
            && votes.voterIncarnation != incarnation
            && tail.segment.replicas().stream().allMatch(WrittenLog.Replica::isVoter)
        ? votes
        : null;
  }

  /** Another layout must not begin with an incarnation, or earlier releases would read it. */
  private void writeVotes(LogId log, Votes votes) {
    memory.writeSlot(
        votes.slotIndex,
        new long[] {
          incarnation,
          log.group().index(),
          log.index(),
          votes.segmentNumber,
          votes.voterIncarnation,
          votes.acknowledgedOffset,
          votes.confirmedOffset,
          0
        });
  }
}
