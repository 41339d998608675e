package io.sealflow.gateway.http;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.gateway.RecordSender;
import io.sealflow.gateway.format.InputFormatException;
import io.sealflow.gateway.format.ParsedRows.Rejection;
import io.sealflow.gateway.format.RecordInput;
import io.sealflow.gateway.http.ProducerSessions.Mode;
import io.sealflow.model.text.ValueText;
import io.sealflow.protocol.control.ProducerRequests.ProducerDescription;
import io.sealflow.protocol.control.RequestNames;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The endpoints of producers. */
final class ProducerEndpoints {
  private static final long MAX_SEQUENCE = 999_999_999_999_999_999L;
  private static final long ABSENT = -1;

  /** A value of a seal request, as a JSON node, a key, a range and an interval. */
  private static final long BYTES_PER_SEAL_VALUE = 256;

  private static final long COPIES_PER_SEAL_BYTE = 3;
  private static final String WINDOW_SEALED = ProducerException.Code.WINDOW_SEALED.name();
  private static final String OUTCOME_UNKNOWN = ProducerException.Code.OUTCOME_UNKNOWN.name();

  private final EventPermits eventPermits;
  private final SealflowClient client;
  private final ProducerSessions sessions;
  private final LeaderProbe leaderProbe;
  private final MemoryPool memory;
  private final FailFastSemaphore controllerPermits;

  ProducerEndpoints(
      SealflowClient client,
      MemoryPool memory,
      FailFastSemaphore controllerPermits,
      EventPermits eventPermits) {
    this.eventPermits = eventPermits;
    this.controllerPermits = controllerPermits;
    this.memory = memory;
    this.client = client;
    leaderProbe = new LeaderProbe(client.getAdminClient());
    sessions = new ProducerSessions(client, controllerPermits, leaderProbe);
  }

  /** Adds no member. A member's exact progress is known only after its session has been fenced. */
  void describeProducer(Request request, String sourceName, String name) throws IOException {
    authorizeProducer(request, sourceName, name);
    var description = fetchDescription(sourceName, name);
    if (description.isMember()) {
      ProducerOptions options = ProducerSessions.createOptions(sourceName, name);
      sendProgress(
          request,
          description.hasSessionTimeout() ? options : options.withoutSessionTimeout(),
          Mode.NEW_SESSION);
    } else {
      Map<String, Object> body =
          describeProgress(description.lastSequence(), description.sealedBefore());
      body.put("member", false);
      request.sendJson(200, body);
    }
  }

  private ProducerDescription fetchDescription(String sourceName, String name) {
    try (var _ = controllerPermits.acquirePermit()) {
      return client.getAdminClient().describeProducer(sourceName, name).join();
    }
  }

  void openSession(Request request, String sourceName, String name) throws IOException {
    authorizeProducer(request, sourceName, name);
    sendProgress(request, ProducerSessions.createOptions(sourceName, name), Mode.OPENING);
  }

  private void sendProgress(Request request, ProducerOptions options, Mode mode)
      throws IOException {
    sessions.runTask(
        request, options, mode, producer -> request.sendJson(200, describeProgress(producer)));
  }

  void saveMark(Request request, String sourceName, String name) throws IOException {
    Source source = authorizeProducer(request, sourceName, name);
    long byteCount =
        request.countBodyBytes(',') * BYTES_PER_SEAL_VALUE
            + request.getBodyLength() * COPIES_PER_SEAL_BYTE;
    if (byteCount > memory.getCapacityBytes()) {
      throw new HttpFailure(
          413,
          "BODY_TOO_LARGE",
          "the seal has too many keys for this gateway's memory; send them in several requests");
    }
    request.reserveMemoryWithoutPermit(memory, byteCount);
    SealRequest seal = request.readJson(SealRequest.class);
    // An invalid request opens no session.
    var _ = seal.parseTime(source);
    List<KeyRange> ranges = seal.parseRanges(source);
    sessions.endOutdatedSession(request, source, name);
    sessions.runTask(
        request,
        ProducerSessions.createOptions(sourceName, name),
        Mode.IDEMPOTENT,
        producer -> {
          long before = seal.parseTime(producer.getSource());
          (ranges == null ? producer.seal(before) : producer.seal(ranges, before)).join();
          request.sendJson(200, describeProgress(producer));
        });
  }

  void saveEvents(Request request, String sourceName, String name) throws IOException {
    Source source = authorizeProducer(request, sourceName, name);
    long firstSequence = request.getNumber("first_sequence", ABSENT, MAX_SEQUENCE);
    if (firstSequence == ABSENT) {
      throw new IllegalArgumentException(
          "first_sequence is required, so that a repeated request saves nothing twice;"
              + " pass next_sequence of the previous response, or of a GET of the producer");
    }
    long byteCount = EventsBody.estimateBytes(request, source);
    request.reserveMemoryWithoutPermit(memory, byteCount);
    long unreservedBytes = memory.isExempt(byteCount) ? byteCount : 0;
    EventsBody body = parseBody(request, source, name, firstSequence);
    sessions.endOutdatedSession(request, source, name);
    sessions.runTask(
        request,
        ProducerSessions.createOptions(sourceName, name),
        Mode.IDEMPOTENT,
        producer -> {
          Map<Long, Map<String, Object>> rejections = new TreeMap<>();
          RecordSender sender =
              new RecordSender(
                  producer,
                  firstSequence,
                  (rejection, values) ->
                      rejections.put(
                          rejection.line(),
                          describeRejection(rejection, values, source, producer)));
          // The local metadata may have missed a replacement that the session knows.
          Source current = producer.getSource();
          boolean isLegacyRetry = firstSequence < producer.getLegacySequenceCount();
          sender.allowEmptySurplusCells(producer.getLegacySequenceCount());
          boolean isEarlierRetry = producer.findEarlierDefinition(firstSequence) != null;
          EventsBody records =
              body.withSchema(RecordInput.getInputSchema(current, isLegacyRetry, isEarlierRetry));
          eventPermits.runWithPermit(
              request,
              producer,
              unreservedBytes,
              _ -> {
                if (sessions.mayPrecedeSession(request, sourceName, name)) {
                  refuseSupersededRequest(records, producer, firstSequence);
                }
                request.checkCredential();
                records.sendRecords(sender);
              });
          sendOutcome(request, producer, sender, List.copyOf(rejections.values()));
        });
  }

  /**
   * Throws if other events have taken the first numbers of {@code body} but not its last ones. The
   * client may have abandoned it, and those events may be its last records. Saves nothing.
   */
  private static void refuseSupersededRequest(
      EventsBody body, Producer producer, long firstSequence) throws IOException {
    long nextSequence = producer.getLastSavedSequence() + 1;
    if (firstSequence >= nextSequence) {
      return;
    }
    RecordSender retries = new RecordSender(producer, firstSequence, (_, _) -> {});
    retries.allowEmptySurplusCells(producer.getLegacySequenceCount());
    retries.setEndSequence(nextSequence);
    body.sendRecords(retries);
    if (retries.hasConflict() && retries.getNextSequence() > nextSequence) {
      throw new HttpFailure(
          503,
          "UNAVAILABLE",
          "other events have used sequence numbers from first_sequence=%d on, perhaps after the request was sent; repeat the request"
              .formatted(firstSequence));
    }
  }

  /** An unreadable body opens no session, unless an earlier definition may have saved it. */
  private EventsBody parseBody(Request request, Source source, String name, long firstSequence)
      throws IOException {
    try {
      return new EventsBody(request, RecordInput.getInputSchema(source));
    } catch (InputFormatException failure) {
      EventsBody body = new EventsBody(request, RecordInput.getInputSchema(source, false, true));
      leaderProbe.awaitLeader(request, source.name(), name);
      var description = fetchDescription(source.name(), name);
      if (!description.isMember() && description.lastSequence() < firstSequence) {
        throw failure;
      }
      return body;
    }
  }

  private Source authorizeProducer(Request request, String sourceName, String name) {
    if (!request.getPrincipal().canProduce(sourceName, name)) {
      throw new HttpFailure(
          403,
          "PERMISSION_DENIED",
          request.getPrincipal() + " may not write as " + sourceName + "/" + name);
    }
    RequestNames.validateName("producer", name);
    return getTopology().sources().stream()
        .filter(source -> source.name().equals(sourceName))
        .findFirst()
        .orElseThrow(
            () ->
                new HttpFailure(
                    404, "NOT_FOUND", "the pipeline has no source '" + sourceName + "'"));
  }

  /** The local copy of the metadata follows replacements, and outlasts an outage of the leader. */
  private Topology getTopology() {
    Topology known = client.submit(() -> client.getMetadata().getTopology()).join();
    return known != null
        ? known
        : client.getAdminClient().getStatus().join().requireDeployment().topology();
  }

  private static void sendOutcome(
      Request request, Producer producer, RecordSender sender, List<Map<String, Object>> rejections)
      throws IOException {
    Map<String, Object> body = new LinkedHashMap<>();
    int status = 200;
    long nextSequence = sender.getNextSequence();
    if (!rejections.isEmpty()) {
      String code =
          sender.hasConflict()
              ? ProducerException.Code.SEQUENCE_CONFLICT.name()
              : Stream.of(OUTCOME_UNKNOWN, WINDOW_SEALED)
                  .filter(
                      name -> rejections.stream().anyMatch(each -> name.equals(each.get("code"))))
                  .findFirst()
                  .orElse(ProducerException.Code.INVALID_EVENT.name());
      // A client that replays its input must keep its numbers, or it saves the rest twice.
      if (sender.hasConflict()
          && sender.getDuplicateCount() == 0
          && rejections.stream().noneMatch(each -> OUTCOME_UNKNOWN.equals(each.get("code")))) {
        nextSequence = Math.max(nextSequence, producer.getLastSavedSequence() + 1);
      }
      status = HttpFailure.getStatus(code);
      body.put("code", code);
    }
    body.put("saved", sender.getSavedCount());
    body.put("duplicates", sender.getDuplicateCount());
    body.put("next_sequence", nextSequence);
    body.put("rejected", rejections);
    request.sendJson(status, body);
  }

  private static Map<String, Object> describeProgress(Producer producer) {
    return describeProgress(
        producer.getLastSavedSequence(), producer.getSealedRegion().getMinTime());
  }

  private static Map<String, Object> describeProgress(long lastSequence, long sealedBefore) {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("next_sequence", lastSequence + 1);
    body.put("sealed_before", formatSealedTime(sealedBefore));
    return body;
  }

  private static Map<String, Object> describeRejection(
      Rejection rejection,
      @Nullable List<@Nullable Object> values,
      Source source,
      Producer producer) {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("line", rejection.line());
    body.put("code", rejection.code());
    body.put("reason", rejection.reason());
    SealSpec seal = source.seal();
    if (values != null && seal != null && rejection.code().equals(WINDOW_SEALED)) {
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
            field.type() == FieldType.TIMESTAMP
                ? ValueText.formatValue(field.type(), value)
                : value);
      }
      body.put("partition", partition);
      body.put("sealed_before", formatSealedTime(producer.getSealedRegion().getTime(key)));
    }
    return body;
  }

  static String formatSealedTime(long time) {
    if (time == SealMap.OPEN || time == SealMap.CLOSED) {
      return time == SealMap.OPEN ? "start" : "end";
    }
    return ValueText.formatValue(FieldType.TIMESTAMP, time);
  }
}
