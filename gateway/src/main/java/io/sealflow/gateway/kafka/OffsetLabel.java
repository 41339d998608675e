package io.sealflow.gateway.kafka;

import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.seal.SealMap;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The metadata of a committed offset.
 *
 * @param topicId empty if another program has set the offset, with or without metadata of its own
 * @param source that of the import; empty also if an earlier release has set the offset
 * @param lastSequence the producer's last sequence number before the offset; {@link
 *     ProducerState#NO_SEQUENCE} also if such a program or an earlier release has set it
 * @param jumpTime the unconfirmed jump in event time before the offset, or {@link SealMap#OPEN}
 * @param share that of the import; {@link PartitionShare#ALL} also if such a program has set it
 */
record OffsetLabel(
    String topicId, String source, long lastSequence, long jumpTime, PartitionShare share) {
  /** A topic id is 128 bits in Base64, so its last character holds only two bits. */
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?:"
              + RepeatedOffsets.PREFIX_FORMAT
              + ")?(?<topicId>[\\w-]{21}[AQgw])(?:/(?<source>[^:]+))?(?::(?<sequence>-1|\\d{1,18})(?:@(?<jump>-?\\d{1,19}))?(?:#(?<share>\\d+/\\d+))?)?");

  static OffsetLabel parse(OffsetAndMetadata committed) {
    Matcher label = FORMAT.matcher(committed.metadata());
    if (!label.matches()) {
      return new OffsetLabel("", "", ProducerState.NO_SEQUENCE, SealMap.OPEN, PartitionShare.ALL);
    }
    String sequence = label.group("sequence");
    String jump = label.group("jump");
    String share = label.group("share");
    return new OffsetLabel(
        label.group("topicId"),
        Objects.requireNonNullElse(label.group("source"), ""),
        sequence == null ? ProducerState.NO_SEQUENCE : Long.parseLong(sequence),
        jump == null ? SealMap.OPEN : Long.parseLong(jump),
        share == null ? PartitionShare.ALL : PartitionShare.parse(share));
  }

  /** Returns whether another program or an earlier release has set {@code committed}. */
  static boolean lacksSequence(OffsetAndMetadata committed) {
    Matcher label = FORMAT.matcher(committed.metadata());
    return !label.matches() || label.group("sequence") == null;
  }

  static boolean isSetByOperator(OffsetAndMetadata committed) {
    return parse(committed).topicId().isEmpty();
  }

  OffsetAndMetadata attachTo(OffsetAndMetadata position) {
    return new OffsetAndMetadata(
        position.offset(),
        position.leaderEpoch(),
        topicId
            + "/"
            + source
            + ":"
            + lastSequence
            + (jumpTime == SealMap.OPEN ? "" : "@" + jumpTime)
            + share.formatSuffix());
  }
}
