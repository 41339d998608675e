package io.sealflow.gateway.kafka;

import io.sealflow.client.SendResult;
import io.sealflow.gateway.RecordSender;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The offsets of a partition whose earlier outcomes the cluster cannot confirm. Their ends are
 * committed in front of the {@link OffsetLabel} until the import has passed them.
 */
final class RepeatedOffsets {
  static final RepeatedOffsets NONE = new RepeatedOffsets(0, 0, Map.of());

  /** The labels of release 0.4.0 and earlier lack this prefix. */
  static final String PREFIX_FORMAT =
      "v2(?:,legacy=(?<legacyEnd>\\d{1,18}))?(?:,late=(?<lateEnd>\\d{1,18}))?"
          + "(?:,replay=(?<replayEnd>\\d{1,18}))? ";

  private static final Logger LOGGER = LoggerFactory.getLogger(RepeatedOffsets.class);
  private static final Pattern PREFIX = Pattern.compile(PREFIX_FORMAT);

  /** An earlier release, which read some values differently, has saved the offsets below this. */
  private final long legacyEndOffset;

  /** By offset, the hash of each value that stays a dead letter. */
  private final TreeMap<Long, Integer> deadLetterHashes;

  /** A history that a restore has lost has committed this offset. */
  private final long replayEndOffset;

  private RepeatedOffsets(
      long legacyEndOffset, long replayEndOffset, Map<Long, Integer> deadLetterHashes) {
    this.legacyEndOffset = legacyEndOffset;
    this.replayEndOffset = replayEndOffset;
    this.deadLetterHashes = new TreeMap<>(deadLetterHashes);
  }

  /**
   * Returns those from {@code committed} on. {@code deadLetterHashes} is read only if an operator
   * has set the offset, as after a restore, and until the import has passed those records.
   *
   * @param storedReplayEnd that of {@link OffsetStore#ofReplayEnds}, or 0
   */
  static RepeatedOffsets findOffsets(
      OffsetAndMetadata committed,
      long lastSavedSequence,
      long storedReplayEnd,
      Supplier<Map<Long, Integer>> deadLetterHashes) {
    if (OffsetLabel.isSetByOperator(committed)) {
      return new RepeatedOffsets(0, storedReplayEnd, deadLetterHashes.get());
    }
    Matcher prefix = PREFIX.matcher(committed.metadata());
    if (!prefix.lookingAt()) {
      return new RepeatedOffsets(lastSavedSequence + 1, storedReplayEnd, Map.of());
    }
    return new RepeatedOffsets(
        parseEnd(prefix, "legacyEnd"),
        findReplayEnd(committed, storedReplayEnd),
        prefix.group("lateEnd") == null ? Map.of() : deadLetterHashes.get());
  }

  static long findReplayEnd(OffsetAndMetadata committed, long storedReplayEnd) {
    Matcher prefix = PREFIX.matcher(committed.metadata());
    return Math.max(storedReplayEnd, prefix.lookingAt() ? parseEnd(prefix, "replayEnd") : 0);
  }

  private static long parseEnd(Matcher prefix, String groupName) {
    String end = prefix.group(groupName);
    return end == null ? 0 : Long.parseLong(end);
  }

  long getReplayEndOffset() {
    return replayEndOffset;
  }

  static int hashValue(ConsumerRecord<byte[], byte[]> record) {
    return Arrays.hashCode(record.value());
  }

  /**
   * Outcomes depend on the slices and the definition, so a restored cluster could save such a
   * record.
   */
  boolean isDeadLetter(ConsumerRecord<byte[], byte[]> record) {
    Integer hash = deadLetterHashes.isEmpty() ? null : deadLetterHashes.get(record.offset());
    return hash != null && hash == hashValue(record);
  }

  /** Returns a sender that counts a retry as saved if an earlier release has saved other values. */
  RecordSender.BatchSender ignoreLegacyConflicts(RecordSender.BatchSender target) {
    return (sequences, batch) ->
        sequences[0] < legacyEndOffset
            ? target.sendBatch(sequences, batch).thenApply(this::removeLegacyConflicts)
            : target.sendBatch(sequences, batch);
  }

  private SendResult removeLegacyConflicts(SendResult result) {
    var refusals =
        result.refusals().stream()
            .filter(refusal -> !refusal.isConflict() || refusal.sequence() >= legacyEndOffset)
            .toList();
    if (refusals.size() < result.refusals().size()) {
      LOGGER.warn(
          "An earlier release has saved other values for some of the offsets {} to {}; they stay as saved",
          result.firstSequence(),
          result.lastSequence());
    }
    return new SendResult(result.firstSequence(), result.lastSequence(), refusals);
  }

  /** Returns {@code labeled} with the ends that lie beyond its offset. */
  OffsetAndMetadata attachTo(OffsetAndMetadata labeled) {
    long lateEndOffset = deadLetterHashes.isEmpty() ? 0 : deadLetterHashes.lastKey() + 1;
    return new OffsetAndMetadata(
        labeled.offset(),
        labeled.leaderEpoch(),
        "v2"
            + (legacyEndOffset > labeled.offset() ? ",legacy=" + legacyEndOffset : "")
            + (lateEndOffset > labeled.offset() ? ",late=" + lateEndOffset : "")
            + (replayEndOffset > labeled.offset() ? ",replay=" + replayEndOffset : "")
            + " "
            + labeled.metadata());
  }
}
