package io.sealflow.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.sealflow.client.ConsumerException;
import io.sealflow.client.Cursor;
import io.sealflow.client.LookupAnswer;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.Tuple;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An application that keeps looking up keys, one call at a time for each table. It checks at once
 * that no answer is older than its previous one, than the call has required, or than what a
 * consumer had read a second before the call.
 */
final class LookupClient {
  private static final int MAX_PAUSE_MILLIS = 60;

  private static final long MAX_LAG_NANOS = Duration.ofSeconds(1).toNanos();

  /** {@code deliveredCursor} is what a consumer had read {@link #MAX_LAG_NANOS} before the call. */
  private record Call(
      String sink,
      List<Tuple> keys,
      @Nullable Cursor requiredCursor,
      @Nullable Instant requiredTime,
      @Nullable Cursor deliveredCursor) {}

  private final Simulation simulation;
  private final RandomGenerator random;
  private final SealflowClient client;
  private final Workload workload;

  private final LookupChecker checker;
  private final Map<String, List<LookupAnswer>> previousAnswers = new HashMap<>();
  private final Map<List<Object>, Instant> completeTimes = new HashMap<>();
  private final Map<String, Integer> answerCounts = new HashMap<>();

  /** By sink, the cursors of consumers at the simulated times of earlier calls. */
  private final Map<String, TreeMap<Long, Cursor>> deliveredCursors = new HashMap<>();

  LookupClient(Simulation simulation, ClusterSimulation run, LookupChecker checker) {
    this.simulation = simulation;
    random = simulation.getRandom();
    client =
        run.getCluster()
            .connect(simulation.addClient(new Principal(Principal.Role.CONSUMER, "lookups")));
    workload = run.getWorkload();

    this.checker = checker;
    SimulatedPipeline.TABLES.forEach(table -> scheduleCall(table.getKey()));
  }

  /** Returns the number of answered calls for {@code sink}. */
  int getAnswerCount(String sink) {
    return answerCounts.getOrDefault(sink, 0);
  }

  /** Waits for a further answer of each table. */
  void awaitAnswers(ClusterSimulation run) {
    for (Map.Entry<String, String> table : SimulatedPipeline.TABLES) {
      int count = getAnswerCount(table.getKey());
      run.waitUntil("an answer of " + table.getKey(), () -> getAnswerCount(table.getKey()) > count);
    }
  }

  private void scheduleCall(String sink) {
    client
        .getLoop()
        .schedule(Duration.ofMillis(random.nextInt(MAX_PAUSE_MILLIS)), () -> startCall(sink));
  }

  private void startCall(String sink) {
    SinkReader reader = workload.getReaders().get(random.nextInt(workload.getReaders().size()));
    Cursor cursor = random.nextInt(4) == 0 ? reader.getCursor(sink) : null;
    Instant time =
        checker.getOracle(sink).hasSealedTime() && random.nextInt(8) == 0
            ? Instant.ofEpochMilli(workload.getEventTimeMillis() - random.nextInt(3000))
            : null;
    Call call =
        new Call(sink, drawKeys(sink, reader), cursor, time, sampleDeliveredCursor(sink, reader));
    Duration wait = Duration.ofMillis(random.nextInt(3) * 300L);
    var _ =
        client
            .openTable(sink)
            .thenCompose(
                table ->
                    table
                        .withCursor(cursor)
                        .withCompleteBefore(time)
                        .withWait(wait)
                        .lookUpKeys(call.keys.stream().map(Tuple::toList).toList()))
            // A failed check must escape from the event loop, not into a future.
            .whenComplete(
                (answers, failure) ->
                    client.getLoop().execute(() -> finishCall(call, answers, failure)));
  }

  /**
   * Records the cursor of {@code reader}, and returns one of {@link #MAX_LAG_NANOS} ago or more.
   */
  private @Nullable Cursor sampleDeliveredCursor(String sink, SinkReader reader) {
    TreeMap<Long, Cursor> cursors = deliveredCursors.computeIfAbsent(sink, _ -> new TreeMap<>());
    long nowNanos = simulation.getElapsedNanos();
    Cursor cursor = reader.getCursor(sink);
    if (cursor != null) {
      cursors.put(nowNanos, cursor);
    }
    Map.Entry<Long, Cursor> delivered = cursors.floorEntry(nowNanos - MAX_LAG_NANOS);
    return delivered == null ? null : delivered.getValue();
  }

  /** Draws recently delivered keys, and some that may have no record yet. */
  private List<Tuple> drawKeys(String sink, SinkReader reader) {
    List<Tuple> rows = reader.getRows(sink);
    List<Tuple> keys = new ArrayList<>();
    for (int count = random.nextBoolean() ? 1 : random.nextInt(1, 24); count > 0; count--) {
      keys.add(
          rows.isEmpty() || random.nextInt(4) == 0
              ? Tuple.of((long) random.nextInt(SimulatedPipeline.KEY_COUNT + 1))
              : checker
                  .getOracle(sink)
                  .getKey(rows.get(rows.size() - 1 - random.nextInt(Math.min(rows.size(), 32)))));
    }
    return keys;
  }

  private void finishCall(
      Call call, @Nullable List<LookupAnswer> answers, @Nullable Throwable failure) {
    if (answers == null) {
      Promise.CORRECT_LOOKUP.require(
          requireNonNull(failure).getCause() instanceof ConsumerException refusal
              && (refusal.getCode() == ConsumerException.Code.UNAVAILABLE
                  || (refusal.getCode() == ConsumerException.Code.NO_KEY
                      && getAnswerCount(call.sink) == 0)),
          () -> call + " has failed with " + failure);
    } else {
      checkOrder(call.sink, answers);
      for (int index = 0; index < answers.size(); index++) {
        checkAnswer(call, call.keys.get(index), answers.get(index));
      }
      answerCounts.merge(call.sink, 1, Integer::sum);
    }
    scheduleCall(call.sink);
  }

  private void checkOrder(String sink, List<LookupAnswer> answers) {
    for (LookupAnswer previous :
        requireNonNullElse(previousAnswers.put(sink, answers), List.<LookupAnswer>of())) {
      Promise.CORRECT_LOOKUP.require(
          answers.stream().noneMatch(answer -> answer.getCursor().isBehind(previous.getCursor())),
          () -> "one of the answers " + answers + " of " + sink + " is older than " + previous);
    }
  }

  private void checkAnswer(Call call, Tuple key, LookupAnswer answer) {
    checker.addAnswer(call.sink, key, answer);
    Instant time = answer.getCompleteBefore();
    Instant previousTime = time == null ? null : completeTimes.put(List.of(call.sink, key), time);
    Promise.CORRECT_LOOKUP.require(
        Stream.of(call.requiredCursor, call.deliveredCursor)
                .allMatch(least -> least == null || !answer.getCursor().isBehind(least))
            && Stream.of(call.requiredTime, previousTime)
                .allMatch(least -> least == null || !requireNonNull(time).isBefore(least)),
        () ->
            "the answer '%s' for %s is older than %s or than %s"
                .formatted(answer, key, call, previousTime));
  }
}
