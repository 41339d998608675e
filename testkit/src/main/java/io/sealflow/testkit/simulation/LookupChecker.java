package io.sealflow.testkit.simulation;

import static java.util.Objects.requireNonNull;

import io.sealflow.analyzer.Analysis;
import io.sealflow.client.LookupAnswer;
import io.sealflow.client.SinkBatch;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.Handover;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.SinkExpiry;
import io.sealflow.protocol.topology.SinkKey;
import io.sealflow.testkit.oracle.TableOracle;
import io.sealflow.testkit.oracle.Tuple;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Compares every answer to a lookup with the records that consumers have got in the end. */
final class LookupChecker {
  /** {@code expiry} is the latest that any node knew of when the answer arrived. */
  private record Lookup(String sink, Tuple key, LookupAnswer answer, Map<LogId, Long> expiry) {}

  private record SinkRecord(SinkBatch batch, Tuple values) {}

  private final Map<String, TableOracle> oracles = new HashMap<>();
  private final List<Lookup> lookups = new ArrayList<>();

  /** For the logs from which a replacement has built a table, the first entry that was retained. */
  private final Map<LogId, Long> startOffsets = new HashMap<>();

  private Map<LogId, Long> expiry = Map.of();

  /** {@code analysis} has all tables. */
  LookupChecker(Analysis analysis) {
    analysis
        .tables()
        .forEach(table -> oracles.put(table.sink(), new TableOracle(analysis, table.sink())));
  }

  TableOracle getOracle(String sink) {
    return requireNonNull(oracles.get(sink));
  }

  void observeMetadata(ClusterMetadata metadata, MetadataChange change) {
    for (SinkExpiry record : change.getUpdated(SinkExpiry.class)) {
      Map<LogId, Long> merged = new HashMap<>(expiry);
      record.positions().forEach(end -> merged.merge(end.log(), end.offset(), Math::max));
      expiry = merged;
    }
    for (Handover handover : change.getUpdated(Handover.class)) {
      for (String sink : oracles.keySet()) {
        ComponentStart start = handover.components().get(SinkKey.getTableName(sink));
        if (start != null && !start.isRestored()) {
          metadata
              .getVersions()
              .getSinkLogs(sink)
              .forEach(log -> startOffsets.putIfAbsent(log, metadata.getTruncationOffset(log)));
        }
      }
    }
  }

  void addAnswer(String sink, Tuple key, LookupAnswer answer) {
    lookups.add(new Lookup(sink, key, answer, expiry));
  }

  /** {@code reader} must have read every sink to its end. */
  void checkAnswers(SinkReader reader) {
    Map<List<Object>, List<SinkRecord>> records = new HashMap<>();
    oracles.forEach(
        (sink, oracle) -> {
          for (SinkBatch batch : sortBatches(reader.getBatches(sink))) {
            for (Tuple values : Tuple.readBatch(batch.getExactRows())) {
              records
                  .computeIfAbsent(List.of(sink, oracle.getKey(values)), _ -> new ArrayList<>())
                  .add(new SinkRecord(batch, values));
            }
          }
        });
    lookups.forEach(
        lookup ->
            checkAnswer(lookup, records.getOrDefault(List.of(lookup.sink, lookup.key), List.of())));
  }

  /** Later versions have greater log ids, and a new table reads earlier logs in that order. */
  private List<SinkBatch> sortBatches(List<SinkBatch> batches) {
    return batches.stream()
        .filter(
            batch ->
                batch.getEntry().offset() >= startOffsets.getOrDefault(batch.getEntry().log(), 0L))
        .sorted(Comparator.comparing(batch -> batch.getEntry().log()))
        .toList();
  }

  private void checkAnswer(Lookup lookup, List<SinkRecord> records) {
    TableOracle oracle = getOracle(lookup.sink);
    LookupAnswer answer = lookup.answer;
    Instant completeBefore = answer.getCompleteBefore();
    Supplier<String> subject =
        () -> "the answer '%s' for %s in %s".formatted(answer, lookup.key, lookup.sink);
    Promise.CORRECT_LOOKUP.require(
        (completeBefore != null) == oracle.hasSealedTime(),
        () -> subject.get() + " misstates the seals");
    Tuple expected = null;
    boolean mayHaveExpired = true;
    for (SinkRecord record : records) {
      if (record.batch.isBefore(answer.getCursor())) {
        expected = expected == null ? record.values : oracle.selectLast(expected, record.values);
        mayHaveExpired =
            record.values.equals(expected) ? isExpired(lookup, record) : mayHaveExpired;
      } else {
        Promise.CORRECT_LOOKUP.require(
            completeBefore == null
                || oracle.getTimeMillis(record.values) >= completeBefore.toEpochMilli(),
            () -> subject.get() + " lacks " + record.values);
      }
    }
    Batch row = answer.getExactRow();
    Tuple actual = row == null ? null : Tuple.readBatch(row).getFirst();
    String expectedText = String.valueOf(expected);
    Promise.CORRECT_LOOKUP.require(
        actual == null ? mayHaveExpired : actual.equals(expected),
        () -> subject.get() + " should be " + expectedText);
  }

  private static boolean isExpired(Lookup lookup, SinkRecord record) {
    LogPosition entry = record.batch.getEntry();
    return entry.offset() < lookup.expiry.getOrDefault(entry.log(), 0L);
  }
}
