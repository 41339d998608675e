package io.sealflow.testkit.verify;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Timestamps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Identifies the multiset of each sink's rows of numbers, by their count and the sum of their
 * hashes.
 */
final class SinkDigests {
  private final Map<String, Digest> digests = new TreeMap<>();

  /** The rows of one sink. */
  static final class Digest {
    private long rowCount;
    private long hashSum;

    void addRow(long... values) {
      long hash = 0;
      for (long value : values) {
        hash = (hash ^ value) * 0x9E3779B97F4A7C15L;
        hash ^= hash >>> 29;
      }
      rowCount++;
      hashSum += hash;
    }

    @Override
    public String toString() {
      return "%d records with the hash %016x".formatted(rowCount, hashSum);
    }
  }

  Digest getDigest(String sink) {
    return digests.computeIfAbsent(sink, _ -> new Digest());
  }

  void addRows(String sink, Batch exactRows) {
    Batch rows = Timestamps.roundToMillis(exactRows);
    Digest digest = getDigest(sink);
    long[] values = new long[rows.columns().size()];
    for (int row = 0; row < rows.rowCount(); row++) {
      for (int column = 0; column < values.length; column++) {
        values[column] = rows.getColumn(column).values()[row];
      }
      digest.addRow(values);
    }
  }

  void addDigest(String sink, Digest other) {
    getDigest(sink).rowCount += other.rowCount;
    getDigest(sink).hashSum += other.hashSum;
  }

  List<String> findDifferences(SinkDigests expected) {
    Set<String> sinks = new TreeSet<>(digests.keySet());
    sinks.addAll(expected.digests.keySet());
    return sinks.stream()
        .filter(sink -> !getDigest(sink).toString().equals(expected.getDigest(sink).toString()))
        .map(sink -> sink + ": " + getDigest(sink) + " instead of " + expected.getDigest(sink))
        .toList();
  }
}
