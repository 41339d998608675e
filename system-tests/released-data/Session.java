import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.LocalCluster;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.Replacement.Phase;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** The clients of one cluster: all producers, and a consumer with a subscription for each sink. */
final class Session implements AutoCloseable {
  static final String SUBSCRIPTION = "recorded";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Pattern RECORD_ID = Pattern.compile("skip-record (\\p{XDigit}+)");

  /** A delivered record, and the cursor after it. */
  record Delivery(String record, String cursor) {}

  final Map<String, List<Delivery>> deliveries = new TreeMap<>();

  /** By "source/producer". */
  final Map<String, Long> lastSequences = new TreeMap<>();

  private final SealflowClient client;
  private final Map<String, Producer> producers = new TreeMap<>();
  private final Map<String, SinkConsumer> consumers = new TreeMap<>();
  private final List<CompletableFuture<?>> outcomes = new ArrayList<>();

  Session(LocalCluster cluster, Bundle bundle) {
    client = cluster.connect();
    Topology topology = new PipelineCompiler().compile(bundle).getTopology();
    client.getAdminClient().deploy(bundle, topology).join();
    client.getAdminClient().waitUntilReady(TIMEOUT).join();
    for (var source : topology.sources()) {
      for (String name : source.initialProducers()) {
        Producer producer = client.openProducer(ProducerOptions.of(source.name(), name)).join();
        producers.put(source.name() + "/" + name, producer);
        lastSequences.put(source.name() + "/" + name, producer.getLastSavedSequence());
      }
    }
    for (var sink : topology.sinks()) {
      ConsumerOptions options = ConsumerOptions.of(sink.name()).withSubscription(SUBSCRIPTION);
      consumers.put(sink.name(), client.openConsumer(options).join());
      deliveries.put(sink.name(), new ArrayList<>());
    }
  }

  /** Returns when all calls are acknowledged. */
  void sendCalls(List<Input.Call> calls) throws InterruptedException {
    for (Input.Call call : calls) {
      if (call.equals(Input.Call.DRAIN)) {
        waitUntilDrained();
        continue;
      }
      if (call.action().equals("skip_records")) {
        for (String id : waitForPoisonRecords((Long) call.values().getFirst())) {
          client.getAdminClient().skipRecord(id).join();
        }
        waitForPoisonRecords(0);
        continue;
      }
      String key = call.source() + "/" + call.producer();
      Producer producer = producers.get(key);
      List<Object> values = call.values();
      outcomes.add(
          switch (call.action()) {
            case "send" -> producer.send(lastSequences.merge(key, 1L, Long::sum), values);
            case "seal" -> producer.seal((Long) values.getFirst());
            case "seal_keys" ->
                producer.seal(
                    List.of(KeyRange.of((Long) values.getFirst(), (Long) values.getLast())),
                    SealMap.CLOSED);
            case "seal_all" -> producer.sealAll();
            default -> throw new IllegalArgumentException("unknown action " + call.action());
          });
    }
    waitForOutcomes();
  }

  /** Returns the ids of the poison records, once all replicas of that many shards report one. */
  List<String> waitForPoisonRecords(long shardCount) throws InterruptedException {
    while (true) {
      List<String> ids =
          client.getAdminClient().getStatus().join().alarms().stream()
              .flatMap(alarm -> RECORD_ID.matcher(alarm.message()).results())
              .map(match -> match.group(1))
              .toList();
      if (ids.size() == 3 * shardCount) {
        return ids.stream().distinct().toList();
      }
      Thread.sleep(100);
    }
  }

  void readAllOutput() throws InterruptedException {
    List<LogPosition> ends = waitUntilDrained();
    for (var entry : consumers.entrySet()) {
      while (!entry.getValue().hasReached(ends)) {
        SinkBatch batch = entry.getValue().poll(Duration.ofMillis(5));
        for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
          String record = new TreeMap<>(batch.getRecord(row)).toString();
          deliveries
              .get(entry.getKey())
              .add(new Delivery(record, batch.getCursorAfter(row).toString()));
        }
      }
    }
  }

  /** Commits every subscription, and returns the number of records that each has passed. */
  Map<String, Integer> commitSubscriptions() {
    Map<String, Integer> counts = new TreeMap<>();
    consumers.values().forEach(consumer -> outcomes.add(consumer.commit(consumer.getCursor())));
    waitForOutcomes();
    deliveries.forEach((sink, records) -> counts.put(sink, records.size()));
    return counts;
  }

  void createRestorePoint() {
    client.getAdminClient().createRestorePoint(TIMEOUT).join();
  }

  /** Adds {@code count} entries to the controllers' log. */
  void repeatCommit(int count) {
    SinkConsumer consumer = consumers.get("errors");
    for (int index = 0; index < count; index++) {
      consumer.commit(consumer.getCursor()).join();
    }
  }

  /** Starts a replacement by {@code bundle}, and returns as soon as it is in {@code phase}. */
  void replaceUntilPhase(Bundle bundle, Phase phase) {
    ReplacementClient replacements = new ReplacementClient(client);
    var status = replacements.getStatus().join();
    Bundle active = client.getAdminClient().downloadBundle(status.deployment()).join();
    var checked = CheckedChange.check(status, active, bundle, CheckedChange.Overrides.NONE);
    replacements.replace(checked.change().withNewVersion(), TIMEOUT);
    while (status.replacement() == null || status.replacement().phase().compareTo(phase) < 0) {
      status = replacements.getStatus().join();
    }
    if (status.replacement().phase() != phase) {
      throw new IllegalStateException("the replacement has passed " + phase + "; run again");
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private List<LogPosition> waitUntilDrained() {
    waitForOutcomes();
    return client.getAdminClient().waitUntilDrained(TIMEOUT).join();
  }

  private void waitForOutcomes() {
    outcomes.forEach(CompletableFuture::join);
    outcomes.clear();
  }
}
