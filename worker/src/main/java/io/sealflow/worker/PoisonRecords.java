package io.sealflow.worker;

import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.SkippedRecords.Decision;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.shard.ShardContext;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The poison records of one replica: those that operators have skipped, and the one that stops it.
 * That one is stored in a marker file, so that later runs stop before its callback.
 */
final class PoisonRecords {
  private static final RecordCodec<Marker> CODEC = RecordCodec.of(Marker.class);

  /**
   * A failed callback. It is tried again if the node starts with other limits.
   *
   * @param isSkippable false if this replica has stored output of later input in an earlier run
   */
  public record Marker(
      PoisonRecord record,
      String message,
      boolean isSkippable,
      long timeoutMillis,
      long heapBytes) {}

  private final ShardContext context;
  private final CheckpointStore store;
  private final Duration timeout;
  private List<Decision> decisions = List.of();
  private @Nullable Marker marker;

  PoisonRecords(ShardContext context, CheckpointStore store, Duration timeout) {
    this.context = context;
    this.store = store;
    this.timeout = timeout;
  }

  /** Reads the decisions and the marker for a new run of the replica. */
  void load() {
    decisions = context.getSkipDecisions();
    byte[] bytes = store.readMarker();
    Marker stored = bytes == null ? null : CODEC.decode(bytes);
    marker = stored;
    if (stored != null
        && (getSkippedRecords().contains(stored.record)
            || stored.timeoutMillis != timeout.toMillis()
            || stored.heapBytes != Runtime.getRuntime().maxMemory())) {
      deleteMarker();
    }
  }

  boolean hasNewDecision() {
    return context.getSkipDecisions().size() != decisions.size();
  }

  /**
   * Returns whether the replica's files, with the checkpoint {@code manifest} if it has one, are
   * certain to precede the records that have been skipped since they were written.
   *
   * @throws IllegalStateException if {@code manifest} belongs to another pipeline
   */
  boolean isLocalStateValid(@Nullable Manifest manifest) {
    int knownCount = manifest == null ? 0 : countKnownDecisions(manifest);
    return decisions.subList(knownCount, decisions.size()).stream()
        .allMatch(decision -> decision.stoppedNodes().contains(context.node().node().id()));
  }

  /**
   * Returns the policy for an engine. A callback that cannot be aborted holds the event loop, so it
   * ends the node, after which the marker stops only this shard.
   */
  CallbackPolicy createPolicy(BooleanSupplier isSkippable) {
    return new CallbackPolicy(
        timeout,
        getSkippedRecords(),
        marker == null ? null : marker.record,
        failure -> {
          writeMarker(failure, isSkippable.getAsBoolean());
          throw new IllegalStateException(
              failure.getMessage() + ". After a restart, only its shard is stopped", failure);
        });
  }

  boolean isKnown(PoisonRecord record) {
    return marker != null && marker.record.equals(record);
  }

  void writeMarker(PoisonRecordException failure, boolean isSkippable) {
    marker =
        new Marker(
            failure.getRecord(),
            String.valueOf(failure.getMessage()),
            isSkippable,
            timeout.toMillis(),
            Runtime.getRuntime().maxMemory());
    store.writeMarker(CODEC.encode(marker));
  }

  void deleteMarker() {
    marker = null;
    store.deleteMarker();
  }

  /** Returns the failure of the marker, which must exist. */
  Marker getMarker() {
    return Objects.requireNonNull(marker);
  }

  static String describeMarker(Marker marker) {
    String retry = "raise the setting callback_timeout or memory and restart the workers";
    return marker.isSkippable
        ? "%s. Send it to the sink errors with 'sealflow cluster skip-record %s', or %s"
            .formatted(marker.message, marker.record.getId(), retry)
        : marker.message + ". This replica has processed it before, so " + retry;
  }

  private List<PoisonRecord> getSkippedRecords() {
    return decisions.stream().map(Decision::record).toList();
  }

  private int countKnownDecisions(Manifest manifest) {
    return IntStream.rangeClosed(0, decisions.size())
        .filter(count -> manifest.fingerprint().equals(context.getFingerprint(count)))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "the checkpoint belongs to pipeline %s, but pipeline %s is deployed"
                        .formatted(manifest.fingerprint(), context.getFingerprint())));
  }
}
