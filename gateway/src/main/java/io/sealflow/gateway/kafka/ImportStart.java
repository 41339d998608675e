package io.sealflow.gateway.kafka;

import io.sealflow.client.Producer;
import io.sealflow.gateway.format.RecordInput;
import io.sealflow.gateway.registry.TopicValueParser;
import io.sealflow.gateway.registry.ValueFormat;
import io.sealflow.protocol.metadata.ProducerInputs.ExternalInput;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Finds where the assigned partitions continue, and throws where that would skip records. */
final class ImportStart {
  /** The producers of the old prefix have no session timeout, and would hold every window open. */
  static final String NEW_PREFIX_ADVICE =
      "start the import with another --producer-prefix, and replace the old producers: change the"
          + " prefix of their group with `sealflow deploy --replace`, or run `sealflow producers remove`";

  private final Consumer<byte[], byte[]> reader;
  private final Map<TopicPartition, OffsetAndMetadata> committedOffsets;
  private final DeadLetterReader deadLetters;
  private final OffsetStore replayEnds;
  private final OffsetStore revalidatedEnds;
  private final String source;
  private final ValueFormat format;
  private final ExternalInput currentInput;
  private @Nullable Set<String> deadLetterOrigins;
  private @Nullable Map<TopicPartition, Map<Long, Integer>> deadLetterHashes;
  private @Nullable Map<TopicPartition, Long> storedReplayEnds;

  ImportStart(
      KafkaClients kafka,
      TopicIdentity identity,
      Consumer<byte[], byte[]> reader,
      String source,
      ImportOptions options) {
    String deadLetterTopic = options.deadLetterTopic();
    String groupId = reader.groupMetadata().groupId();
    deadLetters = new DeadLetterReader(kafka, deadLetterTopic, groupId);
    replayEnds = OffsetStore.ofReplayEnds(kafka, groupId);
    revalidatedEnds = OffsetStore.ofRevalidatedEnds(kafka, groupId);
    this.source = source;
    format = options.format();
    this.reader = reader;
    currentInput = identity.getExternalInput();
    var groupOffsets = new GroupOffsets(reader, new TopicPartition(deadLetterTopic, 0));
    committedOffsets = groupOffsets.readOffsets();
    groupOffsets.deleteNonce(kafka);
    committedOffsets.values().forEach(identity::checkLabel);
    ImportGroups.checkSource(committedOffsets.values(), source);
  }

  Collection<OffsetAndMetadata> getCommittedOffsets() {
    return committedOffsets.values();
  }

  boolean hasCommittedOffsets() {
    return !committedOffsets.isEmpty();
  }

  /** Throws if a producer lacks events that it had saved when its offset was committed. */
  void checkNothingLost(Map<TopicPartition, Producer> producers, KafkaClients kafka) {
    Map<TopicPartition, Long> firstLostOffsets = new LinkedHashMap<>();
    producers.forEach(
        (partition, producer) -> {
          OffsetAndMetadata committed = committedOffsets.get(partition);
          long lastSequence = producer.getLastSavedSequence();
          if (committed != null && hasLostRecords(kafka, partition, producer, committed)) {
            firstLostOffsets.put(partition, lastSequence + 1);
          }
        });
    if (!firstLostOffsets.isEmpty()) {
      replayEnds.storeEnds(committedOffsets);
      throw new IllegalStateException(
          ("the cluster lacks imported records, as after a restore. To import them again, set the"
                  + " offsets of the consumer group '%s' to %s")
              .formatted(reader.groupMetadata().groupId(), firstLostOffsets));
    }
  }

  private boolean hasLostRecords(
      KafkaClients kafka,
      TopicPartition partition,
      Producer producer,
      OffsetAndMetadata committed) {
    return OffsetLabel.lacksSequence(committed)
        ? hasUnsentRecord(kafka, partition, producer, committed.offset())
        : producer.getLastSavedSequence() < OffsetLabel.parse(committed).lastSequence();
  }

  /**
   * Returns whether a well-formed record lies between the last sequence number of {@code producer}
   * and {@code endOffset}. Importing it would have used its number, even if it was refused, unless
   * it is a dead letter that an earlier definition of the source found malformed.
   */
  private boolean hasUnsentRecord(
      KafkaClients kafka, TopicPartition partition, Producer producer, long endOffset) {
    long nextSequence = producer.getLastSavedSequence() + 1;
    if (nextSequence >= endOffset) {
      return false;
    }
    Set<TopicPartition> partitions = Set.of(partition);
    long fromOffset =
        Math.max(nextSequence, reader.beginningOffsets(partitions).getOrDefault(partition, 0L));
    long toOffset = Math.min(endOffset, reader.endOffsets(partitions).getOrDefault(partition, 0L));
    AtomicLong rowCount = new AtomicLong();
    var parser =
        new TopicValueParser(
            format,
            RecordInput.getInputSchema(producer.getSource()),
            rows ->
                rowCount.addAndGet(
                    Arrays.stream(rows.lines())
                        .filter(offset -> !isDeadLetter(partition, offset))
                        .count()));
    try (var scanner = kafka.createConsumer(reader.groupMetadata().groupId())) {
      scanner.assign(partitions);
      scanner.seek(partition, fromOffset);
      var range = new OffsetRangeReader(scanner, Map.of(partition, toOffset));
      while (rowCount.get() == 0
          && range.pollRecords(
              (_, records) ->
                  records.forEach(record -> parser.parseValue(record.value(), record.offset())))) {
        parser.flush();
      }
    }
    return rowCount.get() > 0;
  }

  /** Throws if the name of {@code partition} has sequence numbers that are not its offsets. */
  void checkNameUnused(TopicPartition partition, long minLastSequence) {
    if (minLastSequence >= 0 && !committedOffsets.containsKey(partition)) {
      findStart(partition, minLastSequence);
    }
  }

  /**
   * Throws if the name of {@code partition} has imported a deleted topic of the same name, even
   * without using a sequence number. An import under another prefix may read the new topic.
   */
  void checkTopicNotRecreated(TopicPartition partition, @Nullable ExternalInput lastInput) {
    if (currentInput.replaces(lastInput) && !committedOffsets.containsKey(partition)) {
      throw new IllegalStateException(
          ("the producer for %s has imported a topic that was recreated since, and the consumer"
                  + " group '%s' has no offset there. To import the new topic, %s")
              .formatted(partition, reader.groupMetadata().groupId(), NEW_PREFIX_ADVICE));
    }
  }

  private boolean isDeadLetter(TopicPartition partition, long offset) {
    if (deadLetterOrigins == null) {
      deadLetterOrigins = deadLetters.readOrigins();
    }
    return deadLetterOrigins.contains(PartitionImport.formatOrigin(partition, offset));
  }

  RepeatedOffsets findRepeatedOffsets(TopicPartition partition, long lastSavedSequence) {
    OffsetAndMetadata committed = committedOffsets.get(partition);
    return committed == null
        ? RepeatedOffsets.NONE
        : RepeatedOffsets.findOffsets(
            committed,
            lastSavedSequence,
            getStoredReplayEnd(partition),
            () -> getDeadLetterHashes(partition));
  }

  /** After the first commit that follows the operator's, the labels hold these ends. */
  private long getStoredReplayEnd(TopicPartition partition) {
    if (storedReplayEnds == null) {
      storedReplayEnds =
          committedOffsets.values().stream().anyMatch(OffsetLabel::isSetByOperator)
              ? replayEnds.readEnds(committedOffsets.keySet())
              : Map.of();
    }
    return storedReplayEnds.getOrDefault(partition, 0L);
  }

  private long getReplayEnd(TopicPartition partition) {
    return RepeatedOffsets.findReplayEnd(
        Objects.requireNonNull(committedOffsets.get(partition)), getStoredReplayEnd(partition));
  }

  private Map<Long, Integer> getDeadLetterHashes(TopicPartition partition) {
    if (deadLetterHashes == null) {
      var invalid = new InvalidDeadLetters(revalidatedEnds, committedOffsets, this::getReplayEnd);
      deadLetterHashes = deadLetters.readValueHashes(committedOffsets, source, invalid);
      invalid.storeRevalidatedEnds();
    }
    return deadLetterHashes.getOrDefault(partition, Map.of());
  }

  /**
   * Throws unless every record from the committed offset to before {@code startOffset} was saved.
   * Dead letters are committed with the offset, so none of those records has one.
   */
  void checkDeletedRecordsSaved(TopicPartition partition, Producer producer, long startOffset) {
    OffsetAndMetadata committed = committedOffsets.get(partition);
    if (committed != null
        && committed.offset() < startOffset
        && !producer.isRangeSaved(committed.offset(), startOffset - 1)) {
      throw new IllegalStateException(
          ("Kafka has deleted the offsets from %d to before %d of %s, which may include refused"
                  + " records whose dead letters were not written. To continue without them, set"
                  + " the offset of the consumer group '%s' for %3$s to %2$d")
              .formatted(
                  committed.offset(), startOffset, partition, reader.groupMetadata().groupId()));
    }
  }

  /** The leader epoch in the result makes the consumer detect a truncation below its offset. */
  OffsetAndMetadata findStart(TopicPartition partition, long lastSequence) {
    Set<TopicPartition> partitions = Set.of(partition);
    long beginning = reader.beginningOffsets(partitions).getOrDefault(partition, 0L);
    long end = reader.endOffsets(partitions).getOrDefault(partition, 0L);
    OffsetAndMetadata committed = committedOffsets.get(partition);
    long nextUnsaved = lastSequence + 1;
    long start = committed == null ? nextUnsaved : committed.offset();
    long required = Math.max(start, nextUnsaved);
    // Each commit covers all partitions, so one without an offset has been added since.
    boolean isFirstStart = committedOffsets.isEmpty() && nextUnsaved == 0;
    if (required > end || (required < beginning && !isFirstStart)) {
      throw new IllegalStateException(
          ("the import must continue at offset %d of %s, which holds the offsets from %d to before"
                  + " %d. Its consumer group is '%s'")
              .formatted(required, partition, beginning, end, reader.groupMetadata().groupId()));
    }
    // Offsets are committed before the first poll, and Kafka deletes them with their topic.
    if (committed == null && nextUnsaved > 0) {
      throw new IllegalStateException(
          ("the producer for %s has used the sequence numbers below %d, but the consumer group '%s'"
                  + " has no offset there. If the topic is new or was recreated, %s. If the offset"
                  + " has expired, set it to %2$d")
              .formatted(
                  partition, nextUnsaved, reader.groupMetadata().groupId(), NEW_PREFIX_ADVICE));
    }
    return committed != null && start >= beginning ? committed : new OffsetAndMetadata(beginning);
  }
}
