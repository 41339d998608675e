package io.sealflow.gateway.http;

import io.sealflow.api.Field;
import io.sealflow.client.ConnectorProducer;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.gateway.RecordSender;
import io.sealflow.gateway.RetryGuard;
import io.sealflow.gateway.format.ParsedRows.Rejection;
import io.sealflow.model.text.ValueText;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends the records of one request, and describes what has become of each. */
final class EventsOutcome {
  private final ConnectorProducer producer;
  private final long firstSequence;
  private final RecordSender sender;
  private final NavigableMap<Long, Map<String, Object>> rejectionsByLine = new TreeMap<>();
  private boolean areNewRecordsRefused;

  private EventsOutcome(ConnectorProducer producer, long firstSequence) {
    this.producer = producer;
    this.firstSequence = firstSequence;
    sender = new RecordSender(producer, firstSequence, this::addRejection);
    sender.allowEmptySurplusCells(producer.getLegacySequenceCount());
  }

  /**
   * Saves the records under new sequence numbers only if the lines before them repeat the saved
   * events. Otherwise the client has numbered its records in two ways, and those events may be the
   * last records of {@code body}.
   */
  static EventsOutcome sendRecords(EventsBody body, ConnectorProducer producer, long firstSequence)
      throws IOException {
    long usedLineCount = producer.getLastSavedSequence() + 1 - firstSequence;
    if (usedLineCount > 0 && usedLineCount < body.getLastParsedLine()) {
      EventsOutcome retries = new EventsOutcome(producer, firstSequence);
      retries.sender.setEndSequence(firstSequence + usedLineCount);
      body.sendRecords(retries.sender);
      if (retries.sender.hasConflict()
          || retries.omitsSavedEvent(body, usedLineCount)
          || retries.repeatsEventUnderHeader(body, usedLineCount)) {
        retries.refuseRecordsAfter(usedLineCount);
        return retries;
      }
    }
    EventsOutcome outcome = new EventsOutcome(producer, firstSequence);
    body.sendRecords(outcome.sender);
    return outcome;
  }

  boolean hasSavedRecord() {
    return sender.getSavedCount() > 0;
  }

  boolean hasLateRecord() {
    return hasRejection(Code.WINDOW_SEALED);
  }

  void sendResponse(Request request) throws IOException {
    Map<String, Object> body = new LinkedHashMap<>();
    int status = 200;
    long nextSequence = sender.getNextSequence();
    if (!rejectionsByLine.isEmpty()) {
      boolean hasConflict = sender.hasConflict() || areNewRecordsRefused;
      Code code =
          hasConflict
              ? Code.SEQUENCE_CONFLICT
              : Stream.of(Code.OUTCOME_UNKNOWN, Code.WINDOW_SEALED)
                  .filter(this::hasRejection)
                  .findFirst()
                  .orElse(Code.INVALID_EVENT);
      // A client that replays its input must keep its numbers, or it saves the rest twice.
      if (hasConflict && sender.getDuplicateCount() == 0 && !hasRejection(Code.OUTCOME_UNKNOWN)) {
        nextSequence = producer.getLastSavedSequence() + 1;
      }
      status = HttpFailure.getStatus(code.name());
      body.put("code", code.name());
    }
    body.put("saved", sender.getSavedCount());
    body.put("duplicates", sender.getDuplicateCount());
    body.put("next_sequence", nextSequence);
    body.put("rejected", rejectionsByLine.values());
    request.sendJson(status, body);
  }

  private boolean omitsSavedEvent(EventsBody body, long usedLineCount) throws IOException {
    return LongStream.rangeClosed(body.getFirstDataLine(), usedLineCount)
        .filter(line -> !body.hasParsedRecord(line) || rejectionsByLine.containsKey(line))
        .map(line -> firstSequence + line - 1)
        .anyMatch(sequence -> RetryGuard.needsConfirmation(producer, sequence));
  }

  /** A client that numbers records by their line in a file puts each header on a used number. */
  private boolean repeatsEventUnderHeader(EventsBody body, long usedLineCount) throws IOException {
    long headerLineCount = Math.min(body.getFirstDataLine() - 1, usedLineCount);
    Predicate<Batch> matcher =
        RetryGuard.matchSavedEvents(producer, firstSequence, firstSequence + headerLineCount);
    return headerLineCount > 0 && body.hasRowsAfter(usedLineCount, matcher);
  }

  private void refuseRecordsAfter(long usedLineCount) {
    areNewRecordsRefused = true;
    String reason =
        "not saved, because the lines 1 to %d are not confirmed as the events that are saved under their numbers. Those events may include this record"
            .formatted(usedLineCount);
    for (long line : List.copyOf(rejectionsByLine.tailMap(usedLineCount, false).keySet())) {
      addRejection(new Rejection(line, Code.SEQUENCE_CONFLICT.name(), reason), null);
    }
  }

  private boolean hasRejection(Code code) {
    return rejectionsByLine.values().stream()
        .anyMatch(rejection -> code.name().equals(rejection.get("code")));
  }

  private void addRejection(Rejection rejection, @Nullable List<@Nullable Object> values) {
    rejectionsByLine.put(rejection.line(), describeRejection(rejection, values));
  }

  private Map<String, Object> describeRejection(
      Rejection rejection, @Nullable List<@Nullable Object> values) {
    Source source = producer.getSource().omitAssignedField();
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("line", rejection.line());
    body.put("code", rejection.code());
    body.put("reason", rejection.reason());
    SealSpec seal = source.seal();
    if (values != null && seal != null && rejection.code().equals(Code.WINDOW_SEALED.name())) {
      List<Integer> fields = new ArrayList<>(seal.keyFields());
      SealKey key = SealKey.ofValues(fields.stream().map(values::get).toList());
      if (seal.isTimed()) {
        fields.add(seal.timeField());
      }
      Map<String, Object> partition = new LinkedHashMap<>();
      for (int index : fields) {
        Field field = source.schema().getField(index);
        Object value = Objects.requireNonNull(values.get(index));
        partition.put(
            field.name(),
            field.type().isTimestamp() ? ValueText.formatValue(field.type(), value) : value);
      }
      body.put("partition", partition);
      body.put(
          "sealed_before",
          ProducerEndpoints.formatSealedTime(producer.getSealedRegion().getTime(key)));
    }
    return body;
  }
}
