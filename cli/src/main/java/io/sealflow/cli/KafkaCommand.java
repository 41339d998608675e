package io.sealflow.cli;

import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.gateway.kafka.ExportOptions;
import io.sealflow.gateway.kafka.ImportOptions;
import io.sealflow.gateway.kafka.KafkaClients;
import io.sealflow.gateway.kafka.KafkaExporter;
import io.sealflow.gateway.kafka.KafkaImporter;
import io.sealflow.gateway.kafka.PartitionShare;
import io.sealflow.gateway.registry.SchemaRegistry;
import io.sealflow.gateway.registry.ValueFormat;
import java.io.IOException;
import java.io.Reader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands {@code sealflow kafka import} and {@code sealflow kafka export}. */
@Command(name = "kafka", description = "Connects a source or a sink to a Kafka topic.")
final class KafkaCommand {
  /** The options, as a picocli mixin, that locate a topic. */
  @SuppressWarnings("NullAway.Init")
  static final class TopicOptions {
    @Option(
        names = "--bootstrap-server",
        required = true,
        paramLabel = "HOST:PORT",
        description = "The brokers.")
    private String bootstrapServers;

    @Option(names = "--topic", required = true, description = "The topic.")
    private String topic;

    @Option(names = "--kafka-config", paramLabel = "FILE", description = "Kafka client properties.")
    private @Nullable Path propertiesFile;

    @Option(names = "--format", description = "Of the values: json (default), avro or protobuf.")
    private ValueFormat.Encoding encoding = ValueFormat.Encoding.JSON;

    @Option(names = "--schema-registry", paramLabel = "URL", description = "For avro and protobuf.")
    private @Nullable URI registryUrl;

    ValueFormat createFormat() throws IOException {
      String userInfo = readProperties().getProperty("basic.auth.user.info");
      return new ValueFormat(
          encoding, registryUrl == null ? null : new SchemaRegistry(registryUrl, userInfo));
    }

    private Properties readProperties() throws IOException {
      Properties properties = new Properties();
      if (propertiesFile != null) {
        try (Reader reader = Files.newBufferedReader(propertiesFile)) {
          properties.load(reader);
        }
      }
      return properties;
    }

    KafkaClients createClients() throws IOException {
      Map<String, String> values = new HashMap<>();
      readProperties().forEach((key, value) -> values.put(key.toString(), value.toString()));
      values.put("bootstrap.servers", bootstrapServers);
      return new KafkaClients(values);
    }
  }

  @Command(
      name = "import",
      description = "Saves a topic in a source, with one producer for each partition.")
  void importTopic(
      @Parameters(paramLabel = "SOURCE", description = "The source.") String source,
      @Mixin TopicOptions topicOptions,
      @Mixin ClusterOptions clusterOptions,
      @Option(
              names = "--max-lateness",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "Seal each partition this far behind its highest event time.")
          @Nullable Duration maxLateness,
      @Option(names = "--no-seal", description = "For a source without a timed seal.")
          boolean sealsNothing,
      @Option(
              names = "--allow-compacted",
              description = "Import a compacted topic, without the records that Kafka has deleted.")
          boolean allowsCompaction,
      @Option(
              names = "--dead-letter-topic",
              paramLabel = "TOPIC",
              description = "Receives refused records. Default: TOPIC.dead-letter.")
          @Nullable String deadLetterTopic,
      @Option(
              names = "--producer-prefix",
              defaultValue = "",
              paramLabel = "TEXT",
              description = "Precedes the partition number in each producer's name.")
          String producerPrefix,
      @Option(
              names = "--share",
              defaultValue = "0/1",
              paramLabel = "INDEX/COUNT",
              description =
                  "Be one of COUNT imports, and read the partitions whose number modulo COUNT is INDEX.")
          String share)
      throws IOException, InterruptedException, ExecutionException {
    if (maxLateness != null && sealsNothing) {
      throw new CommandException(ExitStatus.USAGE, "--max-lateness excludes --no-seal");
    }
    String topic = topicOptions.topic;
    ValueFormat format = topicOptions.createFormat();
    try (SealflowClient client = clusterOptions.connect()) {
      if (maxLateness == null
          && !sealsNothing
          && !client
              .getAdminClient()
              .describeProducer(source, producerPrefix + 0)
              .join()
              .isSourceSelfSealing()) {
        throw new CommandException(ExitStatus.USAGE, "pass either --max-lateness or --no-seal");
      }
      new KafkaImporter(
              client,
              topicOptions.createClients(),
              new ImportOptions(
                  topic,
                  format,
                  deadLetterTopic != null ? deadLetterTopic : topic + ".dead-letter",
                  maxLateness,
                  allowsCompaction,
                  PartitionShare.parse(share)),
              partition ->
                  ProducerOptions.of(source, producerPrefix + partition).withoutSessionTimeout())
          .run();
    }
  }

  @Command(name = "export", description = "Writes each record of a sink to a topic once.")
  void exportSink(
      @Parameters(paramLabel = "SINK", description = "The sink.") String sink,
      @Option(
              names = "--accept-missed-records",
              description = "Start a new export although the sink has deleted records.")
          boolean acceptsMissedRecords,
      @Option(
              names = "--accept-repeated-records",
              description = "After a restore, continue at its restore point.")
          boolean acceptsRepeatedRecords,
      @Option(
              names = "--key",
              paramLabel = "FIELD",
              description = "Its text is each record's key, which selects the partition.")
          @Nullable String keyField,
      @Mixin TopicOptions topicOptions,
      @Mixin ClusterOptions clusterOptions)
      throws IOException, InterruptedException, ExecutionException {
    ExportOptions options =
        new ExportOptions(
            sink,
            topicOptions.topic,
            topicOptions.createFormat(),
            keyField,
            acceptsMissedRecords,
            acceptsRepeatedRecords);
    try (SealflowClient client = clusterOptions.connect()) {
      new KafkaExporter(client, topicOptions.createClients(), options).run();
    }
  }
}
