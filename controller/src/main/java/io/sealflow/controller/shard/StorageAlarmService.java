package io.sealflow.controller.shard;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.StorageRequests.DiskUsage;
import io.sealflow.protocol.control.StorageRequests.GetStorageAlarms;
import io.sealflow.protocol.control.StorageRequests.ReportFullJournal;
import io.sealflow.protocol.control.StorageRequests.RetainedBytes;
import io.sealflow.protocol.control.StorageRequests.StorageAlarms;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.topology.Sink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Explains full journals. Unread output is never deleted, so an operator has to act on it. */
public final class StorageAlarmService {
  private static final long REPORT_LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * A sink is named if it holds at least one part in this many of the journal's entries, and on a
   * full disk, of those and the shards' files together.
   */
  private static final int MIN_SHARE_DIVISOR = 10;

  private record Alarm(String message, boolean namesSink, long nanos) {}

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final Map<Integer, Alarm> alarms = new TreeMap<>();

  public StorageAlarmService(LeaderContext context) {
    loop = context.getLoop();
    metadata = context.getMetadata();
    context.setCallHandler(
        ReportFullJournal.class,
        (report, call) -> {
          if (isDrained(report.nodeId())) {
            call.reply(new StorageAlarms(List.of()));
            return;
          }
          Alarm alarm = createAlarm(report);
          alarms.put(report.nodeId(), alarm);
          call.reply(new StorageAlarms(List.of(alarm.message())));
        });
    context.setCallHandler(GetStorageAlarms.class, (_, call) -> call.reply(collectAlarms()));
    context
        .getProblems()
        .addFinder(Problem.Kind.JOURNAL_FULL, () -> collectAlarms().messages().stream());
  }

  /**
   * A drained node keeps its former entries until they are truncated, but no writer waits for it.
   */
  private boolean isDrained(int nodeId) {
    NodeRecord node = metadata.getNode(nodeId);
    return node != null
        && node.draining()
        && metadata.getShardPlacements().stream()
            .noneMatch(placement -> placement.nodes().contains(nodeId))
        && metadata.getWrittenLogs().stream()
            .flatMap(log -> log.segments().stream())
            .allMatch(segment -> segment.indexOfNode(nodeId) < 0);
  }

  private StorageAlarms collectAlarms() {
    alarms
        .values()
        .removeIf(alarm -> loop.getMonotonicNanos() - alarm.nanos() > REPORT_LIFETIME_NANOS);
    return new StorageAlarms(
        alarms.values().stream()
            .sorted(Comparator.comparing(alarm -> !alarm.namesSink()))
            .map(Alarm::message)
            .toList());
  }

  private Alarm createAlarm(ReportFullJournal report) {
    List<Sink> sinks = TopologyLookup.requireDeployment(metadata).topology().sinks();
    long totalBytes = report.groups().stream().mapToLong(RetainedBytes::byteCount).sum();
    DiskUsage disk = report.disk();
    long minSinkBytes = (totalBytes + (disk == null ? 0 : disk.shardBytes())) / MIN_SHARE_DIVISOR;
    List<String> causes = new ArrayList<>();
    for (int index = 0; index < sinks.size(); index++) {
      Sink sink = sinks.get(index);
      Set<LogGroup> groups =
          SubscriptionService.getSinkLogs(metadata, index).stream()
              .map(LogId::group)
              .collect(Collectors.toSet());
      long sinkBytes =
          report.groups().stream()
              .filter(retained -> groups.contains(retained.group()))
              .mapToLong(RetainedBytes::byteCount)
              .sum();
      if (sinkBytes > 0 && sinkBytes >= minSinkBytes) {
        causes.add(
            "The sink '%s' holds %d%% of it%s"
                .formatted(
                    sink.name(), 100 * sinkBytes / totalBytes, describeRetention(index, sink)));
      }
    }
    NodeRecord node = metadata.getNode(report.nodeId());
    boolean namesSink = !causes.isEmpty();
    if (report.isLeadLimited()) {
      causes.add(
          "Only producers that have sealed ahead of others wait, and the remaining space is kept for those others; 'sealflow cluster status' names them.");
    } else if (!namesSink && (disk == null || totalBytes > disk.shardBytes())) {
      causes.add(
          "It holds input that the workers have not finished; see 'sealflow cluster status' and 'sealflow explain'.");
    }
    String message =
        "The journal of node %s is full.%s %s"
            .formatted(
                node == null ? report.nodeId() : node.spec().name(),
                causes.stream().map(" "::concat).collect(Collectors.joining()),
                disk == null ? describeLimit(report) : describeDisk(disk, totalBytes));
    return new Alarm(message, namesSink, loop.getMonotonicNanos());
  }

  private static String describeLimit(ReportFullJournal report) {
    return report.isIndexFull()
        ? "Its index has as many entries as the node's heap allows, so raising memory also helps."
        : "Or raise disk_budget, or free disk space.";
  }

  private static String describeDisk(DiskUsage disk, long entryBytes) {
    String usage =
        "Its disk has only %s free, and its entries take %s."
            .formatted(formatMebibytes(disk.freeBytes()), formatMebibytes(entryBytes));
    if (disk.claimedBytes() > 0) {
      usage += " The next checkpoints need %s.".formatted(formatMebibytes(disk.claimedBytes()));
    }
    return disk.shardBytes() == 0
        ? usage + " Free or add disk space."
        : ("%s The shards' state, checkpoints and copies of checkpoints take %s."
                + " Free or add disk space, or add workers.")
            .formatted(usage, formatMebibytes(disk.shardBytes()));
  }

  private static String formatMebibytes(long byteCount) {
    return String.format(Locale.ROOT, "%,.1f MiB", (double) byteCount / (1 << 20));
  }

  /** Returns the one that has passed the fewest entries that {@code sink} still holds. */
  private @Nullable SinkSubscription findSlowestSubscription(
      int sink, List<SinkSubscription> subscriptions) {
    Map<LogId, Long> endOffsets = new HashMap<>();
    metadata.getVersions().getOutputEnds().forEach(end -> endOffsets.put(end.log(), end.offset()));
    List<LogId> logs = SubscriptionService.getSinkLogs(metadata, sink);
    SinkSubscription slowest = null;
    long minEntryCount = Long.MAX_VALUE;
    for (SinkSubscription subscription : subscriptions) {
      ToLongFunction<LogId> getOffset = subscription.createOffsetLookup();
      long entryCount = 0;
      for (LogId log : logs) {
        long offset = getOffset.applyAsLong(log);
        offset = offset == Long.MAX_VALUE ? endOffsets.getOrDefault(log, 0L) : offset;
        entryCount += Math.max(0, offset - metadata.getTruncationOffset(log));
      }
      if (entryCount < minEntryCount) {
        slowest = subscription;
        minEntryCount = entryCount;
      }
    }
    return slowest;
  }

  private String describeRetention(int index, Sink sink) {
    List<SinkSubscription> subscriptions =
        metadata.getRecords(RecordKey.Kind.SUBSCRIPTION, index, SinkSubscription.class);
    SinkSubscription slowest = findSlowestSubscription(index, subscriptions);
    String retention =
        sink.retentionMillis() == Sink.UNTIL_CONSUMED
            ? ""
            : ", and keeps records for its retention of " + sink.retentionMillis() + " ms";
    if (slowest != null
        && retention.isEmpty()
        && subscriptions.stream().noneMatch(SinkSubscription::enablesDeletion)) {
      return ", because only credentials with --sink have subscribed to it. Give it a retention.";
    }
    // Without any subscription, such a sink keeps everything.
    if (slowest != null && subscriptions.size() == 1 && retention.isEmpty()) {
      return ". Its only subscription is '%s': continue it, or run 'sealflow consume %s --subscription %1$s', which frees the records that it prints."
          .formatted(slowest.name(), sink.name());
    }
    if (slowest != null) {
      return "%s. Its slowest subscription is '%s': continue it, or run 'sealflow consume %s --subscription %2$s --unsubscribe'."
          .formatted(retention, slowest.name(), sink.name());
    }
    return retention.isEmpty()
        ? ", because it has no subscription and no retention. Run 'sealflow consume %s --subscription NAME', which frees the records that it prints."
            .formatted(sink.name())
        : retention + ".";
  }
}
