import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Exposes Kafka's clients as JSON Lines on standard input and output, one call at a time. */
public final class KafkaAdapter {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** A call; unused fields are absent. {@code partition} is a count when a topic is created. */
  record Request(
      long id, String operation, String topic, int partition, List<String> values, boolean abort) {}

  private final String server;
  private final Admin admin;
  private final KafkaProducer<String, String> producer;
  private final Map<String, KafkaConsumer<String, String>> consumers = new HashMap<>();

  private KafkaAdapter(String server) {
    this.server = server;
    admin = Admin.create(Map.of("bootstrap.servers", server));
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", server, "transactional.id", "audit"),
            new StringSerializer(),
            new StringSerializer());
    producer.initTransactions();
  }

  /** Takes the broker's address. Ends when standard input does, or at the first failure. */
  public static void main(String[] arguments) {
    var output = System.out;
    System.setOut(System.err);
    try {
      var adapter = new KafkaAdapter(arguments[0]);
      var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        Request request = JSON.readValue(line, Request.class);
        Map<String, ?> response = Map.of("id", request.id, "result", adapter.runOperation(request));
        output.println(JSON.writeValueAsString(response));
      }
    } catch (Exception exception) {
      exception.printStackTrace();
    }
    Runtime.getRuntime().halt(0);
  }

  private Map<String, ?> runOperation(Request request) throws Exception {
    switch (request.operation) {
      case "create" ->
          admin
              .createTopics(List.of(new NewTopic(request.topic, request.partition, (short) 1)))
              .all()
              .get();
      case "delete_records" ->
          admin
              .deleteRecords(
                  Map.of(
                      new TopicPartition(request.topic, request.partition),
                      RecordsToDelete.beforeOffset(-1)))
              .all()
              .get();
      case "send" -> sendTransaction(request);
      case "poll" -> {
        return Map.of("records", pollRecords(request.topic));
      }
      default -> throw new IllegalArgumentException("unknown operation " + request.operation);
    }
    return Map.of();
  }

  private void sendTransaction(Request request) throws Exception {
    producer.beginTransaction();
    List<Future<RecordMetadata>> sends = new ArrayList<>();
    for (String value : request.values) {
      sends.add(producer.send(new ProducerRecord<>(request.topic, request.partition, null, value)));
    }
    for (Future<RecordMetadata> send : sends) {
      send.get();
    }
    if (request.abort) {
      producer.abortTransaction();
    } else {
      producer.commitTransaction();
    }
  }

  /** Returns the next committed records, each as its value and the header {@code sealflow-code}. */
  private List<String[]> pollRecords(String topic) {
    List<String[]> records = new ArrayList<>();
    for (var record : consumers.computeIfAbsent(topic, this::openConsumer).poll(POLL_TIMEOUT)) {
      Header code = record.headers().lastHeader("sealflow-code");
      records.add(
          new String[] {
            record.value(), code == null ? null : new String(code.value(), StandardCharsets.UTF_8)
          });
    }
    return records;
  }

  private KafkaConsumer<String, String> openConsumer(String topic) {
    var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers", server,
                "isolation.level", "read_committed",
                "auto.offset.reset", "earliest",
                "max.poll.records", 100_000),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(
        consumer.partitionsFor(topic).stream()
            .map(partition -> new TopicPartition(topic, partition.partition()))
            .toList());
    return consumer;
  }
}
