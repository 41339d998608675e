package io.sealflow.controller.seal;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages.QueryPosition;
import io.sealflow.protocol.log.LogMessages.ReplicaPosition;
import io.sealflow.protocol.log.WrittenLog.Segment;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads the committed position of a producer's log while its writer continues. The tails of enough
 * replicas bound what was acknowledged before the read. The read ends once a replica has committed
 * that much, or a recovery has recorded the log's end.
 */
final class PositionReader {
  private static final Duration POLL_PERIOD = Duration.ofMillis(15);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final LeaderContext context;
  private final Map<Long, Read> reads = new HashMap<>();

  PositionReader(LeaderContext context) {
    this.context = context;
    context
        .getNetwork()
        .setHandler(
            ReplicaPosition.class,
            (peer, position) -> {
              Read read = reads.get(position.queryId());
              if (read != null) {
                read.addPosition(peer.getNodeId(), position);
              }
            });
  }

  /**
   * Passes committed positions to {@code onRead}. The greatest of them and of the one in the log's
   * record covers all that was acknowledged before this call.
   */
  void readPositions(LogId log, Consumer<Collection<ReplicaPosition>> onRead, Runnable onTimeout) {
    Segment segment = context.getMetadata().getWrittenLog(log).getOpenSegment();
    if (segment == null) {
      onRead.accept(List.of());
    } else {
      Read read = new Read(log, segment, onRead, onTimeout);
      reads.put(read.id, read);
      read.pollReplicas();
    }
  }

  private final class Read {
    private final long id = context.getLoop().getRandom().nextLong();
    private final long startNanos = context.getLoop().getMonotonicNanos();
    private final LogId log;
    private final Consumer<Collection<ReplicaPosition>> onRead;
    private final Runnable onTimeout;
    private final Map<Integer, ReplicaPosition> positionsByNode = new TreeMap<>();
    private Segment segment;
    private long maxAcknowledgedOffset = Long.MAX_VALUE;

    Read(
        LogId log,
        Segment segment,
        Consumer<Collection<ReplicaPosition>> onRead,
        Runnable onTimeout) {
      this.log = log;
      this.segment = segment;
      this.onRead = onRead;
      this.onTimeout = onTimeout;
    }

    void pollReplicas() {
      if (!reads.containsKey(id)) {
        return;
      }
      Segment open = context.getMetadata().getWrittenLog(log).getOpenSegment();
      if (open == null || open.epoch() != segment.epoch()) {
        reads.remove(id);
        onRead.accept(List.of());
      } else if (context.getLoop().getMonotonicNanos() - startNanos > TIMEOUT.toNanos()) {
        reads.remove(id);
        onTimeout.run();
      } else {
        if (open.number() != segment.number()) {
          segment = open;
          positionsByNode.clear();
        }
        open.getNodeIds()
            .forEach(
                nodeId -> context.getNetwork().getPeer(nodeId).send(new QueryPosition(log, id)));
        context.getLoop().schedule(POLL_PERIOD, this::pollReplicas);
      }
    }

    void addPosition(int nodeId, ReplicaPosition position) {
      if (position.segmentNumber() != segment.number()) {
        return;
      }
      positionsByNode.put(nodeId, position);
      Collection<ReplicaPosition> positions = positionsByNode.values();
      long intactCount = positions.stream().filter(ReplicaPosition::isIntact).count();
      if (segment.isCoveredBy(positionsByNode.keySet(), intactCount)) {
        long maxTailOffset =
            positions.stream().mapToLong(ReplicaPosition::tailOffset).max().orElseThrow();
        maxAcknowledgedOffset = Math.min(maxAcknowledgedOffset, maxTailOffset);
      }
      if (positions.stream().anyMatch(each -> each.committedOffset() >= maxAcknowledgedOffset)) {
        reads.remove(id);
        onRead.accept(positions);
      }
    }
  }
}
