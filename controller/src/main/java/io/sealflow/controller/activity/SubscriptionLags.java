package io.sealflow.controller.activity;

import io.sealflow.controller.agent.TimedTargets;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.SinkSubscription;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Publishes the age of each subscription's oldest unread record, as far as this term has seen. */
final class SubscriptionLags {
  private static final Duration SAMPLE_PERIOD = Duration.ofSeconds(2);

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final OutputEnds outputEnds;
  private final Map<String, TimedTargets<List<LogPosition>>> endsBySink = new HashMap<>();
  private final Map<String, List<LogPosition>> lastEnds = new HashMap<>();

  SubscriptionLags(LeaderContext context, OutputEnds outputEnds) {
    this.context = context;
    this.outputEnds = outputEnds;
    metadata = context.getMetadata();
    context.getLoop().scheduleRepeating(SAMPLE_PERIOD, this::sampleEnds);
    context.getMetrics().addCollector(this::collectMetrics);
  }

  private List<SinkSubscription> getSubscriptions() {
    return metadata.getRecords(RecordKey.Kind.SUBSCRIPTION, SinkSubscription.class);
  }

  private String getSinkName(SinkSubscription subscription) {
    return Objects.requireNonNull(metadata.getTopology()).sinks().get(subscription.sink()).name();
  }

  private void sampleEnds() {
    Set<String> sinks =
        getSubscriptions().stream().map(this::getSinkName).collect(Collectors.toSet());
    endsBySink.keySet().retainAll(sinks);
    lastEnds.keySet().retainAll(sinks);
    for (String sink : sinks) {
      List<LogPosition> ends =
          metadata.getVersions().getSinkLogs(sink).stream()
              .map(log -> new LogPosition(log, outputEnds.getRecordEnd(log)))
              .toList();
      if (!ends.equals(lastEnds.put(sink, ends))) {
        endsBySink
            .computeIfAbsent(sink, _ -> new TimedTargets<>())
            .addTarget(ends, context.getLoop().getMonotonicNanos());
      }
    }
  }

  private void collectMetrics(Metrics.Samples samples) {
    for (SinkSubscription subscription : getSubscriptions()) {
      String sink = getSinkName(subscription);
      Map<LogId, Long> offsets =
          subscription.positions().stream()
              .collect(Collectors.toMap(LogPosition::log, LogPosition::offset));
      long delayMillis =
          endsBySink
              .getOrDefault(sink, new TimedTargets<>())
              .getDelayMillis(
                  ends ->
                      ends.stream()
                          .filter(
                              end -> end.log().group().index() >= subscription.firstUnreadOutput())
                          .allMatch(end -> hasRead(offsets, end)),
                  context.getLoop().getMonotonicNanos());
      samples.add(
          "sealflow_subscription_lag_seconds",
          Map.of("sink", sink, "subscription", subscription.name()),
          (double) delayMillis / 1000);
    }
  }

  /** A cursor omits a log that it has finished, and one that it has not reached. */
  private boolean hasRead(Map<LogId, Long> offsets, LogPosition end) {
    Long offset = offsets.get(end.log());
    return offset == null
        ? end.offset() <= metadata.getTruncationOffset(end.log())
            || offsets.keySet().stream()
                .allMatch(log -> log.group().index() > end.log().group().index())
        : offset >= end.offset();
  }
}
