package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.client.Producer;
import io.sealflow.gateway.RecordSender;
import io.sealflow.gateway.format.JsonRecordParser;
import io.sealflow.gateway.format.ParsedRows.Rejection;
import io.sealflow.protocol.log.ProducerState;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Sends the records of one Kafka partition through its producer, in slices. The producer remembers
 * every refusal of its last slice, so a restart can repeat that slice.
 */
final class PartitionImport {
  private final Producer producer;
  private final String deadLetterTopic;
  private final Consumer<ProducerRecord<byte[], byte[]>> deadLetters;
  private final RecordSender sender;
  private final JsonRecordParser parser;
  private List<ConsumerRecord<byte[], byte[]>> records = List.of();
  private long[] offsets = {};
  private int sentCount;

  PartitionImport(
      Producer producer,
      String deadLetterTopic,
      Consumer<ProducerRecord<byte[], byte[]>> deadLetters) {
    this.producer = producer;
    this.deadLetterTopic = deadLetterTopic;
    this.deadLetters = deadLetters;
    // Offsets take the role of line numbers; line n has the sequence number 1 + n - 1.
    sender = new RecordSender(producer, 1, (rejection, _) -> addDeadLetter(rejection));
    parser = new JsonRecordParser(producer.getSchema(), sender);
  }

  void setRecords(List<ConsumerRecord<byte[], byte[]>> polled) {
    records = polled;
    offsets = polled.stream().mapToLong(ConsumerRecord::offset).toArray();
    sentCount = 0;
  }

  /** Returns the offset of the first polled record that has not been sent. */
  OptionalLong findUnsentOffset() {
    return sentCount < offsets.length ? OptionalLong.of(offsets[sentCount]) : OptionalLong.empty();
  }

  void sendSlice() {
    int end = findSliceEnd(offsets, sentCount);
    for (var record : records.subList(sentCount, end)) {
      parser.parseRecord(record.value() == null ? new byte[0] : record.value(), record.offset());
    }
    sentCount = end;
    parser.flush();
  }

  /** Returns the end of the longest slice from {@code start} whose refusals are all remembered. */
  static int findSliceEnd(long[] offsets, int start) {
    int end = Math.min(offsets.length, start + ProducerState.MAX_REFUSED_RANGES);
    while (end < offsets.length
        && offsets[end] - offsets[start] < ProducerState.RECENT_SEQUENCE_COUNT) {
      end++;
    }
    return end;
  }

  void awaitOutcomes() {
    sender.awaitOutcomes();
  }

  void abort() {
    producer.abort();
  }

  private void addDeadLetter(Rejection rejection) {
    var record = records.get(Arrays.binarySearch(offsets, rejection.line()));
    var deadLetter =
        new ProducerRecord<>(deadLetterTopic, null, record.key(), record.value(), record.headers());
    String origin = record.topic() + "-" + record.partition() + "@" + record.offset();
    deadLetter
        .headers()
        .add("sealflow-origin", origin.getBytes(UTF_8))
        .add("sealflow-code", rejection.code().getBytes(UTF_8))
        .add("sealflow-reason", rejection.reason().getBytes(UTF_8));
    deadLetters.accept(deadLetter);
  }
}
