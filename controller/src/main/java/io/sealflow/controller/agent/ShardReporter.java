package io.sealflow.controller.agent;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.WorkerStatusSource;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.wire.RecordCodec;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Selects the shard statuses that the leader has not seen, and repeats all of them slowly. */
final class ShardReporter {
  private static final Duration REPEAT_PERIOD = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final WorkerStatusSource source;
  private Set<ByteBuffer> sentStatuses = Set.of();
  private long nextRepeatNanos;

  ShardReporter(EventLoop loop, WorkerStatusSource source) {
    this.loop = loop;
    this.source = source;
    nextRepeatNanos = loop.getMonotonicNanos();
  }

  void onProgressQuery() {
    source.onProgressQuery();
  }

  List<ShardStatus> getShardStatuses() {
    return source.getShardStatuses();
  }

  void repeatAll() {
    sentStatuses = Set.of();
  }

  /** Returns statuses without the current inputs, which only status queries need. */
  List<ShardStatus> createReports() {
    if (loop.getMonotonicNanos() >= nextRepeatNanos) {
      nextRepeatNanos = loop.getMonotonicNanos() + REPEAT_PERIOD.toNanos();
      repeatAll();
    }
    List<ShardStatus> reports = new ArrayList<>();
    Set<ByteBuffer> currentStatuses = new HashSet<>();
    for (ShardStatus status : source.getShardStatuses()) {
      ByteBuffer encoded =
          ByteBuffer.wrap(RecordCodec.of(ShardStatus.class).encode(reduce(status, false)));
      currentStatuses.add(encoded);
      if (!sentStatuses.contains(encoded)) {
        reports.add(reduce(status, true));
      }
    }
    sentStatuses = currentStatuses;
    return reports;
  }

  /** Progress changes all the time, so it is sent but never the reason for a report. */
  private static ShardStatus reduce(ShardStatus status, boolean hasProgress) {
    return new ShardStatus(
        status.stage(),
        status.shard(),
        List.of(),
        hasProgress ? status.appliedStep() : 0,
        hasProgress ? status.outputs() : List.of(),
        null,
        false,
        status.checkpoint(),
        status.rebuildProgress(),
        hasProgress ? status.busyNanos() : 0,
        status.poisonStop(),
        status.alarm(),
        hasProgress ? status.cuts() : null,
        hasProgress ? status.recordEnds() : List.of(),
        status.isDelayingOutput(),
        status.checkpointBytes(),
        false,
        0,
        status.isDiverged());
  }
}
