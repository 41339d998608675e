package io.sealflow.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.client.SendResult.Refusal;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.topology.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retries with values in fields that have a path, where the saved events have nulls. */
class RetryResolverTest {
  /** So many events of one request share checksums. */
  private static final int MERGED_EVENT_COUNT = 5000;

  private static final int NULL_VALUE = -1;

  @ParameterizedTest
  @CsvSource({"3, 1", "8, 1", "20, 1", "3, " + MERGED_EVENT_COUNT})
  void retryOfEventsFromLevelFourIsNoConflict(int pathCount, int eventCount) {
    Source source = createSource(pathCount);
    EventsRequest saved =
        createRequest(source, eventCount, (row, field) -> (row + field) % 3 == 1 ? NULL_VALUE : 7);
    ProducerState state = saveEvents(source, ProducerState.INITIAL, saved, 4);

    assertThat(
            resolveRetry(
                source, state, createRequest(source, eventCount, (row, field) -> 7), false))
        .hasSize(eventCount)
        .allMatch(refusal -> refusal.code() == Code.OUTCOME_UNKNOWN && !refusal.isConflict());
    assertThat(
            resolveRetry(source, state, createRequest(source, eventCount, (row, field) -> 7), true))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "20, 1", "3, " + MERGED_EVENT_COUNT})
  void eventsFromLevelFiveAreComparedExactly(int pathCount, int eventCount) {
    Source source = createSource(pathCount);
    IntBinaryOperator values = (row, field) -> field == 1 ? NULL_VALUE : 7;
    ProducerState state =
        saveEvents(source, ProducerState.INITIAL, createRequest(source, eventCount, values), 5);

    assertThat(
            resolveRetry(source, state, createRequest(source, eventCount, (row, field) -> 7), true))
        .hasSize(eventCount)
        .allMatch(Refusal::isConflict);
    assertThat(resolveRetry(source, state, createRequest(source, eventCount, values), false))
        .isEmpty();
    assertThat(state.recentDigests().getInputRevision(0)).isZero();
  }

  @Test
  void otherValueIsAConflictAtLevelFour() {
    Source source = createSource(8);
    EventsRequest saved = createRequest(source, 1, (row, field) -> field == 1 ? 6 : NULL_VALUE);
    ProducerState state = saveEvents(source, ProducerState.INITIAL, saved, 4);

    assertThat(resolveRetry(source, state, createRequest(source, 1, (row, field) -> 7), true))
        .map(Refusal::code)
        .containsExactly(Code.SEQUENCE_CONFLICT);
  }

  @Test
  void eventsOfOneProducerKeepTheRulesOfTheirLevels() {
    Source source = createSource(1);
    IntBinaryOperator nulls = (row, field) -> NULL_VALUE;
    ProducerState state =
        saveEvents(source, ProducerState.INITIAL, createRequest(source, 1, nulls), 4);
    state = saveEvents(source, state, createRequest(source, 2, nulls), 5);

    assertThat(resolveRetry(source, state, createRequest(source, 2, (row, field) -> 7), false))
        .map(Refusal::code)
        .containsExactly(Code.OUTCOME_UNKNOWN, Code.SEQUENCE_CONFLICT);
  }

  private static Source createSource(int pathCount) {
    List<Field> fields = new ArrayList<>();
    Map<String, String> paths = new HashMap<>();
    for (int index = 0; index < pathCount; index++) {
      fields.add(new Field("field" + index, FieldType.INT64, true, null, null));
      paths.put("field" + index, "nested.key" + index);
    }
    return new Source(
        "events",
        new Schema(fields),
        null,
        List.of("0"),
        0,
        Map.of(),
        0,
        List.of(),
        null,
        List.of(),
        0,
        List.of(),
        paths,
        0,
        null,
        0);
  }

  /** Numbers the rows from 0. {@code values} maps a row and a field to a value. */
  private static EventsRequest createRequest(
      Source source, int rowCount, IntBinaryOperator values) {
    BatchBuilder rows = new BatchBuilder(source.schema());
    IntStream.range(0, rowCount)
        .mapToObj(
            row ->
                IntStream.range(0, source.schema().size())
                    .map(field -> values.applyAsInt(row, field))
                    .mapToObj(value -> value == NULL_VALUE ? null : Long.valueOf(value))
                    .toList())
        .forEach(rows::addRow);
    return new EventsRequest(rows.build(), 1, 0, null, new CompletableFuture<>(), List.of());
  }

  /** Appends the rows that follow {@code state}, in entries of 1,000. */
  private static ProducerState saveEvents(
      Source source, ProducerState state, EventsRequest request, int featureLevel) {
    ProducerState result = state;
    while (result.lastSequence() + 1 < request.batch.rowCount()) {
      int fromRow = (int) result.lastSequence() + 1;
      int toRow = Math.min(fromRow + 1000, request.batch.rowCount());
      DigestRecorder recorder = new DigestRecorder();
      recorder.addEvents(request, request.getDigests(source.schema()), fromRow, toRow);
      result =
          result.apply(
              new LogEntry.Events(
                  fromRow,
                  toRow - 1,
                  new long[0],
                  new long[0],
                  new byte[0],
                  recorder.buildDigests(source, fromRow - 1, featureLevel)));
    }
    return result;
  }

  private static List<Refusal> resolveRetry(
      Source source, ProducerState state, EventsRequest retry, boolean isInputImmutable) {
    RetryResolver resolver = new RetryResolver(source, isInputImmutable);
    resolver.addRetries(state, retry);
    resolver.finishRetries();
    retry.deferredOutcomes.forEach(Runnable::run);
    return retry.refusals;
  }
}
