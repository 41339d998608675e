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
  private static final byte[] OUT_OF_SCOPE = {};

  private final NavigableMap<Long, Map<MetadataScope, byte[]>> encodings = new TreeMap<>();
  private long baseVersion;
  private long totalBytes;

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
    while (encodings.size() > MAX_DELTA_COUNT
        || (totalBytes > MAX_TOTAL_BYTES && encodings.size() > 1)) {
      baseVersion = encodings.firstKey();
      totalBytes -= getByteCount(encodings.pollFirstEntry().getValue());
    }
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
        delta.puts().stream().filter(record -> scope.includes(record.getKey())).toList();
    List<RecordKey> deletes = delta.deletes().stream().filter(scope::includes).toList();
    return puts.isEmpty() && deletes.isEmpty()
        ? OUT_OF_SCOPE
        : RecordCodec.of(MetadataDelta.class)
            .encodeWithLevel(new MetadataDelta(puts, deletes, null, 0), featureLevel);
  }
}
