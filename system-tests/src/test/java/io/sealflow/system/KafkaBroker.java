package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real Kafka broker in a child process on loopback. */
final class KafkaBroker implements AutoCloseable {
  private static final String CONFIGURATION =
      """
      node.id=0
      process.roles=broker,controller
      controller.quorum.voters=0@127.0.0.1:%2$s
      listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$s
      controller.listener.names=CONTROLLER
      log.dirs=%3$s
      log.cleaner.backoff.ms=500
      log.cleaner.dedupe.buffer.size=4194304
      authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
      allow.everyone.if.no.acl.found=true
      auto.create.topics.enable=false
      offsets.topic.num.partitions=1
      offsets.topic.replication.factor=1
      transaction.state.log.num.partitions=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      """;

  final String address;
  final Admin admin;
  private final List<Integer> ports = LoopbackPorts.findFreePorts(4);
  private final Uuid clusterId = Uuid.randomUuid();
  private final List<ChildProcess> processes = new ArrayList<>();

  KafkaBroker(Path directory) throws Exception {
    address = "127.0.0.1:" + ports.getFirst();
    startProcess(
        directory, CONFIGURATION.formatted(address, ports.getLast(), directory.resolve("broker")));
    admin = Admin.create(Map.of("bootstrap.servers", address));
  }

  void addSecondBroker(Path directory) throws Exception {
    addSecondBroker(directory, ports.get(1));
  }

  /** The broker advertises a loopback port on which nothing listens. */
  void addUnreachableBroker(Path directory) throws Exception {
    addSecondBroker(directory, ports.get(2));
  }

  private void addSecondBroker(Path directory, int advertisedPort) throws Exception {
    startProcess(
        directory,
        CONFIGURATION
            .formatted("127.0.0.1:" + ports.get(1), ports.getLast(), directory.resolve("broker-1"))
            .replace("node.id=0", "node.id=1")
            .replaceAll(",controller|,CONTROLLER:.*", "")
            .concat("advertised.listeners=PLAINTEXT://127.0.0.1:" + advertisedPort));
    Conditions.waitUntil(
        "two brokers are live", () -> admin.describeCluster().nodes().get().size() == 2);
  }

  private void startProcess(Path directory, String configuration) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("broker-" + processes.size() + ".properties"), configuration);
    try (ChildProcess formatter =
        ChildProcess.startJava(
            directory,
            "kafka.tools.StorageTool",
            "format",
            "--cluster-id=" + clusterId,
            "--config=" + file)) {
      CommandResult result = formatter.waitForExit();
      assertThat(result.status()).as(result.error()).isZero();
    }
    processes.add(ChildProcess.startJava(directory, "kafka.Kafka", file));
  }

  void createTopic(String topic, int partitionCount) throws Exception {
    createTopic(topic, partitionCount, Map.of());
  }

  void createTopic(String topic, int partitionCount, Map<String, String> settings)
      throws Exception {
    admin
        .createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1).configs(settings)))
        .all()
        .get();
  }

  void deleteTopic(String topic) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    Conditions.waitUntil(
        "the topic is deleted", () -> !admin.listTopics().names().get().contains(topic));
  }

  void sendIds(String topic, int partition, long firstId, int count) {
    try (var producer = createTransactionalProducer(topic)) {
      producer.beginTransaction();
      for (long id = firstId; id < firstId + count; id++) {
        producer.send(new ProducerRecord<>(topic, partition, null, "{\"id\": " + id + "}"));
      }
      producer.commitTransaction();
    }
  }

  ChildProcess startConnector(
      Path clusterDirectory, String direction, String stream, String topic, String... options)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of("kafka", direction, stream, "--topic", topic));
    arguments.addAll(List.of("--bootstrap-server", address, "--cluster=" + clusterDirectory));
    arguments.addAll(List.of(options));
    return ChildProcess.startSealflow(clusterDirectory, arguments.toArray());
  }

  KafkaProducer<String, String> createTransactionalProducer(String transactionalId) {
    var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", address, "transactional.id", transactionalId),
            new StringSerializer(),
            new StringSerializer());
    producer.initTransactions();
    return producer;
  }

  /** Returns the end of a partition, including the records of open and aborted transactions. */
  long getEndOffset(String topic, int index) throws Exception {
    if (!admin.listTopics().names().get().contains(topic)) {
      return 0;
    }
    TopicPartition partition = new TopicPartition(topic, index);
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.latest()))
        .partitionResult(partition)
        .get()
        .offset();
  }

  /** Returns all committed records, or none if {@code topic} does not exist. */
  List<ConsumerRecord<String, String>> readCommitted(String topic) {
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", address, "isolation.level", "read_committed"),
            new StringDeserializer(),
            new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      while (partitions.stream().anyMatch(each -> consumer.position(each) < ends.get(each))) {
        consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      }
      return records;
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    processes.forEach(ChildProcess::close);
  }
}
