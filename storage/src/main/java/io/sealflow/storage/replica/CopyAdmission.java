package io.sealflow.storage.replica;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages.FetchEntries;
import io.sealflow.protocol.log.LogMessages.FetchedEntries;
import io.sealflow.protocol.log.WrittenLog.Replica;
import io.sealflow.protocol.log.WrittenLog.Segment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides which of a peer's uncompared entries a replica may copy. A copy makes such an entry
 * prevail, but the replica's former disk or predecessor may have held and served another. Some peer
 * has then compared that one, so a replica without an intact tail waits for all of them to answer.
 */
final class CopyAdmission {
  /** The fenced peers that have answered for one position, and the hashes of their entries. */
  private record Answers(
      long epoch, long fromOffset, Set<Integer> nodeIds, Set<ByteBuffer> hashes) {}

  private final NodeContext context;
  private final EntryComparator comparator;
  private final Map<LogId, Answers> answersByLog = new HashMap<>();

  CopyAdmission(NodeContext context, EntryComparator comparator) {
    this.context = context;
    this.comparator = comparator;
  }

  /** Returns the part of {@code reply} that may be stored. */
  FetchedEntries limitEntries(LogReplica replica, int peerId, FetchedEntries reply) {
    FetchEntries request = reply.request();
    Segment segment = replica.getRecord().findSegment(request.fromOffset());
    int count =
        Math.clamp(
            reply.status().comparedOffset() - request.fromOffset(), 0, reply.entries().size());
    if (segment == null || (!segment.hasEnd() && cannotHaveServedOthers(replica, segment))) {
      return reply;
    }
    if (count == 0 && reply.status().isFenced() && isAtGap(replica, request)) {
      count = countUncontestedEntries(segment, peerId, reply);
    }
    return new FetchedEntries(
        request, reply.entries().subList(0, count), reply.checkpoint(), reply.status());
  }

  /** With two voters, an entry is served only if no other one exists. */
  private boolean cannotHaveServedOthers(LogReplica replica, Segment openSegment) {
    return replica.hasIntactTail(context.incarnation())
        || openSegment.replicas().stream().filter(Replica::isVoter).count() == QUORUM;
  }

  private static boolean isAtGap(LogReplica replica, FetchEntries request) {
    FetchEntries gap = replica.findGap();
    return gap != null
        && gap.epoch() == request.epoch()
        && gap.fromOffset() == request.fromOffset();
  }

  private int countUncontestedEntries(Segment segment, int peerId, FetchedEntries reply) {
    FetchEntries request = reply.request();
    Answers answers = answersByLog.get(request.log());
    if (answers == null
        || answers.epoch != request.epoch()
        || answers.fromOffset != request.fromOffset()) {
      answers =
          new Answers(request.epoch(), request.fromOffset(), new HashSet<>(), new HashSet<>());
      answers.nodeIds.add(context.node().id());
      answersByLog.put(request.log(), answers);
    }
    answers.nodeIds.add(peerId);
    if (reply.entries().isEmpty()) {
      return 0;
    }
    answers.hashes.add(comparator.computeHash(reply.entries().getFirst()));
    if (!answers.nodeIds.containsAll(segment.getNodeIds())) {
      return 0;
    }
    if (segment.hasEnd()) {
      // It may have been closed on the comparison of one replica, which has since lost its disk.
      return answers.hashes.size() == 1 ? 1 : 0;
    }
    // Peers compare in offset order, so none has compared a later entry either.
    return reply.entries().size();
  }
}
