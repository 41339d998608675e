package io.sealflow.testkit.simulation;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.protocol.control.ForwardingMessages.ForwardMessage;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogMessages.FetchedEntries;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.simulator.Simulation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks on the wire that a writer commits an entry only after two of its segment's replicas have
 * acknowledged it. What it commits during a roll needs two replicas of the new segment as well, and
 * so does the end that a recovery records. The sinks would show a violation only if the single copy
 * were then destroyed.
 */
final class QuorumMonitor {
  private static final int QUORUM = 2;

  private final Simulation simulation;
  private final Map<LogMessages.SegmentId, WrittenLog.Segment> segments = new HashMap<>();
  private final Map<LogMessages.SegmentId, Map<WrittenLog.Replica, Long>> durableOffsets =
      new HashMap<>();

  /** By segment, the committed offset in the first append to it. */
  private final Map<LogMessages.SegmentId, Long> inheritedOffsets = new HashMap<>();

  /** By log and node, the highest offset up to which a message has shown a copy. */
  private final Map<LogId, Map<Integer, Long>> confirmedOffsets = new HashMap<>();

  private final Set<Long> writerIds = new HashSet<>();
  private final Set<Long> lostWriterIds = new HashSet<>();

  QuorumMonitor(Simulation simulation) {
    this.simulation = simulation;
  }

  /** A restored cluster issues segment numbers again, while writers of the lost one still send. */
  void handleErasure() {
    lostWriterIds.addAll(writerIds);
    segments.clear();
    durableOffsets.clear();
    inheritedOffsets.clear();
    confirmedOffsets.clear();
  }

  void observeMetadata(MetadataChange change) {
    for (WrittenLogRecord record : change.getUpdated(WrittenLogRecord.class)) {
      writerIds.add(record.log().writerId());
      for (WrittenLog.Segment segment : record.log().segments()) {
        LogMessages.SegmentId id = new LogMessages.SegmentId(record.log().id(), segment.number());
        checkNewEnd(id, segment);
        segments.merge(
            id,
            segment,
            (known, later) ->
                known.hasEnd() || !later.hasEnd()
                    ? known
                    : new WrittenLog.Segment(
                        known.number(),
                        known.epoch(),
                        known.startOffset(),
                        later.endOffset(),
                        known.replicas()));
      }
    }
  }

  void observeMessage(int senderAddress, Message message) {
    if (message instanceof LogMessages.Appends appends) {
      appends.appends().forEach(this::checkAppend);
    } else if (message instanceof ForwardMessage forwarded) {
      // A node that cannot reach the leader sends its tail reports through another node.
      observeMessage(senderAddress, MessageCodec.decode(new WireReader(forwarded.message())));
    } else if (message instanceof LogMessages.TailReport report) {
      confirmOffset(report.log(), senderAddress, report.tailOffset());
    } else if (message instanceof FetchedEntries fetched && !fetched.entries().isEmpty()) {
      // A restricted writer's log may end at entries that only this comparison has confirmed.
      confirmOffset(
          fetched.request().log(),
          senderAddress,
          fetched.request().fromOffset() + fetched.entries().size());
    } else if (message instanceof LogMessages.Acknowledgements batch) {
      long incarnation = simulation.getNode(senderAddress).getContext().incarnation();
      WrittenLog.Replica replica = new WrittenLog.Replica(senderAddress, incarnation);
      for (LogMessages.Acknowledgement acknowledgement : batch.acknowledgements()) {
        durableOffsets
            .computeIfAbsent(
                new LogMessages.SegmentId(acknowledgement.log(), acknowledgement.segmentNumber()),
                _ -> new HashMap<>())
            .merge(replica, acknowledgement.durableOffset(), Math::max);
        confirmOffset(acknowledgement.log(), senderAddress, acknowledgement.durableOffset());
      }
    }
  }

  private void confirmOffset(LogId log, int nodeId, long offset) {
    confirmedOffsets.computeIfAbsent(log, _ -> new HashMap<>()).merge(nodeId, offset, Math::max);
  }

  private void checkNewEnd(LogMessages.SegmentId id, WrittenLog.Segment segment) {
    WrittenLog.Segment known = segments.get(id);
    if (known == null
        || known.hasEnd()
        || !segment.hasEnd()
        || segment.endOffset() <= segment.startOffset()) {
      return;
    }
    Map<Integer, Long> offsets = confirmedOffsets.getOrDefault(id.log(), Map.of());
    Promise.SAVED_ONCE.require(
        offsets.values().stream().filter(offset -> offset >= segment.endOffset()).count() >= QUORUM,
        () ->
            "%s ends at offset %d without two copies; confirmed are %s"
                .formatted(id, segment.endOffset(), offsets));
  }

  private void checkAppend(LogMessages.Append append) {
    if (lostWriterIds.contains(append.writerId())) {
      return;
    }
    LogMessages.SegmentId id = new LogMessages.SegmentId(append.log(), append.segmentNumber());
    WrittenLog.Segment segment = segments.get(id);
    long inheritedOffset = inheritedOffsets.computeIfAbsent(id, _ -> append.committedOffset());
    // A recovery commits up to the recorded end without acknowledgements to the writer.
    if (segment == null
        || append.committedOffset() <= segment.startOffset()
        || append.committedOffset() == segment.endOffset()) {
      return;
    }
    Map<WrittenLog.Replica, Long> offsets =
        append.committedOffset() == inheritedOffset
            ? collectEpochOffsets(id.log(), segment.epoch())
            : durableOffsets.getOrDefault(id, Map.of());
    int copyCount = 0;
    for (WrittenLog.Replica replica : segment.replicas()) {
      copyCount += offsets.getOrDefault(replica, 0L) >= append.committedOffset() ? 1 : 0;
    }
    Promise.SAVED_ONCE.require(
        copyCount >= QUORUM,
        () ->
            "%s is committed to offset %d without two of %s; acknowledged are %s"
                .formatted(id, append.committedOffset(), segment.replicas(), offsets));
  }

  /** Returns the highest offset that each replica has acknowledged to the writer of an epoch. */
  private Map<WrittenLog.Replica, Long> collectEpochOffsets(LogId log, long epoch) {
    Map<WrittenLog.Replica, Long> offsets = new HashMap<>();
    segments.forEach(
        (id, segment) -> {
          if (id.log().equals(log) && segment.epoch() == epoch) {
            durableOffsets
                .getOrDefault(id, Map.of())
                .forEach((replica, offset) -> offsets.merge(replica, offset, Math::max));
          }
        });
    return offsets;
  }
}
