package io.sealflow.controller.agent;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.control.NodeLoad;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.EventTimeBound;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.MarkPosition;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.SinceRevision;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What nodes tell the leader about themselves. */
public final class NodeMessages implements MessageCatalog {
  /**
   * Records {@code incarnation} if the node's recorded one is {@code previousIncarnation}, so that
   * a delayed call of an earlier start has no effect.
   *
   * @param outputEnds the ends of the output logs in the journal when the node started
   */
  @MessageType(id = 240)
  public record RegisterNode(
      NodeSpec spec,
      DiskIdentity disk,
      List<LogDependency> dependencies,
      List<LogPosition> outputEnds,
      long maxHeapBytes,
      long incarnation,
      long previousIncarnation,
      SoftwareRelease release)
      implements ControlRequest<Registration> {
    @Override
    public Class<Registration> getReplyType() {
      return Registration.class;
    }
  }

  /**
   * The node's recorded incarnation after a {@link RegisterNode}.
   *
   * @param refusal why the node must stop, or null. It is a reply, which follows a commit, so that
   *     a deposed leader with outdated metadata stops no node.
   * @param position for an accepted disk that lacks its position, the one to store before the next
   *     call
   */
  public record Registration(
      long clusterId,
      long incarnation,
      @Nullable String refusal,
      @SinceRevision(value = 5, isOptional = true) @Nullable HistoryPosition position) {
    public Registration(long clusterId, long incarnation, @Nullable String refusal) {
      this(clusterId, incarnation, refusal, null);
    }
  }

  /** Reports on their way to the leader. {@code hopCount} ends a transient routing cycle. */
  @MessageType(id = 241)
  public record ReportBatch(int hopCount, List<NodeReport> reports) implements Message {}

  /**
   * A heartbeat, with the logs and shards whose state has changed or is due to be repeated.
   *
   * @param load present once in each {@link NodeLoad#PERIOD}
   * @param monotonicMillis the sender's clock, comparable within one incarnation
   * @param wallClockMillis {@link #NO_CLOCK}, except with a load and in the first reports on a path
   * @param metadataVersion that of the sender's copy
   * @param isJournalShort whether the node's journal has lacked space in the last seconds
   * @param syncedVersion the metadata version in the durable position of the sender's disk, or 0
   */
  public record NodeReport(
      int nodeId,
      long incarnation,
      List<LogReport> logs,
      List<ShardStatus> shards,
      @Nullable NodeLoad load,
      long monotonicMillis,
      long wallClockMillis,
      @SinceRevision(value = 5, isOptional = true) long metadataVersion,
      @SinceRevision(value = 5, isOptional = true) boolean isJournalShort,
      @SinceRevision(value = 5, isOptional = true) long syncedVersion) {
    public static final long NO_CLOCK = 0;
  }

  /**
   * The progress of a producer's log.
   *
   * @param marks what the marks below {@code marksOffset} add to those below {@code baseOffset}
   * @param newMarks the committed marks since the previous report, which divide a backlog into
   *     steps
   * @param idleMillis the time since the writer's last message, or {@link #NO_CONTACT}
   * @param eventTimes covers the committed entries below {@code eventTimesOffset}
   * @param lastSequence the last sequence number that the node stores, or -1
   */
  public record LogReport(
      int source,
      int producer,
      long baseOffset,
      long marksOffset,
      SealMap marks,
      List<MarkPosition> newMarks,
      long committedOffset,
      long idleMillis,
      EventTimeBound eventTimes,
      long eventTimesOffset,
      long lastSequence) {
    public static final long NO_CONTACT = -1;
  }

  /** Asks for a report of {@code log} with base offset 0, because the leader has missed one. */
  @MessageType(id = 242)
  public record ResendMarks(LogId log) implements Message {}
}
