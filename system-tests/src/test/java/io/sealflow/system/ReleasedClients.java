package io.sealflow.system;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.LookupAnswer;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.client.SinkTable;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.system.ReleasedCluster.Call;
import io.sealflow.system.ReleasedCluster.ExpectedRecords;
import io.sealflow.system.ReleasedCluster.Fixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Continues the producers and consumers of a {@link ReleasedCluster}. */
final class ReleasedClients {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Pattern RECORD_ID = Pattern.compile("skip-record (\\p{XDigit}+)");

  private ReleasedClients() {}

  /** Sends the rest of the input, and checks every sink, cursor and replica. */
  static void finishAndCheck(SealflowClient client, Fixture fixture) throws Exception {
    sendCalls(client, openProducers(client, fixture), fixture.remainingCalls());
    waitForRuleUpgrade(client.getAdminClient());
    List<LogPosition> ends = client.getAdminClient().waitUntilDrained(TIMEOUT).join();
    checkSinks(client, fixture, ends);
    checkTable(client, fixture.tableRecords());
    assertThat(client.getAdminClient().waitUntilReplicated(TIMEOUT).join().alarms()).isEmpty();
  }

  /** Waits until the deployment has switched to the present rules, if it needs them. */
  static void waitForRuleUpgrade(AdminClient admin) throws Exception {
    Conditions.waitUntil(
        "the rules are checked",
        () ->
            admin.getProblems(TIMEOUT).join().stream()
                .map(Problem::kind)
                .noneMatch(
                    Set.of(Problem.Kind.RULE_UPGRADE, Problem.Kind.OUTDATED_RULES)::contains));
  }

  private static Map<String, Producer> openProducers(SealflowClient client, Fixture fixture) {
    Map<String, CompletableFuture<Producer>> opening = new HashMap<>();
    for (String key : fixture.lastSequences().keySet()) {
      String[] names = key.split("/", 2);
      opening.put(key, client.openProducer(ProducerOptions.of(names[0], names[1])));
    }
    Map<String, Producer> producers = new HashMap<>();
    opening.forEach((key, producer) -> producers.put(key, producer.join()));
    producers.forEach(
        (key, producer) ->
            assertThat(producer.getLastSavedSequence())
                .as("the last saved sequence number of %s", key)
                .isEqualTo(fixture.lastSequences().get(key)));
    return producers;
  }

  private static void sendCalls(
      SealflowClient client, Map<String, Producer> producers, List<Call> calls) throws Exception {
    List<CompletableFuture<?>> outcomes = new ArrayList<>();
    for (Call call : calls) {
      if (call.action().equals("drain")) {
        outcomes.forEach(CompletableFuture::join);
        client.getAdminClient().waitUntilDrained(TIMEOUT).join();
      } else if (call.action().equals("skip_records")) {
        skipPoisonRecords(client.getAdminClient(), getNumber(call, 0));
      } else {
        outcomes.add(
            sendCall(requireNonNull(producers.get(call.source() + "/" + call.producer())), call));
      }
    }
    outcomes.forEach(CompletableFuture::join);
  }

  private static void skipPoisonRecords(AdminClient admin, long stoppedShardCount)
      throws Exception {
    Conditions.waitUntil(
        "all replicas report their poison record",
        () -> getPoisonRecordIds(admin).size() == 3 * stoppedShardCount);
    getPoisonRecordIds(admin).stream().distinct().forEach(id -> admin.skipRecord(id).join());
    Conditions.waitUntil("all replicas have resumed", () -> getPoisonRecordIds(admin).isEmpty());
  }

  private static List<String> getPoisonRecordIds(AdminClient admin) {
    return admin.getStatus().join().alarms().stream()
        .flatMap(alarm -> RECORD_ID.matcher(alarm.message()).results())
        .map(match -> match.group(1))
        .toList();
  }

  private static CompletableFuture<?> sendCall(Producer producer, Call call) {
    return switch (call.action()) {
      case "send" -> producer.send(call.values());
      case "seal" -> producer.seal(getNumber(call, 0));
      case "seal_keys" ->
          producer.seal(
              List.of(KeyRange.of(getNumber(call, 0), getNumber(call, 1))), SealMap.CLOSED);
      case "seal_all" -> producer.sealAll();
      default -> throw new IllegalArgumentException("unknown action in " + call);
    };
  }

  private static long getNumber(Call call, int index) {
    return (Long) requireNonNull(call.values().get(index));
  }

  private static void checkSinks(SealflowClient client, Fixture fixture, List<LogPosition> ends)
      throws InterruptedException {
    Map<ConsumerOptions, List<String>> expectedRecords = new HashMap<>();
    for (Map.Entry<String, ExpectedRecords> sink : fixture.sinks().entrySet()) {
      ConsumerOptions options = ConsumerOptions.of(sink.getKey());
      ExpectedRecords expected = sink.getValue();
      expectedRecords.put(
          options.withSubscription(fixture.subscription()), expected.afterSubscription());
      if (expected.cursor() != null) {
        expectedRecords.put(
            options.withCursor(Cursor.parse(expected.cursor())),
            requireNonNull(expected.afterCursor()));
      }
    }
    Map<ConsumerOptions, CompletableFuture<SinkConsumer>> consumers = new HashMap<>();
    expectedRecords
        .keySet()
        .forEach(options -> consumers.put(options, client.openConsumer(options)));
    for (Map.Entry<ConsumerOptions, List<String>> expected : expectedRecords.entrySet()) {
      try (SinkConsumer consumer = requireNonNull(consumers.get(expected.getKey())).join()) {
        assertThat(readRecords(consumer, ends).stream().sorted().toList())
            .as("the records for %s", expected.getKey())
            .isEqualTo(expected.getValue().stream().sorted().toList());
      }
    }
  }

  private static void checkTable(SealflowClient client, @Nullable Map<Long, String> expected) {
    if (expected == null || expected.isEmpty()) {
      return;
    }
    List<Long> keys = List.copyOf(expected.keySet());
    SinkTable table =
        client.openTable("totals").join().withCompleteBefore(LookupAnswer.FINAL).withWait(TIMEOUT);
    assertThat(table.lookUpKeys(keys).join())
        .map(answer -> new TreeMap<>(requireNonNull(answer.getRecord())).toString())
        .isEqualTo(keys.stream().map(expected::get).toList());
  }

  private static List<String> readRecords(SinkConsumer consumer, List<LogPosition> ends)
      throws InterruptedException {
    List<String> records = new ArrayList<>();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!consumer.hasReached(ends)) {
      assertThat(deadlineNanos - System.nanoTime()).as("the time left to read").isPositive();
      SinkBatch batch = consumer.poll(Duration.ofMillis(20));
      for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
        records.add(new TreeMap<>(batch.getRecord(row)).toString());
      }
    }
    return records;
  }
}
