package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.client.ConfirmedEventTime;
import io.sealflow.client.EventTimeSnapshot;
import io.sealflow.client.Producer;
import io.sealflow.gateway.RecordSender;
import io.sealflow.gateway.format.ParsedRows.Rejection;
import io.sealflow.gateway.format.RecordInput;
import io.sealflow.gateway.registry.TopicValueParser;
import io.sealflow.gateway.registry.ValueFormat;
import io.sealflow.protocol.log.ProducerState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Sends the records of one Kafka partition through its producer, in slices. The producer remembers
 * every refusal and gap after the committed offset, so a restart can repeat those records.
 */
final class PartitionImport {
  static final String ORIGIN_HEADER = "sealflow-origin";
  static final String CODE_HEADER = "sealflow-code";
  static final String GROUP_HEADER = "sealflow-group";
  static final String REASON_HEADER = "sealflow-reason";

  /** For this long, the other partitions wait for the outcomes of a slice. */
  private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(1);

  /** The heap of a polled record without its key, value and headers. */
  private static final int RECORD_OVERHEAD_BYTES = 160;

  /**
   * A slice ends at this many gaps in its sequence numbers, and as many need a commit. After a
   * forgotten gap, a changed definition of the source would leave the outcomes of retries unknown.
   */
  private static final int MAX_GAP_COUNT = ProducerState.MAX_SKIPPED_RANGES / 2;

  private final Producer producer;
  private final String deadLetterTopic;
  private final Consumer<ProducerRecord<byte[], byte[]>> deadLetters;
  private final @Nullable PartitionSealer sealer;
  private final RepeatedOffsets repeatedOffsets;
  private final RecordSender sender;
  private final TopicValueParser parser;
  private List<ConsumerRecord<byte[], byte[]>> records = List.of();
  private long[] offsets = {};
  private int sentCount;
  private int sliceRecordCount;
  private int finishedCount;
  private long unsentBytes;
  private long sliceBytes;
  private int sliceGapCount;

  /** The gaps of the slices that have got their outcomes since the last commit. */
  private int uncommittedGapCount;

  /** The offset after that of the last well-formed record. */
  private long nextRowOffset;

  /** No record that a restore has lost lies at or beyond this offset. */
  private long resendEndOffset = Long.MAX_VALUE;

  /** The offsets without a record that polls have passed: the end of each range by its start. */
  private NavigableMap<Long, Long> offsetGaps = new TreeMap<>();

  /** The position after all polled records. */
  private OffsetAndMetadata end;

  /** The position after the records that have their outcome. */
  private OffsetAndMetadata position;

  /** The state of the {@link #sealer} at {@link #position}. */
  private EventTimeSnapshot eventTime;

  /** Completes when the outstanding slice has its outcomes; null if there is no such slice. */
  private @Nullable CompletableFuture<Void> sliceResult;

  private long sliceDeadlineNanos;

  /** Those of the outstanding slice, which must be committed together with its position. */
  private final List<ProducerRecord<byte[], byte[]>> sliceDeadLetters = new ArrayList<>();

  PartitionImport(
      Producer producer,
      @Nullable PartitionSealer sealer,
      OffsetAndMetadata start,
      RepeatedOffsets repeatedOffsets,
      ValueFormat format,
      String deadLetterTopic,
      Consumer<ProducerRecord<byte[], byte[]>> deadLetters) {
    this.producer = producer;
    this.sealer = sealer;
    this.repeatedOffsets = repeatedOffsets;
    end = start;
    position = start;
    nextRowOffset = Math.min(start.offset(), producer.getLastSavedSequence() + 1);
    eventTime = OffsetLabel.parse(start).eventTime();
    if (sealer != null) {
      sealer.restoreSnapshot(eventTime);
      sealer.setWriteTimes(this::getWriteTime);
    }
    this.deadLetterTopic = deadLetterTopic;
    this.deadLetters = deadLetters;
    // Offsets take the role of line numbers; line n has the sequence number 1 + n - 1.
    sender =
        new RecordSender(
            producer,
            repeatedOffsets.ignoreLegacyConflicts(
                sealer == null ? producer::sendParsedBatch : sealer),
            1,
            (rejection, _) -> addDeadLetter(rejection));
    parser = new TopicValueParser(format, RecordInput.getInputSchema(producer.getSource()), sender);
  }

  /** {@code nextPosition} is null if the poll has not advanced in this partition. */
  void setRecords(
      List<ConsumerRecord<byte[], byte[]>> polled, @Nullable OffsetAndMetadata nextPosition) {
    position = end;
    end = nextPosition == null ? end : nextPosition;
    records = polled;
    offsets = polled.stream().mapToLong(ConsumerRecord::offset).toArray();
    sentCount = 0;
    unsentBytes = polled.stream().mapToLong(PartitionImport::getHeapBytes).sum();
    long expectedOffset = position.offset();
    for (long offset : offsets) {
      addOffsetGap(expectedOffset, offset);
      expectedOffset = offset + 1;
    }
    addOffsetGap(expectedOffset, end.offset());
  }

  private void addOffsetGap(long startOffset, long endOffset) {
    if (startOffset < endOffset) {
      offsetGaps.put(startOffset, endOffset);
    }
  }

  /** Returns the {@link #offsetGaps} since the last call. */
  NavigableMap<Long, Long> takeOffsetGaps() {
    NavigableMap<Long, Long> gaps = offsetGaps;
    offsetGaps = new TreeMap<>();
    return gaps;
  }

  private long getWriteTime(long offset) {
    long timestamp = records.get(Arrays.binarySearch(offsets, offset)).timestamp();
    return timestamp < 0 ? ConfirmedEventTime.NO_WRITE_TIME : timestamp;
  }

  /** Seals behind a jump whose timeout has passed, if the partition is at its end. */
  void sealIfIdle(LongSupplier endOffset) {
    if (sealer != null
        && needsRecords()
        && sealer.confirmIdleJump(() -> endOffset.getAsLong() <= end.offset())) {
      setSliceResult(sealer.sealSentBatches(end.offset()));
    }
  }

  /** Throws if the session of an idle partition has ended, as after a restore of the cluster. */
  void checkIdleSession() throws InterruptedException, ExecutionException {
    if (needsRecords()) {
      // The flush of an ended session fails at once.
      CompletableFuture<Void> flush = producer.flush();
      if (flush.isCompletedExceptionally()) {
        flush.get();
      }
    }
  }

  /** Sets the end that the partition has after the opening of the producer. */
  void setResendEndOffset(long offset) {
    resendEndOffset = offset;
  }

  /** Tells a restored cluster, once, that the lost records were resent. No seal may ever say so. */
  void confirmResend() {
    if (getPosition().offset() >= resendEndOffset) {
      resendEndOffset = Long.MAX_VALUE;
      // This fails only with the session, which also fails the next slice or idle check.
      var _ = producer.flushAutoSeal();
    }
  }

  boolean needsRecords() {
    return sliceResult == null && !hasUnsentRecords();
  }

  boolean canSendSlice() {
    return sliceResult == null && hasUnsentRecords();
  }

  /** Returns whether {@link #collectOutcomes} would wait. */
  boolean awaitsOutcomes() {
    return sliceResult != null
        && !sliceResult.isDone()
        && System.nanoTime() - sliceDeadlineNanos < 0;
  }

  private boolean hasUnsentRecords() {
    return sentCount < records.size();
  }

  OffsetAndMetadata getPosition() {
    return needsRecords() ? end : position;
  }

  RepeatedOffsets getRepeatedOffsets() {
    return repeatedOffsets;
  }

  EventTimeSnapshot getEventTime() {
    return eventTime;
  }

  long getLastSavedSequence() {
    return producer.getLastSavedSequence();
  }

  /** Returns the position after the sent records, with the leader epoch of the last one. */
  private OffsetAndMetadata getSentPosition() {
    if (!hasUnsentRecords()) {
      return end;
    }
    var last = records.get(sentCount - 1);
    return new OffsetAndMetadata(last.offset() + 1, last.leaderEpoch(), "");
  }

  /** Returns whether the slice of an earlier round is still outstanding. */
  boolean isBlocked() {
    return sliceResult != null;
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  /** Returns the size of the records of the outstanding slice. */
  long getSliceBytes() {
    return sliceBytes;
  }

  /** Returns the position from which the records must be polled again. */
  OffsetAndMetadata discardUnsentRecords() {
    if (hasUnsentRecords()) {
      end = getSentPosition();
      retainRecords(0, sentCount);
      unsentBytes = 0;
    }
    return end;
  }

  private void retainRecords(int startIndex, int endIndex) {
    records = new ArrayList<>(records.subList(startIndex, endIndex));
    offsets = Arrays.copyOfRange(offsets, startIndex, endIndex);
    sentCount -= startIndex;
  }

  private static long getHeapBytes(ConsumerRecord<byte[], byte[]> record) {
    return PolledRecords.getRecordBytes(record) + RECORD_OVERHEAD_BYTES;
  }

  /** Ends the slice with the record that reaches {@code maxBytes}, which is positive. */
  void sendSlice(long maxBytes) {
    // New events would merge the checksums by which each restart detects that Kafka has replaced
    // the records of retries.
    int maxSliceEnd =
        limitSlice(findSliceEnd(offsets, sentCount), producer.getLastSavedSequence() + 1);
    // The seal of a lost history must precede the records that follow it.
    maxSliceEnd = limitSlice(maxSliceEnd, repeatedOffsets.getReplayEndOffset());
    int sliceEnd = sentCount;
    while (sliceEnd < maxSliceEnd && sliceBytes < maxBytes && sliceGapCount < MAX_GAP_COUNT) {
      var record = records.get(sliceEnd++);
      sliceBytes += getHeapBytes(record);
      if (!repeatedOffsets.isDeadLetter(record)) {
        parseRecord(record);
      }
    }
    unsentBytes -= sliceBytes;
    sliceRecordCount = sliceEnd - sentCount;
    sentCount = sliceEnd;
    parser.flush();
    // A restart does not read committed records again, so their seal must precede the commit.
    CompletableFuture<Void> flush = producer.flush();
    setSliceResult(
        sealer == null
            ? flush
            : CompletableFuture.allOf(flush, sealer.sealSentBatches(offsets[sliceEnd - 1] + 1)));
  }

  private void parseRecord(ConsumerRecord<byte[], byte[]> record) {
    long rowCount = parser.getTotalRowCount();
    parser.parseValue(record.value(), record.offset());
    if (parser.getTotalRowCount() > rowCount) {
      sliceGapCount += record.offset() == nextRowOffset ? 0 : 1;
      nextRowOffset = record.offset() + 1;
    }
  }

  /** Returns whether {@link #getPosition} must be committed before the next slice. */
  boolean needsCommit() {
    return uncommittedGapCount >= MAX_GAP_COUNT;
  }

  void markCommitted() {
    uncommittedGapCount = 0;
  }

  private void setSliceResult(CompletableFuture<Void> result) {
    sliceResult = result;
    sliceDeadlineNanos = System.nanoTime() + ROUND_TIMEOUT.toNanos();
  }

  /** Ends a slice that starts before {@code endOffset} there. */
  private int limitSlice(int sliceEnd, long endOffset) {
    int limitedEnd = sentCount;
    while (limitedEnd < sliceEnd && offsets[limitedEnd] < endOffset) {
      limitedEnd++;
    }
    return limitedEnd > sentCount ? limitedEnd : sliceEnd;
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

  /**
   * Advances the position and passes on the dead letters, unless the slice is still outstanding.
   */
  void collectOutcomes() throws InterruptedException, ExecutionException {
    if (sliceResult == null) {
      return;
    }
    try {
      sliceResult.get(sliceDeadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      return;
    }
    sender.collectOutcomes();
    sliceResult = null;
    position = getSentPosition();
    eventTime = sealer == null ? EventTimeSnapshot.NONE : sealer.createSnapshot();
    sliceDeadLetters.forEach(deadLetters);
    sliceDeadLetters.clear();
    finishedCount += sliceRecordCount;
    sliceRecordCount = 0;
    sliceBytes = 0;
    uncommittedGapCount += sliceGapCount;
    sliceGapCount = 0;
    retainRecords(sentCount, records.size());
  }

  /** Returns how many records have got their outcome since the last call. */
  int takeFinishedCount() {
    int count = finishedCount;
    finishedCount = 0;
    return count;
  }

  void abort() {
    producer.abort();
  }

  static String formatOrigin(TopicPartition partition, long offset) {
    return partition.topic() + "-" + partition.partition() + "@" + offset;
  }

  private void addDeadLetter(Rejection rejection) {
    var record = records.get(Arrays.binarySearch(offsets, rejection.line()));
    String origin =
        formatOrigin(new TopicPartition(record.topic(), record.partition()), record.offset());
    if (sender.hasConflict()) {
      throw new IllegalStateException(
          ("Kafka has replaced imported records, as after an unclean leader election: at %s, %s. To"
                  + " import what the topic holds now, %s")
              .formatted(origin, rejection.reason(), ImportStart.NEW_PREFIX_ADVICE));
    }
    var deadLetter =
        new ProducerRecord<>(deadLetterTopic, null, record.key(), record.value(), record.headers());
    deadLetter
        .headers()
        .add(ORIGIN_HEADER, origin.getBytes(UTF_8))
        .add(CODE_HEADER, rejection.code().getBytes(UTF_8))
        .add(REASON_HEADER, rejection.reason().getBytes(UTF_8));
    sliceDeadLetters.add(deadLetter);
  }
}
