package io.sealflow.controller.shard;

import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.Handover;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.RetentionClock;
import io.sealflow.protocol.metadata.RetentionSample;
import io.sealflow.protocol.metadata.SinkExpiry;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.SinkKey;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides how far the subscriptions and the retention time of sinks allow truncation. */
final class SinkRetention {
  private static final int SAMPLES_PER_RETENTION = 256;

  private final ClusterMetadata metadata;
  private final EventLoop loop;
  private final long startMillis;
  private final long startNanos;

  /** Whether a sink has had unexpired entries since the last {@link #storeClock}. */
  private boolean isAging;

  SinkRetention(ClusterMetadata metadata, EventLoop loop) {
    this.metadata = metadata;
    this.loop = loop;
    RetentionClock stored = metadata.getRecord(RetentionClock.KEY, RetentionClock.class);
    startMillis = stored == null ? 0 : stored.elapsedMillis();
    startNanos = loop.getMonotonicNanos();
  }

  /**
   * Adds the clock to {@code transaction} while a record is aging, so that a successor continues
   * it.
   */
  void storeClock(Transaction transaction) {
    if (isAging) {
      transaction.put(new RetentionClock(getClockMillis()));
    }
    isAging = false;
  }

  /** Returns the time for which the sinks keep each record of the output {@code group} at least. */
  long getMinAgeMillis(LogGroup group) {
    return metadata.getVersions().topology().sinks().stream()
        .filter(sink -> sink.retentionMillis() != Sink.UNTIL_CONSUMED)
        .filter(sink -> metadata.getVersions().getSinkLogs(sink.name()).contains(group.getLog(0)))
        .mapToLong(Sink::retentionMillis)
        .max()
        .orElse(0);
  }

  private long getClockMillis() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos() - startNanos);
  }

  /**
   * Returns the offsets below which the sink needs no entry, and adds the upkeep of its samples to
   * {@code transaction}.
   *
   * @param ends the committed end of each log of the sink
   * @param recordEnds supplies those of a new sample, and receives those of the expired one
   */
  long[] computeLimits(
      int sink, List<LogPosition> ends, RecordEnds recordEnds, Transaction transaction) {
    Sink definition = Objects.requireNonNull(metadata.getTopology()).sinks().get(sink);

    long retentionMillis = definition.retentionMillis();
    List<SinkSubscription> subscriptions =
        metadata.getRecords(RecordKey.Kind.SUBSCRIPTION, sink, SinkSubscription.class);
    long[] endOffsets = ends.stream().mapToLong(LogPosition::offset).toArray();
    long[] limits = new long[ends.size()];
    if (retentionMillis != Sink.UNTIL_CONSUMED) {
      List<RetentionSample> samples =
          metadata.getRecords(RecordKey.Kind.RETENTION_SAMPLE, sink, RetentionSample.class);
      RetentionSample last =
          samples.isEmpty()
              ? new RetentionSample(sink, 0, 0, limits, List.of())
              : samples.getLast();
      long clockMillis = getClockMillis();
      if (samples.isEmpty()
          || clockMillis - last.clockMillis() >= retentionMillis / SAMPLES_PER_RETENTION) {
        isAging |= addSample(last, ends, recordEnds, clockMillis, transaction);
      }
      RetentionSample expired =
          findNewestExpired(samples, clockMillis - retentionMillis, transaction);
      isAging |= !samples.isEmpty() && (expired == null || expired.number() < last.number());
      limits = expired == null ? limits : Arrays.copyOf(expired.offsets(), limits.length);
      addPrefixes(expired, ends, recordEnds);
      if (definition.key() != null) {
        addExpiry(sink, ends, limits, transaction);
      }
    } else if (subscriptions.stream().anyMatch(SinkSubscription::enablesDeletion)) {
      limits = endOffsets;
    }
    for (SinkSubscription subscription : subscriptions) {
      ToLongFunction<LogId> getOffset = subscription.createOffsetLookup();
      for (int index = 0; index < limits.length; index++) {
        limits[index] = Math.min(limits[index], getOffset.applyAsLong(ends.get(index).log()));
      }
    }
    return isTableBeingBuilt(definition.name()) ? new long[ends.size()] : limits;
  }

  /**
   * All replicas of a new table read the same records: those retained when its replacement began.
   */
  private boolean isTableBeingBuilt(String sink) {
    Replacement replacement = metadata.getReplacement();
    Handover handover = metadata.getHandover();
    String table = SinkKey.getTableName(sink);
    return (replacement != null
            && !replacement.phase().isFinished()
            && startsAnew(replacement.components().get(table)))
        || (handover != null && startsAnew(handover.components().get(table)));
  }

  private static boolean startsAnew(@Nullable ComponentStart start) {
    return start != null && !start.isRestored();
  }

  /** Tells the sink's table that the entries below {@code expiredOffsets} have expired. */
  private void addExpiry(
      int sink, List<LogPosition> ends, long[] expiredOffsets, Transaction transaction) {
    Map<LogId, Long> previous = SinkExpiry.getOffsets(metadata, sink);
    Map<LogId, Long> offsets = new TreeMap<>(previous);
    for (int index = 0; index < ends.size(); index++) {
      if (expiredOffsets[index] > 0) {
        offsets.merge(ends.get(index).log(), expiredOffsets[index], Math::max);
      }
    }
    if (!offsets.equals(previous)) {
      transaction.put(
          new SinkExpiry(
              sink,
              offsets.entrySet().stream()
                  .map(end -> new LogPosition(end.getKey(), end.getValue()))
                  .toList()));
    }
  }

  private static void addPrefixes(
      @Nullable RetentionSample sample, List<LogPosition> ends, RecordEnds recordEnds) {
    for (int index = 0;
        sample != null && index < Math.min(ends.size(), sample.recordEnds().size());
        index++) {
      recordEnds.addPrefix(
          ends.get(index).log(), sample.offsets()[index], sample.recordEnds().get(index));
    }
  }

  /** Returns false, and adds nothing, if no log has grown since {@code last}. */
  private static boolean addSample(
      RetentionSample last,
      List<LogPosition> ends,
      RecordEnds recordEnds,
      long clockMillis,
      Transaction transaction) {
    long[] offsets = new long[ends.size()];
    long[] lastOffsets = Arrays.copyOf(last.offsets(), offsets.length);
    Arrays.setAll(offsets, index -> Math.max(ends.get(index).offset(), lastOffsets[index]));
    if (Arrays.equals(offsets, lastOffsets)) {
      return false;
    }
    List<RecordEnd> sampledEnds =
        IntStream.range(0, offsets.length)
            .mapToObj(index -> recordEnds.getRecordEnd(ends.get(index).log(), offsets[index]))
            .toList();
    transaction.put(
        new RetentionSample(last.sink(), last.number() + 1, clockMillis, offsets, sampledEnds));
    return true;
  }

  /** Also deletes the samples before the result. */
  private static @Nullable RetentionSample findNewestExpired(
      List<RetentionSample> samples, long expiryMillis, Transaction transaction) {
    for (int index = samples.size() - 1; index >= 0; index--) {
      if (samples.get(index).clockMillis() <= expiryMillis) {
        samples.subList(0, index).forEach(sample -> transaction.delete(sample.getKey()));
        return samples.get(index);
      }
    }
    return null;
  }
}
