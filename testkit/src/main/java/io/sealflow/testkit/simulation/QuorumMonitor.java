package io.sealflow.testkit.simulation;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.protocol.wire.Message;
import io.sealflow.simulator.Simulation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks on the wire that a writer commits an entry only after two of its segment's replicas have
 * acknowledged it. What it commits during a roll needs two replicas of the new segment as well. The
 * sinks would show a violation only if the single copy were then destroyed.
 */
final class QuorumMonitor {
  private static final int QUORUM = 2;

  private final Simulation simulation;
  private final Map<LogMessages.SegmentId, WrittenLog.Segment> segments = new HashMap<>();
  private final Map<LogMessages.SegmentId, Map<WrittenLog.Replica, Long>> durableOffsets =
      new HashMap<>();

  /** By segment, the committed offset in the first append to it. */
  private final Map<LogMessages.SegmentId, Long> inheritedOffsets = new HashMap<>();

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
  }

  void observeMetadata(MetadataChange change) {
    for (WrittenLogRecord record : change.getUpdated(WrittenLogRecord.class)) {
      writerIds.add(record.log().writerId());
      for (WrittenLog.Segment segment : record.log().segments()) {
        segments.merge(
            new LogMessages.SegmentId(record.log().id(), segment.number()),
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
    } else if (message instanceof LogMessages.Acknowledgements batch) {
      long incarnation = simulation.getNode(senderAddress).getContext().incarnation();
      WrittenLog.Replica replica = new WrittenLog.Replica(senderAddress, incarnation);
      for (LogMessages.Acknowledgement acknowledgement : batch.acknowledgements()) {
        durableOffsets
            .computeIfAbsent(
                new LogMessages.SegmentId(acknowledgement.log(), acknowledgement.segmentNumber()),
                _ -> new HashMap<>())
            .merge(replica, acknowledgement.durableOffset(), Math::max);
      }
    }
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
