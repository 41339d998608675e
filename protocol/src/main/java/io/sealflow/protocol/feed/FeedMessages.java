package io.sealflow.protocol.feed;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.TimelineId;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal.Role;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The feed protocol. A stream is the part of a subscription that one server serves. Its chunks are
 * numbered from 0; a reader that misses one replaces the stream with a new one at its own offsets.
 */
public final class FeedMessages implements MessageCatalog {
  /** A larger chunk is sent as {@link Fragment}s. */
  public static final int MAX_CHUNK_BYTES = 4 << 20;

  /** In {@link Status}, a stream that the server does not know. */
  public static final long UNKNOWN_STREAM = -1;

  /** In {@link ProbeReply}, a log that the server cannot serve from the probed offset. */
  public static final long UNAVAILABLE = -1;

  /** The feature level from which a reader confirms which replicas hold the end of a log. */
  public static final int LOCATION_CONFIRMATION_LEVEL = 5;

  /** Offsets in some logs of a group, in ascending order of log index. */
  public record Positions(LogGroup group, int[] logIndexes, long[] offsets) {
    public Positions {
      if (logIndexes.length != offsets.length) {
        throw new IllegalArgumentException(
            logIndexes.length + " log indexes do not match " + offsets.length + " offsets");
      }
      for (int index = 0; index < offsets.length; index++) {
        if (offsets[index] < 0 || logIndexes[index] <= (index == 0 ? -1 : logIndexes[index - 1])) {
          throw new IllegalArgumentException("position " + index + " is negative or out of order");
        }
      }
    }
  }

  /** Starts a stream. */
  public record OpenStream(long streamId, FeedView view, Positions start) {}

  /**
   * What a server may send on a stream.
   *
   * @param consumedCount the chunks that the reader has consumed
   * @param windowBytes the server stops when the chunks beyond those reach this size
   * @param rangeEnds the ends of the offset ranges that the reader needs next, in that order. Each
   *     has one offset for each log of the stream.
   * @param readsAhead whether the server may send entries beyond the last range
   */
  public record Demand(
      long streamId,
      long consumedCount,
      int windowBytes,
      List<long[]> rangeEnds,
      boolean readsAhead) {}

  /** What the unsent entries of a stream wait for. */
  public enum Backlog {
    /** The reader's credit or ranges, or there is none. */
    NONE,
    /** Only the server's scheduler. */
    QUEUED,
    /** The server lacks entries that are known to be committed. */
    MISSING
  }

  /**
   * What a server has sent on a stream.
   *
   * @param entryCount the log entries that the chunks have covered, or {@link #UNKNOWN_STREAM}
   * @param isLagging whether the stream has not reached the end of its logs for a second
   * @param isServerUpToDate whether probes of the other replicas would find no further entry
   */
  public record StreamStatus(
      long streamId,
      long entryCount,
      long chunkCount,
      boolean isLagging,
      Backlog backlog,
      @SinceRevision(value = 5, isOptional = true) boolean isServerUpToDate) {}

  /**
   * Opens streams and grants credit. The server closes every stream that is not listed.
   *
   * @param demands one for each open stream
   * @param serverCount the servers on which the reader has streams
   */
  @MessageType(id = 300, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record Poll(List<OpenStream> opens, List<Demand> demands, int serverCount)
      implements Message {}

  /**
   * Answers a {@link Poll} with the entries that have been sent on each of its streams. A count of
   * chunks alone would hide a loss when a duplicated {@link OpenStream} has restarted a stream with
   * other chunk boundaries.
   *
   * @param periodMillis the interval at which the server sends chunks and answers
   */
  @MessageType(id = 301)
  public record Status(List<StreamStatus> streams, int periodMillis) implements Message {}

  /**
   * A chunk of a stream.
   *
   * @param timeline one that the server knows. A consumer that does not know it drops the chunk,
   *     because after a restore its offsets would name other records.
   */
  @MessageType(id = 302)
  public record Data(long streamId, long chunkNumber, FeedChunk chunk, TimelineId timeline)
      implements Message {}

  /**
   * A part of an encoded {@link FeedChunk} above {@link #MAX_CHUNK_BYTES}. Each part is numbered
   * and takes credit like a chunk, so no message grows with the rows that a feed computes.
   *
   * @param chunkId the length and checksum of the whole encoding, as by {@link #createChunkId}
   * @param position of {@code bytes} in the encoding
   */
  @MessageType(id = 305)
  public record Fragment(
      long streamId,
      long chunkNumber,
      long chunkId,
      int position,
      byte[] bytes,
      TimelineId timeline)
      implements Message {
    public static long createChunkId(byte[] encoded) {
      return (long) encoded.length << Integer.SIZE
          | Integer.toUnsignedLong(Checksums.computeCrc32c(encoded));
    }

    public int getChunkBytes() {
      return (int) (chunkId >>> Integer.SIZE);
    }
  }

  /**
   * Asks how far a server could serve some logs, so that a reader can avoid a lagging replica.
   *
   * @param isWatching asks for a further reply when a log that ends at its offset gets an entry
   * @param avoidanceMillis for how much longer the reader avoids this server, which was too slow
   */
  @MessageType(id = 303, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record Probe(
      long subscriptionId, Positions positions, boolean isWatching, long avoidanceMillis)
      implements Message {}

  /**
   * The committed offset of each probed log.
   *
   * @param isJournalFull whether the server's writers wait for truncation
   * @param acceptsStreams whether the server has the capacity for the readers of a slow one
   * @param hasSpaceForLaggingLogs whether only producers wait that have sealed ahead of others, or
   *     that the existing steps will give space
   * @param leadingLogIndexes the probed logs whose producers may have sealed ahead of others
   */
  @MessageType(id = 304)
  public record ProbeReply(
      long subscriptionId,
      int[] logIndexes,
      long[] committedOffsets,
      boolean isJournalFull,
      boolean acceptsStreams,
      @SinceRevision(value = 5, isOptional = true) boolean hasSpaceForLaggingLogs,
      @SinceRevision(value = 5, isOptional = true) List<Integer> leadingLogIndexes)
      implements Message {}

  /** Asks where the logs of an output of the active pipeline version end. */
  @MessageType(id = 306, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record GetLogEnds(long queryId, LogGroup group) implements Message {}

  /**
   * By log index, the committed end, or {@link #UNAVAILABLE} unless the server must know it, and
   * the end of the entries that the server may have acknowledged.
   *
   * @param stoppedEndOffsets null, or {@code endOffsets} with the ends of stopped replicas too
   * @param epochs the latest epoch that the server knows as a replica of each written log, or its
   *     {@link LogLocator#getShardPlacementVersion} of a computed one
   * @param writerSegments the number of the segment that the server writes and has not asked to
   *     leave, or 0
   */
  @MessageType(id = 307)
  public record LogEnds(
      long queryId,
      long[] endOffsets,
      long[] storedOffsets,
      @SinceRevision(value = 5, isOptional = true) long @Nullable [] stoppedEndOffsets,
      @SinceRevision(value = LOCATION_CONFIRMATION_LEVEL, isOptional = true)
          long @Nullable [] epochs,
      @SinceRevision(value = LOCATION_CONFIRMATION_LEVEL, isOptional = true)
          long @Nullable [] writerSegments)
      implements Message {}

  /** Asks the leader where the logs of {@code group} continue, as of a new commit. */
  @SinceRevision(LOCATION_CONFIRMATION_LEVEL)
  @MessageType(id = 308, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record GetLogLocations(LogGroup group) implements ControlRequest<LogLocations> {
    @Override
    public Class<LogLocations> getReplyType() {
      return LogLocations.class;
    }
  }

  /**
   * By log index, where each log continues. It is empty unless the group holds cuts or is an output
   * of the active pipeline version.
   */
  public record LogLocations(List<LogLocation> logs) {}

  /** The number of a log's last segment, or 0 without one, and the nodes that hold its end. */
  public record LogLocation(long segmentNumber, List<Integer> nodeIds) {}
}
