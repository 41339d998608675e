package io.sealflow.protocol.log;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between the writer, the replicas and the coordinator of written logs. */
public final class LogMessages implements MessageCatalog {
  /** The appends of all logs from one process to one replica node. */
  @MessageType(id = 100, senders = Principal.Role.PRODUCER)
  public record Appends(List<Append> appends) implements Message {}

  /**
   * Consecutive entries, or none as a heartbeat or commit notification.
   *
   * @param writerId tells two writers of one segment number apart. Controllers that are restored
   *     from older disks issue a number again.
   * @param committedOffset the end of the entries that the writer has acknowledged
   */
  public record Append(
      LogId log,
      long writerId,
      long segmentNumber,
      long committedOffset,
      long firstOffset,
      List<LogEntry> entries,
      boolean acknowledgementRequested) {}

  /** The acknowledgements of all logs from one replica node to one process. */
  @MessageType(id = 101)
  public record Acknowledgements(List<Acknowledgement> acknowledgements) implements Message {}

  /**
   * A replica's answer to appends.
   *
   * @param durableOffset the end of the replica's contiguous durable entries
   * @param reason explains the status {@code INVALID}; empty otherwise
   */
  public record Acknowledgement(
      LogId log,
      long writerId,
      long segmentNumber,
      AppendStatus status,
      long durableOffset,
      boolean hasCredit,
      boolean rollAdvised,
      String reason) {}

  /** Whether a replica takes part in the addressed segment. */
  public enum AppendStatus {
    ACCEPTED,
    /** The segment has ended, is being recovered, or has another writer. */
    FENCED,
    /** The segment lists an earlier incarnation of the node. */
    RESTARTED,
    /** The writer is not authorized, or an entry violates the schema or the log's marks. */
    INVALID,
    /**
     * The replica is alive, and waits for the rest of a frame or for its disk. It acknowledges
     * nothing.
     */
    RECEIVING
  }

  /**
   * Asks a replica node to answer once it has synced the appends that precede this message.
   *
   * @param sentBytes the size of all entries that the sender has sent to the node
   * @param sentNanos the sender's monotonic time
   */
  @MessageType(id = 118, senders = Principal.Role.PRODUCER)
  @SinceRevision(WindowProbe.FEATURE_LEVEL)
  public record WindowProbe(long sentBytes, long sentNanos) implements Message {
    public static final int FEATURE_LEVEL = 5;
  }

  /**
   * The answer to {@code probe}.
   *
   * @param syncNanos the part of its wait for the disk that no long write queue has caused
   * @param pauseNanos how long other work may have kept the node's event loop from reading it
   */
  @MessageType(id = 119)
  @SinceRevision(WindowProbe.FEATURE_LEVEL)
  public record WindowProbeReply(WindowProbe probe, long syncNanos, long pauseNanos)
      implements Message {}

  /**
   * Asks a peer for the entries {@code fromOffset} to {@code toOffset - 1} of one epoch.
   *
   * @param incarnation the start of the node that asks, or 0. A restored cluster issues epochs
   *     again, so a reply to an earlier start may hold the entries of another history
   */
  @MessageType(id = 102)
  public record FetchEntries(
      LogId log,
      long epoch,
      long fromOffset,
      long toOffset,
      @SinceRevision(value = 5, isOptional = true) long incarnation)
      implements Message {
    public FetchEntries(LogId log, long epoch, long fromOffset, long toOffset) {
      this(log, epoch, fromOffset, toOffset, 0);
    }

    public FetchEntries withIncarnation(long newIncarnation) {
      return new FetchEntries(log, epoch, fromOffset, toOffset, newIncarnation);
    }
  }

  /**
   * A prefix of the requested entries.
   *
   * @param checkpoint present if the first requested entry has been truncated
   */
  @MessageType(id = 103)
  public record FetchedEntries(
      FetchEntries request,
      List<LogEntry> entries,
      @Nullable Checkpoint checkpoint,
      CopyStatus status)
      implements Message {}

  /**
   * What a replica knows of its entries of one epoch.
   *
   * @param comparedOffset the entries below it are a trusted writer's, or equal on two replicas
   * @param confirmedOffset that of the replica's last {@link ComparedOffset}, or 0 after a fence
   * @param tailOffset the end of the validated entries if the epoch's segment is open, or else 0
   * @param isIntact whether a recovery would trust the replica's tail
   * @param isFenced whether the replica knows of a later epoch
   */
  public record CopyStatus(
      long comparedOffset,
      long confirmedOffset,
      long tailOffset,
      boolean isIntact,
      boolean isFenced) {
    public static final CopyStatus NONE = new CopyStatus(0, 0, 0, false, false);
  }

  /** The hashes of all logs from one replica node to another. */
  @MessageType(id = 109)
  public record EntryHashes(List<EntryHash> hashes) implements Message {}

  /**
   * The SHA-256 hash of an entry that an intact replica has accepted before any fence, and synced.
   */
  public record EntryHash(LogId log, long epoch, long offset, byte[] hash) {}

  /** The progress of the comparisons of all logs, from one replica node to another. */
  @MessageType(id = 110)
  public record ComparedOffsets(List<ComparedOffset> offsets) implements Message {}

  /** The sender has synced its comparison of the entries below {@code offset} before any fence. */
  public record ComparedOffset(LogId log, long epoch, long offset) {}

  /** The state after the entries below {@code offset}, which are committed. */
  public record Checkpoint(long epoch, long offset, ProducerState state) {}

  /**
   * Gives a replica a committed record ahead of the metadata stream. A record that is being
   * recovered fences the replica, which answers with {@link TailReport}.
   *
   * @param recoveryTarget the offset up to which a fenced replica copies entries from its peers
   * @param rollAdvised whether the writer should move to better replicas
   * @param closedStep 0, or the step whose closed region the record's marks may lack. A replica
   *     that has not seen it ignores the update.
   * @param archiveVersion 0, or the metadata version whose archived marks the record's marks may
   *     lack, or that limits the reads of a held source. A replica that has not seen it ignores the
   *     update too.
   */
  @MessageType(id = 104)
  public record LogUpdate(
      WrittenLog log,
      long recoveryTarget,
      boolean rollAdvised,
      long closedStep,
      long archiveVersion)
      implements Message {}

  /**
   * The durable tail of a fenced replica.
   *
   * @param epoch the epoch of the recovery
   * @param incarnation the earliest start of the node whose acknowledged entries the tail includes
   * @param isShortened whether corruption has removed entries that the replica may have
   *     acknowledged
   * @param comparedOffset the end of the tail's entries that no replica will replace
   * @param state the state at {@code tailOffset}
   * @param firstUncompared the entry at {@code comparedOffset}, or null if the tail has none there
   */
  @MessageType(id = 105)
  public record TailReport(
      LogId log,
      long epoch,
      long incarnation,
      boolean isShortened,
      long tailOffset,
      long comparedOffset,
      long committedOffset,
      ProducerState state,
      @Nullable UncomparedEntry firstUncompared)
      implements Message {}

  /** The SHA-256 hash of an entry, and the state before it. */
  public record UncomparedEntry(byte[] hash, ProducerState precedingState) {}

  /** Asks a replica of the open segment for a {@link ReplicaPosition}, without fencing it. */
  @MessageType(id = 111)
  public record QueryPosition(LogId log, long queryId) implements Message {}

  /**
   * A replica's position in the open segment.
   *
   * @param isIntact whether the tail is sure to hold all that the replica has acknowledged
   * @param lastSequence that of the entries below {@code committedOffset}, as is {@code
   *     sealedBefore}
   */
  @MessageType(id = 112)
  public record ReplicaPosition(
      long queryId,
      long segmentNumber,
      boolean isIntact,
      long tailOffset,
      long committedOffset,
      long lastSequence,
      long sealedBefore)
      implements Message {}

  /** Names a segment. */
  public record SegmentId(LogId log, long number) {}

  /** Tells the coordinator that a replica has not heard the writers of {@code segments}. */
  @MessageType(id = 106)
  public record ReportSilentWriters(int nodeId, List<SegmentId> segments)
      implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** The first run of entries that a replica lacks in the closed segments of a log. */
  public record Gap(LogId log, long segmentNumber, long fromOffset, long toOffset) {}

  /** Tells the coordinator of the gaps that a replica's peers do not fill. */
  @MessageType(id = 264)
  public record ReportGaps(int nodeId, long incarnation, List<Gap> gaps)
      implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Asks a node which of some closed segments it holds completely. */
  @MessageType(id = 107)
  public record CheckSegments(List<SegmentId> segments) implements Message {}

  /** The checked segments whose untruncated entries are all durable on the sender. */
  @MessageType(id = 108)
  public record CompleteSegments(long incarnation, List<SegmentId> segments) implements Message {}
}
