package io.sealflow.gateway.kafka;

import io.sealflow.gateway.format.RecordInput;
import io.sealflow.gateway.registry.TopicValueParser;
import io.sealflow.gateway.registry.ValueFormat;
import io.sealflow.protocol.topology.Source;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the records that a restore has lost into their {@link ReplayTimes}. */
final class ReplayScanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayScanner.class);

  /** More than an import saves from all its partitions between two commits. */
  private static final long MAX_UNCOMMITTED_OFFSET_COUNT = 1 << 22;

  private record Replay(long startOffset, RepeatedOffsets offsets, TopicValueParser parser) {}

  private final ValueFormat format;
  private final Map<TopicPartition, Replay> replays = new HashMap<>();

  ReplayScanner(ValueFormat format) {
    this.format = format;
  }

  /** Adds the lost records of {@code partition} from {@code startOffset} on, if there are any. */
  void addPartition(
      TopicPartition partition,
      long startOffset,
      RepeatedOffsets offsets,
      Source source,
      ReplayTimes times) {
    long endOffset = offsets.getReplayEndOffset();
    if (endOffset > 0 && startOffset <= endOffset) {
      times.setCommittedOffset(endOffset);
      var parser = new TopicValueParser(format, RecordInput.getInputSchema(source), times::addRows);
      replays.put(partition, new Replay(startOffset, offsets, parser));
    }
  }

  void readTimes(KafkaClients kafka, String groupId) {
    if (replays.isEmpty()) {
      return;
    }
    try (var consumer = kafka.createConsumer(groupId)) {
      consumer.assign(replays.keySet());
      Map<TopicPartition, Long> endOffsets = new HashMap<>(consumer.endOffsets(replays.keySet()));
      long uncommittedCount = MAX_UNCOMMITTED_OFFSET_COUNT / replays.size();
      replays.forEach(
          (partition, replay) -> {
            consumer.seek(partition, replay.startOffset);
            endOffsets.merge(
                partition, replay.offsets.getReplayEndOffset() + uncommittedCount, Math::min);
          });
      LOGGER.info("Reading the event times of the lost records before the offsets {}", endOffsets);
      var ranges = new OffsetRangeReader(consumer, endOffsets);
      while (ranges.pollRecords(this::parseRecords)) {}
    }
  }

  private void parseRecords(
      TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records) {
    Replay replay = Objects.requireNonNull(replays.get(partition));
    for (var record : records) {
      if (!replay.offsets.isDeadLetter(record)) {
        replay.parser.parseValue(record.value(), record.offset());
      }
    }
    replay.parser.flush();
  }
}
