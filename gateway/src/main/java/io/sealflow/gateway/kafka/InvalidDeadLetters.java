package io.sealflow.gateway.kafka;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides which records that were invalid stay dead letters when their offsets are imported again.
 * After a restore they do, although a later definition of the source may accept them. An operator's
 * reset without a restore validates them again, so their dead letters then prove nothing.
 */
final class InvalidDeadLetters {
  private final OffsetStore revalidatedEnds;
  private final Map<TopicPartition, OffsetAndMetadata> starts;
  private final ToLongFunction<TopicPartition> replayEnds;
  private final Map<TopicPartition, OffsetAndMetadata> addedEnds = new HashMap<>();
  private @Nullable Map<TopicPartition, Long> storedEnds;

  InvalidDeadLetters(
      OffsetStore revalidatedEnds,
      Map<TopicPartition, OffsetAndMetadata> starts,
      ToLongFunction<TopicPartition> replayEnds) {
    this.revalidatedEnds = revalidatedEnds;
    this.starts = starts;
    this.replayEnds = replayEnds;
  }

  /**
   * Adds the dead letter of a repeated {@code offset}, and returns whether it keeps its outcome.
   */
  boolean addDeadLetter(TopicPartition partition, long offset) {
    if (storedEnds == null) {
      storedEnds = revalidatedEnds.readEnds(starts.keySet());
    }
    if (offset < replayEnds.applyAsLong(partition)) {
      return offset >= storedEnds.getOrDefault(partition, 0L);
    }
    addedEnds.merge(
        partition,
        new OffsetAndMetadata(offset + 1),
        BinaryOperator.maxBy(Comparator.comparingLong(OffsetAndMetadata::offset)));
    return false;
  }

  /** Must precede the import of the records that {@link #addDeadLetter} has not kept. */
  void storeRevalidatedEnds() {
    if (!addedEnds.isEmpty()) {
      revalidatedEnds.storeEnds(addedEnds);
    }
  }
}
