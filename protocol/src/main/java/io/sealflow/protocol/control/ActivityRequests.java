package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.engine.KeyShare;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The calls that tell how far shards are behind, and what they cost. */
public final class ActivityRequests implements MessageCatalog {
  /** A shard whose output is so late is a problem. The close of a large window takes less. */
  public static final Duration PROBLEM_DELAY = Duration.ofSeconds(10);

  private static final Duration MIN_REPORT_PERIOD = Duration.ofSeconds(2);
  private static final int NODES_PER_REPORT_PERIOD = 200;

  /** Returns the period of {@link ReportActivity}, which bounds the leader's rate of calls. */
  public static Duration getReportPeriod(int nodeCount) {
    return MIN_REPORT_PERIOD.multipliedBy(1L + nodeCount / NODES_PER_REPORT_PERIOD);
  }

  /**
   * One shard replica.
   *
   * @param delayMillis the age of the oldest step or input that the replica has not processed
   * @param busyShare the recent share of one core that it has used
   */
  public record ShardActivity(int stage, int shard, long delayMillis, double busyShare) {}

  /** One component in one shard replica. Only an administrator gets {@code hotKeys}. */
  public record ComponentState(
      int stage,
      int shard,
      String component,
      long memoryBytes,
      long diskBytes,
      List<KeyShare> hotKeys) {}

  /**
   * A node's part of the ranking in {@code cluster status}.
   *
   * @param isCatchingUp whether its replicas could not yet stand in for a peer without a delay
   */
  public record NodeActivity(
      List<ShardActivity> shards, List<ComponentState> states, boolean isCatchingUp) {
    public static final NodeActivity NONE = new NodeActivity(List.of(), List.of(), false);
  }

  /**
   * Reports the replicas that are behind, and the rates of a node's producer logs.
   *
   * @param inputGroups the groups whose ends the reply lists
   */
  @MessageType(id = 257)
  public record ReportActivity(
      int nodeId,
      List<ShardActivity> delayedShards,
      Map<LogId, Double> eventRates,
      List<LogGroup> inputGroups)
      implements ControlRequest<InputEnds> {
    @Override
    public Class<InputEnds> getReplyType() {
      return InputEnds.class;
    }
  }

  /** Offsets below which entries are committed, as far as the leader knows. */
  public record InputEnds(List<GroupOffsets> groups) {}

  /** Returns the samples of the last minutes that the present leader has taken. */
  @MessageType(id = 258, senders = Principal.Role.CONSUMER)
  public record GetActivityHistory() implements ControlRequest<ActivityHistory> {
    @Override
    public Class<ActivityHistory> getReplyType() {
      return ActivityHistory.class;
    }
  }

  /** The samples are oldest first. */
  public record ActivityHistory(long periodMillis, List<ActivitySample> samples) {}

  /**
   * The whole cluster at one time.
   *
   * @param delayMillis that of the slowest shard; 0 if it is below a second
   * @param busyShare that of the busiest node's event loop
   */
  public record ActivitySample(double eventsPerSecond, long delayMillis, double busyShare) {}
}
