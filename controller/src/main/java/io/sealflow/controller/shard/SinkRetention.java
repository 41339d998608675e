package io.sealflow.controller.shard;

import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.log.LogId;
import io.sealflow.protocol.log.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.RetentionSample;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.topology.Sink;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides how far the subscriptions and the retention time of sinks allow truncation. */
final class SinkRetention {
  private static final int SAMPLES_PER_RETENTION = 256;

  private final ClusterMetadata metadata;

  SinkRetention(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  /**
   * Returns the offsets below which the sink needs no entry, and adds the upkeep of its samples to
   * {@code transaction}.
   *
   * @param ends the committed end of each log of the sink
   */
  long[] computeLimits(
      int sink, List<LogPosition> ends, long wallClockMillis, Transaction transaction) {
    long retentionMillis =
        Objects.requireNonNull(metadata.getTopology()).sinks().get(sink).retentionMillis();
    List<SinkSubscription> subscriptions =
        metadata.getRecords(RecordKey.Kind.SUBSCRIPTION, sink, SinkSubscription.class);
    long[] endOffsets = ends.stream().mapToLong(LogPosition::offset).toArray();
    long[] limits = new long[ends.size()];
    if (retentionMillis != Sink.UNTIL_CONSUMED) {
      List<RetentionSample> samples =
          metadata.getRecords(RecordKey.Kind.RETENTION_SAMPLE, sink, RetentionSample.class);
      RetentionSample last =
          samples.isEmpty() ? new RetentionSample(sink, 0, 0, limits) : samples.getLast();
      // The leader's clock may be behind that of its predecessor.
      if (samples.isEmpty()
          || Math.abs(wallClockMillis - last.wallClockMillis())
              >= retentionMillis / SAMPLES_PER_RETENTION) {
        addSample(last, endOffsets, wallClockMillis, transaction);
      }
      RetentionSample expired =
          findNewestExpired(samples, wallClockMillis - retentionMillis, transaction);
      limits = expired == null ? limits : expired.offsets().clone();
    } else if (!subscriptions.isEmpty()) {
      limits = endOffsets;
    }
    for (SinkSubscription subscription : subscriptions) {
      Map<LogId, Long> offsets =
          subscription.positions().stream()
              .collect(Collectors.toMap(LogPosition::log, LogPosition::offset));
      for (int index = 0; index < limits.length; index++) {
        limits[index] = Math.min(limits[index], offsets.getOrDefault(ends.get(index).log(), 0L));
      }
    }
    return limits;
  }

  private static void addSample(
      RetentionSample last, long[] endOffsets, long wallClockMillis, Transaction transaction) {
    long[] offsets = new long[endOffsets.length];
    Arrays.setAll(offsets, index -> Math.max(endOffsets[index], last.offsets()[index]));
    if (!Arrays.equals(offsets, last.offsets())) {
      transaction.put(
          new RetentionSample(last.sink(), last.number() + 1, wallClockMillis, offsets));
    }
  }

  /** Also deletes the samples before the result. */
  private static @Nullable RetentionSample findNewestExpired(
      List<RetentionSample> samples, long expiryMillis, Transaction transaction) {
    for (int index = samples.size() - 1; index >= 0; index--) {
      if (samples.get(index).wallClockMillis() <= expiryMillis) {
        samples.subList(0, index).forEach(sample -> transaction.delete(sample.getKey()));
        return samples.get(index);
      }
    }
    return null;
  }
}
