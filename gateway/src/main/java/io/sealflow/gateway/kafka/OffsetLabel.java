package io.sealflow.gateway.kafka;

import io.sealflow.client.EventTimeSnapshot;
import io.sealflow.protocol.log.ProducerState;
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
 * @param eventTime that of the records before the offset; release 0.4.0 stored only their last jump
 * @param share that of the import; {@link PartitionShare#ALL} also if such a program has set it
 */
record OffsetLabel(
    String topicId,
    String source,
    long lastSequence,
    EventTimeSnapshot eventTime,
    PartitionShare share) {
  /** A topic id is 128 bits in Base64, so its last character holds only two bits. */
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?:"
              + RepeatedOffsets.PREFIX_FORMAT
              + ")?(?<topicId>[\\w-]{21}[AQgw])(?:/(?<source>[^:]+))?(?::(?<sequence>-1|\\d{1,18})(?:@(?<jump>-?\\d{1,19})|~(?<eventTime>[-,\\w]+))?(?:#(?<share>\\d+/\\d+))?)?");

  static OffsetLabel parse(OffsetAndMetadata committed) {
    Matcher label = FORMAT.matcher(committed.metadata());
    if (!label.matches()) {
      return new OffsetLabel(
          "", "", ProducerState.NO_SEQUENCE, EventTimeSnapshot.NONE, PartitionShare.ALL);
    }
    String sequence = label.group("sequence");
    String share = label.group("share");
    return new OffsetLabel(
        label.group("topicId"),
        Objects.requireNonNullElse(label.group("source"), ""),
        sequence == null ? ProducerState.NO_SEQUENCE : Long.parseLong(sequence),
        parseEventTime(label),
        share == null ? PartitionShare.ALL : PartitionShare.parse(share));
  }

  private static EventTimeSnapshot parseEventTime(Matcher label) {
    String jump = label.group("jump");
    if (jump != null) {
      return EventTimeSnapshot.ofJump(Long.parseLong(jump));
    }
    String text = label.group("eventTime");
    return text == null ? EventTimeSnapshot.NONE : EventTimeSnapshot.parseText(text);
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
            + (eventTime.equals(EventTimeSnapshot.NONE) ? "" : "~" + eventTime.formatText())
            + share.formatSuffix());
  }
}
