package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.List;

/** The calls that report windows and stages that make no progress. */
public final class StallRequests implements MessageCatalog {
  /** The time without progress after which an alarm is raised. */
  public static final Duration STALL_TIME = Duration.ofSeconds(30);

  /** The period in which a worker repeats its report while a replica is stalled. */
  public static final Duration REPORT_PERIOD = Duration.ofSeconds(2);

  /** Names the replicas of a worker that have had work, and no progress, for the stall time. */
  @MessageType(id = 280)
  public record ReportStalledShards(int nodeId, List<StalledShard> shards)
      implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** A shard of a stage. */
  public record StalledShard(int stage, int shard) {}

  /** Returns the stalls of all sources and stages. */
  @MessageType(id = 281, senders = Principal.Role.CONSUMER)
  public record GetStalls() implements ControlRequest<Stalls> {
    @Override
    public Class<Stalls> getReplyType() {
      return Stalls.class;
    }
  }

  /** The stalls of sources, then those of stages. */
  public record Stalls(List<Stall> stalls) {}

  /**
   * A source whose windows do not close, or a stage that does not advance.
   *
   * @param subject the name of the source or stage
   */
  public record Stall(String subject, String cause, String remedy) {}
}
