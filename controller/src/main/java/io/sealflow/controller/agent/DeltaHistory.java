package io.sealflow.controller.agent;

import io.sealflow.protocol.control.MetadataMessages.EncodedDelta;
import io.sealflow.protocol.control.MetadataMessages.MetadataUpdate;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The latest metadata deltas, encoded once for each scope. */
final class DeltaHistory {
  private static final int MAX_DELTA_COUNT = 4096;
  private static final long MAX_TOTAL_BYTES = 16 << 20;
  private static final int MAX_UPDATE_BYTES = 256 << 10;

  /** A follower that is further behind than this many snapshots reads another snapshot. */
  private static final int MAX_SNAPSHOT_MULTIPLE = 3;

  private static final byte[] OUT_OF_SCOPE = {};

  private final NavigableMap<Long, Map<MetadataScope, byte[]>> encodings = new TreeMap<>();
  private long baseVersion;
  private long totalBytes;
  private long requiredVersion = Long.MAX_VALUE;
  private long snapshotBytes;

  /**
   * Retains the deltas after {@code version} beyond the usual limits. Otherwise a snapshot whose
   * transfer outlasts the history is outdated on arrival, and so is each following one.
   */
  void setRequiredVersion(long version) {
    requiredVersion = version;
  }

  void recordSnapshotBytes(long byteCount) {
    snapshotBytes = Math.max(snapshotBytes, byteCount);
  }

  /** Records the change that created {@code version}. A snapshot restarts the history. */
  void addChange(long version, MetadataChange change, int featureLevel) {
    MetadataDelta delta = change.delta();
    if (delta == null) {
      encodings.clear();
      totalBytes = 0;
      baseVersion = version;
      return;
    }
    Map<MetadataScope, byte[]> byScope = new EnumMap<>(MetadataScope.class);
    for (MetadataScope scope : MetadataScope.values()) {
      byScope.put(scope, encode(delta, scope, featureLevel));
    }
    encodings.put(version, byScope);
    totalBytes += getByteCount(byScope);
    while (encodings.size() > 1 && exceedsLimit()) {
      baseVersion = encodings.firstKey();
      totalBytes -= getByteCount(encodings.pollFirstEntry().getValue());
    }
  }

  private boolean exceedsLimit() {
    return encodings.firstKey() > requiredVersion
        ? totalBytes > MAX_TOTAL_BYTES + MAX_SNAPSHOT_MULTIPLE * snapshotBytes
        : totalBytes > MAX_TOTAL_BYTES || encodings.size() > MAX_DELTA_COUNT;
  }

  /** Returns whether every delta after {@code version} is retained. */
  boolean covers(long version) {
    return version >= baseVersion;
  }

  /** Returns the next deltas after a version that the history {@link #covers}. */
  MetadataUpdate createUpdate(MetadataScope scope, long fromVersion) {
    List<EncodedDelta> deltas = new ArrayList<>();
    long toVersion = fromVersion;
    int byteCount = 0;
    for (var entry : encodings.tailMap(fromVersion, false).entrySet()) {
      if (byteCount >= MAX_UPDATE_BYTES) {
        break;
      }
      toVersion = entry.getKey();
      byte[] bytes = entry.getValue().getOrDefault(scope, OUT_OF_SCOPE);
      if (bytes.length > 0) {
        deltas.add(new EncodedDelta(toVersion, bytes));
        byteCount += bytes.length;
      }
    }
    return new MetadataUpdate(fromVersion, toVersion, deltas);
  }

  /** Returns the size of the retained deltas from {@code fromVersion} to {@code toVersion}. */
  long countBytes(MetadataScope scope, long fromVersion, long toVersion) {
    return encodings.subMap(fromVersion, false, toVersion, true).values().stream()
        .mapToLong(byScope -> byScope.getOrDefault(scope, OUT_OF_SCOPE).length)
        .sum();
  }

  private static long getByteCount(Map<MetadataScope, byte[]> byScope) {
    return byScope.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  private static byte[] encode(MetadataDelta delta, MetadataScope scope, int featureLevel) {
    if (scope == MetadataScope.NODE) {
      return RecordCodec.of(MetadataDelta.class).encodeWithLevel(delta, featureLevel);
    }
    if (delta.puts().isEmpty() && delta.deletes().isEmpty()) {
      return OUT_OF_SCOPE;
    }
    List<MetadataRecord> puts =
        delta.puts().stream()
            .filter(record -> scope.includes(record.getKey()))
            .map(scope::restrictRecord)
            .toList();
    List<RecordKey> deletes = delta.deletes().stream().filter(scope::includes).toList();
    return puts.isEmpty() && deletes.isEmpty()
        ? OUT_OF_SCOPE
        : RecordCodec.of(MetadataDelta.class)
            .encodeWithLevel(new MetadataDelta(puts, deletes, null, 0), featureLevel);
  }
}
