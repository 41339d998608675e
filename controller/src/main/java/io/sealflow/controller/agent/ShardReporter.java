package io.sealflow.controller.agent;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.control.WorkerStatusSource;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogPosition;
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
          ByteBuffer.wrap(RecordCodec.of(ShardStatus.class).encode(reduce(status, List.of(), 0)));
      currentStatuses.add(encoded);
      if (!sentStatuses.contains(encoded)) {
        reports.add(reduce(status, status.outputs(), status.busyNanos()));
      }
    }
    sentStatuses = currentStatuses;
    return reports;
  }

  private static ShardStatus reduce(ShardStatus status, List<LogPosition> outputs, long busyNanos) {
    return new ShardStatus(
        status.stage(),
        status.shard(),
        List.of(),
        0,
        outputs,
        null,
        false,
        status.checkpoint(),
        status.rebuildProgress(),
        busyNanos,
        status.poisonRecord(),
        status.alarm());
  }
}
