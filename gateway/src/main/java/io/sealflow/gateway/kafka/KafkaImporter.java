package io.sealflow.gateway.kafka;

import io.sealflow.client.ConnectorProducer;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.control.ProducerRequests.ProducerDescription;
import io.sealflow.protocol.log.SessionStart;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Saves a topic's records in a source exactly once. Each partition is one producer, and a record's
 * offset is its sequence number. Dead letters are written in one transaction with the offsets from
 * which a restart continues; records after those are retries and get their original outcome.
 */
public final class KafkaImporter {
  private static final Duration COMMIT_PERIOD = Duration.ofSeconds(1);

  private record OpeningGroup(List<TopicPartition> partitions, boolean requiresMembership) {}

  private final SealflowClient client;
  private final KafkaClients kafka;
  private final ImportOptions importOptions;
  private final String topic;
  private final PartitionShare share;
  private final ImportFence fence;
  private final String deadLetterTopic;
  private final IntFunction<ProducerOptions> optionsOfPartition;
  private final Map<TopicPartition, PartitionImport> imports = new LinkedHashMap<>();
  private final List<ProducerRecord<byte[], byte[]>> deadLetters = new ArrayList<>();

  public KafkaImporter(
      SealflowClient client,
      KafkaClients kafka,
      ImportOptions importOptions,
      IntFunction<ProducerOptions> optionsOfPartition) {
    this.client = client;
    this.kafka = kafka;
    this.importOptions = importOptions;
    topic = importOptions.topic();
    share = importOptions.share();
    fence = new ImportFence(kafka, importOptions);
    deadLetterTopic = importOptions.deadLetterTopic();
    this.optionsOfPartition = optionsOfPartition;
  }

  /** Imports until the thread is interrupted or an error occurs. */
  public void run() throws InterruptedException, ExecutionException {
    if (!kafka.hasTopic(topic)) {
      throw new IllegalArgumentException("the Kafka topic '" + topic + "' does not exist");
    }
    try (Admin admin = kafka.createAdmin();
        var compaction = new CompactionCheck(kafka, admin, importOptions)) {
      compaction.checkPolicy();
    }
    new TopicCreator(kafka, topic).createLargeRecordTopic(deadLetterTopic);
    String importId =
        ImportGroups.selectGroup(kafka, client.getClusterId(), optionsOfPartition.apply(0), topic);
    checkShare(importId);
    var writer = fence.createWriter(importId);
    try (Admin admin = kafka.createAdmin();
        var compaction = new CompactionCheck(kafka, admin, importOptions);
        var reader = kafka.createConsumer(importId);
        var endOffsetReader = kafka.createConsumer(importId)) {
      var scheduler = new ImportScheduler(reader, endOffsetReader, imports);
      importRecords(new TopicIdentity(kafka, admin, topic), compaction, scheduler, reader, writer);
    } catch (OffsetOutOfRangeException exception) {
      // The subclass LogTruncationException reports a divergence of leader epochs.
      throw new IllegalStateException(
          ("Kafka has truncated or deleted records at the position of the import: %s. To import"
                  + " what the topic holds now, %s")
              .formatted(exception.getMessage(), ImportStart.NEW_PREFIX_ADVICE),
          exception);
    } finally {
      imports.values().forEach(PartitionImport::abort);
      writer.close(KafkaClients.CLOSE_TIMEOUT);
    }
  }

  /** The seals of one share must not close the windows of a partition whose import starts later. */
  private void checkShare(String importId) {
    if (share.equals(PartitionShare.ALL)) {
      return;
    }
    int partitionCount;
    try (var reader = kafka.createConsumer(importId)) {
      partitionCount = reader.partitionsFor(topic).size();
    }
    if (partitionCount < share.count()) {
      throw new IllegalArgumentException(
          "the share %s needs at least %d partitions, but the topic '%s' has %d"
              .formatted(share, share.count(), topic, partitionCount));
    }
    for (int index = 0; index < partitionCount && importOptions.maxLateness() != null; index++) {
      String name = optionsOfPartition.apply(index).name();
      ProducerDescription producer =
          client.getAdminClient().describeProducer(getSource(), name).join();
      // A name with an external input has been imported, and has expired or been removed since.
      if (!producer.isMember() && producer.externalInput() == null) {
        throw new IllegalArgumentException(
            "to divide the topic '%s', the source '%s' must declare a producer for each of its %d partitions. Windows would otherwise close without the producer '%s'"
                .formatted(topic, getSource(), partitionCount, name));
      }
    }
  }

  private void importRecords(
      TopicIdentity identity,
      CompactionCheck compaction,
      ImportScheduler scheduler,
      KafkaConsumer<byte[], byte[]> reader,
      KafkaProducer<byte[], byte[]> writer)
      throws InterruptedException, ExecutionException {
    long nextCommitNanos = System.nanoTime();
    DeadLetterAlarm alarm =
        new DeadLetterAlarm(
            getSource(),
            deadLetterTopic,
            client.getAdminClient()::reportDeadLetters,
            System.nanoTime());
    while (!Thread.interrupted()) {
      if (!deadLetters.isEmpty()
          || imports.values().stream().anyMatch(PartitionImport::needsCommit)
          || System.nanoTime() - nextCommitNanos >= 0) {
        identity.checkUnchanged();
        addNewPartitions(identity, reader);
        commitOffsets(identity, reader, writer);
        scheduler.checkIdleSessions();
        imports.values().forEach(PartitionImport::confirmResend);
        nextCommitNanos = System.nanoTime() + COMMIT_PERIOD.toNanos();
      }
      if (scheduler.pollRecords()) {
        identity.checkUnchanged();
      }
      compaction.checkGaps(scheduler.takeOffsetGaps());
      scheduler.sendSlices();
      for (var deadLetter : deadLetters) {
        byte[] reason = deadLetter.headers().lastHeader(PartitionImport.REASON_HEADER).value();
        alarm.addDeadLetter(new String(reason, StandardCharsets.UTF_8));
      }
      alarm.checkShare(
          imports.values().stream().mapToLong(PartitionImport::takeFinishedCount).sum(),
          System.nanoTime());
    }
  }

  /** Opens all producers before any of them seals, so that no partition joins behind a seal. */
  private void addNewPartitions(TopicIdentity identity, KafkaConsumer<byte[], byte[]> reader)
      throws InterruptedException, ExecutionException {
    int partitionCount = reader.partitionsFor(topic).size();
    List<TopicPartition> added =
        IntStream.range(0, partitionCount)
            .filter(share::includesPartition)
            .skip(imports.size())
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    if (!added.isEmpty()) {
      reader.assign(Stream.concat(imports.keySet().stream(), added.stream()).toList());
      ImportStart starts = new ImportStart(kafka, identity, reader, getSource(), importOptions);
      fence.checkOwners(starts.getCommittedOffsets());
      Map<TopicPartition, Producer> producers =
          new TreeMap<>(Comparator.comparingInt(TopicPartition::partition));
      groupByMembership(added, starts)
          .forEach(group -> producers.putAll(openProducers(group, starts)));
      Map<TopicPartition, PartitionSealer> sealers = createSealers(producers);
      if (!starts.hasCommittedOffsets()) {
        // No name has been used. Until they are reserved, the declared names of other topics can
        // expire, so this precedes the next call to Kafka.
        reserveNames(identity, producers);
      }
      starts.checkNothingLost(producers, kafka);
      ReplayScanner replays = new ReplayScanner(importOptions.format());
      producers.forEach(
          (partition, producer) ->
              reader.seek(
                  partition,
                  addImport(partition, producer, sealers.get(partition), starts, replays)));
      reader
          .endOffsets(added)
          .forEach(
              (partition, end) ->
                  Objects.requireNonNull(imports.get(partition)).setResendEndOffset(end));
      if (starts.hasCommittedOffsets()) {
        // Only now is it known that the sequence numbers of these names are offsets of this topic.
        reserveNames(identity, producers);
      }
      // The producers of a deleted topic of this name would hold every window open.
      identity.checkUnchanged();
      ProducerOptions first = optionsOfPartition.apply(share.index());
      client.getAdminClient().removeObsoleteProducers(first.source(), first.name()).join();
      replays.readTimes(kafka, reader.groupMetadata().groupId());
    }
  }

  /** Returns the offset at which the import of {@code partition} starts. */
  private OffsetAndMetadata addImport(
      TopicPartition partition,
      Producer producer,
      @Nullable PartitionSealer sealer,
      ImportStart starts,
      ReplayScanner replays) {
    long lastSequence = producer.getLastSavedSequence();
    OffsetAndMetadata start = starts.findStart(partition, lastSequence);
    starts.checkDeletedRecordsSaved(partition, producer, start.offset());
    RepeatedOffsets repeated = starts.findRepeatedOffsets(partition, lastSequence);
    if (sealer != null) {
      long firstNewOffset = Math.max(start.offset(), lastSequence + 1);
      replays.addPartition(
          partition, firstNewOffset, repeated, producer.getSource(), sealer.getReplayTimes());
    }
    imports.put(
        partition,
        new PartitionImport(
            producer,
            sealer,
            start,
            repeated,
            importOptions.format(),
            deadLetterTopic,
            deadLetters::add));
    return start;
  }

  /** Returns none for an import that seals nothing. */
  private Map<TopicPartition, PartitionSealer> createSealers(
      Map<TopicPartition, Producer> producers) {
    Map<TopicPartition, PartitionSealer> sealers = new LinkedHashMap<>();
    Duration maxLateness = importOptions.maxLateness();
    if (maxLateness != null
        && producers.values().stream()
            .noneMatch(producer -> producer.getSource().isSelfSealing())) {
      producers.forEach(
          (partition, producer) ->
              sealers.put(
                  partition, new PartitionSealer(producer, maxLateness, InstantSource.system())));
    }
    return sealers;
  }

  /**
   * An opened name stays a member without a timeout, even if another one is refused. So the names
   * that an opening changes least come first, and those that cannot be refused come last.
   */
  private List<OpeningGroup> groupByMembership(
      List<TopicPartition> partitions, ImportStart starts) {
    Map<TopicPartition, CompletableFuture<ProducerDescription>> descriptions =
        new LinkedHashMap<>();
    for (TopicPartition partition : partitions) {
      ProducerOptions options = optionsOfPartition.apply(partition.partition());
      descriptions.put(
          partition, client.getAdminClient().describeProducer(options.source(), options.name()));
    }
    List<TopicPartition> membersWithoutTimeout = new ArrayList<>();
    List<TopicPartition> otherMembers = new ArrayList<>();
    List<TopicPartition> nonMembers = new ArrayList<>();
    descriptions.forEach(
        (partition, future) -> {
          ProducerDescription description = future.join();
          starts.checkTopicNotRecreated(partition, description.externalInput());
          if (description.isMember() && !description.hasSessionTimeout()) {
            membersWithoutTimeout.add(partition);
          } else {
            starts.checkNameUnused(partition, description.lastSequence());
            (description.isMember() ? otherMembers : nonMembers).add(partition);
          }
        });
    // The import of a recreated topic may remove these members between description and opening.
    return List.of(
        new OpeningGroup(membersWithoutTimeout, true),
        new OpeningGroup(otherMembers, false),
        new OpeningGroup(nonMembers, false));
  }

  private Map<TopicPartition, Producer> openProducers(OpeningGroup group, ImportStart starts) {
    Map<TopicPartition, CompletableFuture<ConnectorProducer>> opened = new LinkedHashMap<>();
    for (TopicPartition partition : group.partitions()) {
      ProducerOptions options =
          optionsOfPartition
              .apply(partition.partition())
              .withImmutableInput()
              .withoutCreditTimeout()
              .withoutMemoryLimit()
              .withOwner(getOwner(topic));
      opened.put(
          partition,
          client.openProducer(options, new SessionStart.Opening(group.requiresMembership())));
    }
    Map<TopicPartition, Producer> producers = new LinkedHashMap<>();
    opened.forEach((partition, producer) -> producers.put(partition, producer.join()));
    producers.forEach(
        (partition, producer) ->
            starts.checkNameUnused(partition, producer.getLastSavedSequence()));
    return producers;
  }

  /** Returns the owner for which an import of {@code topic} reserves its producers' names. */
  public static String getOwner(String topic) {
    return "the import of the Kafka topic '" + topic + "'";
  }

  private String getSource() {
    return optionsOfPartition.apply(0).source();
  }

  private void reserveNames(TopicIdentity identity, Map<TopicPartition, Producer> producers) {
    producers.entrySet().stream()
        .map(entry -> reserveName(identity, entry.getKey(), entry.getValue()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private CompletableFuture<?> reserveName(
      TopicIdentity identity, TopicPartition partition, Producer producer) {
    ProducerOptions options = optionsOfPartition.apply(partition.partition());
    return client
        .getAdminClient()
        .reserveProducer(
            options.source(),
            options.name(),
            producer.getSessionId(),
            getOwner(topic),
            identity.getExternalInput());
  }

  private void commitOffsets(
      TopicIdentity identity,
      KafkaConsumer<byte[], byte[]> reader,
      KafkaProducer<byte[], byte[]> writer)
      throws InterruptedException, ExecutionException {
    Map<TopicPartition, OffsetAndMetadata> offsets = new LinkedHashMap<>();
    imports.forEach(
        (partition, target) ->
            offsets.put(
                partition,
                target
                    .getRepeatedOffsets()
                    .attachTo(
                        identity.labelOffset(
                            target.getPosition(),
                            getSource(),
                            target.getLastSavedSequence(),
                            target.getEventTime(),
                            share))));
    writer.beginTransaction();
    // Several imports may share the topic of the dead letters.
    byte[] groupId = reader.groupMetadata().groupId().getBytes(StandardCharsets.UTF_8);
    for (var deadLetter : deadLetters) {
      deadLetter.headers().add(PartitionImport.GROUP_HEADER, groupId);
      var unused = writer.send(deadLetter);
    }
    try {
      TransactionOffsets.sendOffsets(writer, offsets, reader.groupMetadata());
    } catch (KafkaException failure) {
      // Kafka repeats the commit for a deleted topic until its timeout, which names no cause.
      identity.checkUnchanged();
      throw failure;
    }
    // Fails if any record of the transaction has failed.
    writer.commitTransaction();
    deadLetters.clear();
    imports.values().forEach(PartitionImport::markCommitted);
  }
}
