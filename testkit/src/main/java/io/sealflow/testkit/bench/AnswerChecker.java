package io.sealflow.testkit.bench;

import io.sealflow.analyzer.Analyzer;
import io.sealflow.api.Schema;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.gateway.format.JsonLinesWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.testkit.oracle.TableOracle;
import io.sealflow.testkit.oracle.Tuple;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.transport.ClusterException;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares every answer with the records that precede its cursor, once a consumer has read that
 * far. The history check compares those records with the oracle. It belongs to one thread.
 */
final class AnswerChecker implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(3);
  private static final int MAX_VIOLATION_COUNT = 10;

  /** An answer of either interface. Equal answers need only one check. */
  interface Answer {
    /** Returns the JSON text of the record, or "null". */
    String formatRecord() throws IOException;

    @Nullable Instant getCompleteBefore();

    Cursor getCursor();
  }

  private record SinkRecord(SinkBatch batch, int row, Tuple values) {}

  private final String sink;
  private final TableOracle oracle;
  private final Map<Long, List<SinkRecord>> recordsByMerchant = new HashMap<>();
  private final Map<SinkBatch, Long> minTimes = new HashMap<>();
  private final Map<Long, Answer> checkedAnswers = new HashMap<>();

  /** The marks of a workload seal all keys alike, so a cursor's time holds for every key. */
  private final Map<Cursor, Instant> completeTimes = new HashMap<>();

  private final List<String> violations = new ArrayList<>();
  private SinkConsumer consumer;
  private List<@Nullable Object> checkedView = List.of();

  /** Must be created before the sink has records. Its subscription keeps them all. */
  AnswerChecker(SealflowClient client, Workload workload, String sink) {
    this.sink = sink;
    consumer =
        client.openConsumer(ConsumerOptions.of(sink).withSubscription("bench-lookups")).join();
    oracle = new TableOracle(Analyzer.analyze(workload.getPipeline()), sink);
  }

  /** {@code earlierCursor} is that of an answer that had arrived before this one was requested. */
  void checkAnswer(long merchant, Answer answer, @Nullable Cursor earlierCursor)
      throws IOException, InterruptedException {
    Cursor cursor = answer.getCursor();
    Instant completeBefore = answer.getCompleteBefore();
    List<@Nullable Object> view = Arrays.asList(cursor, earlierCursor, completeBefore);
    if (!view.equals(checkedView)) {
      checkedView = view;
      readUntil(cursor);
      if (completeBefore != null) {
        completeTimes.merge(
            cursor, completeBefore, BinaryOperator.maxBy(Comparator.naturalOrder()));
      }
      if (earlierCursor != null && cursor.isBehind(earlierCursor)) {
        addViolation(
            "the cursor " + cursor + " of an answer is behind the earlier " + earlierCursor);
      }
    }
    List<SinkRecord> records = recordsByMerchant.get(merchant);
    if (records == null || !answer.equals(checkedAnswers.put(merchant, answer))) {
      String expected = records == null ? "null" : formatLastRecord(records, cursor);
      String actual = answer.formatRecord();
      if (!actual.equals(expected)) {
        addViolation(
            "merchant %d has %s at the cursor %s, but the answer was %s"
                .formatted(merchant, expected, cursor, actual));
      }
    }
  }

  /** Checks {@code complete_before} against all records of the sink, and returns the violations. */
  List<String> finishChecks(SealflowClient client) throws InterruptedException {
    Cursor position = consumer.getCursor();
    consumer.close();
    consumer = client.openConsumer(ConsumerOptions.of(sink).withCursor(position)).join();
    readWhile(() -> !consumer.hasCaughtUp());
    completeTimes.forEach(
        (cursor, time) ->
            minTimes.forEach(
                (batch, minMillis) -> {
                  if (minMillis < time.toEpochMilli() && !batch.isBefore(cursor)) {
                    addViolation(
                        "an answer that was complete before %s lacked a record of %s in %s"
                            .formatted(time, Instant.ofEpochMilli(minMillis), batch.getEntry()));
                  }
                }));
    return violations;
  }

  @Override
  public void close() {
    consumer.close();
  }

  static String formatRow(Schema schema, Batch rows, int row) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonLinesWriter writer = new JsonLinesWriter(text, schema)) {
      writer.writeRow(rows, row);
    }
    return text.toString().strip();
  }

  private String formatLastRecord(List<SinkRecord> records, Cursor cursor) throws IOException {
    SinkRecord last = null;
    for (SinkRecord record : records) {
      if (record.batch.isBefore(cursor)
          && (last == null
              || oracle.selectLast(last.values, record.values).equals(record.values))) {
        last = record;
      }
    }
    return last == null
        ? "null"
        : formatRow(last.batch.getSchema(), last.batch.getExactRows(), last.row);
  }

  private void readUntil(Cursor cursor) throws InterruptedException {
    readWhile(() -> consumer.getCursor().isBehind(cursor));
  }

  private void readWhile(BooleanSupplier isBehind) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    while (isBehind.getAsBoolean()) {
      SinkBatch batch = consumer.poll(POLL_TIMEOUT);
      if (batch != null) {
        addBatch(batch);
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw new ClusterException(
            "the records before the cursor of an answer were not delivered within " + READ_TIMEOUT);
      }
    }
  }

  private void addBatch(SinkBatch batch) {
    List<Tuple> rows = Tuple.readBatch(batch.getExactRows());
    for (int row = 0; row < rows.size(); row++) {
      Tuple values = rows.get(row);
      recordsByMerchant
          .computeIfAbsent(oracle.getKey(values).getLong(0), _ -> new ArrayList<>())
          .add(new SinkRecord(batch, row, values));
      if (oracle.hasSealedTime()) {
        minTimes.merge(batch, oracle.getTimeMillis(values), Math::min);
      }
    }
  }

  private void addViolation(String violation) {
    if (violations.size() < MAX_VIOLATION_COUNT) {
      violations.add(violation);
    }
  }
}
