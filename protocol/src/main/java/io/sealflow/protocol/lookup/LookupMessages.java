package io.sealflow.protocol.lookup;

import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal.Role;
import java.util.List;

/** The messages by which clients read the tables of sinks. */
public final class LookupMessages implements MessageCatalog {
  /** The most keys of one {@link Lookup}. */
  public static final int MAX_KEY_COUNT = 10_000;

  /**
   * The {@code completeBefore} of a request that needs none, and of a key that no seal has reached.
   */
  public static final long NOT_COMPLETE = SealMap.OPEN;

  /**
   * Asks one replica of a shard of the table of {@code sink} for the last records of some keys.
   *
   * @param keys results of {@link TableCodec#encodeKey}, which all belong to {@code shard}
   * @param position what the replica must have applied
   * @param completeBefore the time before which every key must be complete
   * @param waitMillis how long the replica may wait for those two
   */
  @MessageType(id = 500, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record Lookup(
      long requestId,
      String sink,
      int stage,
      int shard,
      List<byte[]> keys,
      TablePosition position,
      long completeBefore,
      int waitMillis)
      implements Message {}

  /**
   * The answers to the leading keys of a {@link Lookup}: all, unless their records are large.
   *
   * @param records for each key a record of {@link TableCodec}, or no bytes
   * @param completeBefore one time for each key, or one for all; empty if the sink has no timed
   *     seal
   */
  @MessageType(id = 501)
  public record LookupReply(
      long requestId, TablePosition position, List<byte[]> records, long[] completeBefore)
      implements Message {}

  /** A replica's refusal of a {@link Lookup}. */
  @MessageType(id = 502)
  public record LookupRefusal(long requestId, Reason reason) implements Message {}

  /** Why a replica does not answer. */
  public enum Reason {
    NOT_RUNNING("is starting, restoring or moving"),
    LAGGING("is not known to be within a second of its sink"),
    NOT_REACHED("has not reached the required cursor or complete_before"),
    OVERLOADED("has too many waiting lookups"),
    OTHER_HISTORY("has a history without the required cursor"),
    INVALID_KEY("cannot decode a key"),
    PERMISSION_DENIED("does not let this credential read the sink");

    private final String description;

    Reason(String description) {
      this.description = description;
    }

    /** Completes a sentence about the replica. */
    public String getDescription() {
      return description;
    }
  }

  /**
   * Asks a peer for its position. Only release 0.4.0 sends it. Without a reply, it queries the ends
   * of the logs.
   */
  @MessageType(id = 503)
  public record TableProbe(int stage, int shard, long runId, long sentNanos) implements Message {}

  /** The reply of release 0.4.0 to {@code probe}. */
  @MessageType(id = 504)
  public record TableProbeReply(TableProbe probe, TablePosition position) implements Message {}
}
