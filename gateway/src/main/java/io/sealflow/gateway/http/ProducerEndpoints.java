package io.sealflow.gateway.http;

import io.sealflow.api.FieldType;
import io.sealflow.client.ConnectorProducer;
import io.sealflow.client.SealflowClient;
import io.sealflow.gateway.format.InputFormatException;
import io.sealflow.gateway.format.RecordInput;
import io.sealflow.model.text.ValueText;
import io.sealflow.protocol.control.ProducerRequests.ProducerDescription;
import io.sealflow.protocol.control.ProducerRequests.ProducerPosition;
import io.sealflow.protocol.control.RequestNames;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.log.SessionToken;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The endpoints of producers. */
final class ProducerEndpoints {
  private static final long MAX_SEQUENCE = 999_999_999_999_999_999L;
  private static final long ABSENT = -1;
  private static final Duration TOPOLOGY_TIMEOUT = Duration.ofSeconds(5);

  /** A value of a seal request, as a JSON node, a key, a range and an interval. */
  private static final long BYTES_PER_SEAL_VALUE = 256;

  private static final long COPIES_PER_SEAL_BYTE = 3;

  private final EventPermits eventPermits;
  private final SealflowClient client;
  private final ProducerSessions sessions;
  private final LeaderProbe leaderProbe;
  private final MemorySemaphore memory;
  private final FailFastSemaphore controllerPermits;

  ProducerEndpoints(
      SealflowClient client,
      MemorySemaphore memory,
      FailFastSemaphore controllerPermits,
      EventPermits eventPermits) {
    this.eventPermits = eventPermits;
    this.controllerPermits = controllerPermits;
    this.memory = memory;
    this.client = client;
    leaderProbe = new LeaderProbe(client.getAdminClient());
    sessions = new ProducerSessions(client, controllerPermits, leaderProbe);
  }

  /** Adds no member and fences no session. */
  void describeProducer(Request request, String sourceName, String name) throws IOException {
    authorizeProducer(request, sourceName, name);
    ProducerPosition position;
    try (var _ = controllerPermits.acquirePermit()) {
      position = client.getAdminClient().getProducerPosition(sourceName, name).join();
    }
    Map<String, Object> body = describeProgress(position.lastSequence(), position.sealedBefore());
    if (!position.isMember()) {
      body.put("member", false);
    }
    if (position.epoch() > 0) {
      body.put("epoch", position.epoch());
    }
    request.sendJson(200, body);
  }

  private ProducerDescription fetchDescription(String sourceName, String name) {
    try (var _ = controllerPermits.acquirePermit()) {
      return client.getAdminClient().describeProducer(sourceName, name).join();
    }
  }

  void openSession(Request request, String sourceName, String name) throws IOException {
    authorizeProducer(request, sourceName, name);
    long previousEpoch = request.getNumber("previous_epoch", ABSENT, MAX_SEQUENCE);
    sessions.runTask(
        request,
        sourceName,
        name,
        new SessionStart.ProxiedOpening(previousEpoch == ABSENT ? null : previousEpoch),
        (producer, _) -> {
          Map<String, Object> body = describeProgress(producer);
          body.put("epoch", producer.getSessionToken().epoch());
          body.put("session", producer.getSessionToken().toString());
          request.sendJson(200, body);
        });
  }

  private static SessionStart parseContinuation(Request request) {
    String token = request.getParameter("session");
    return new SessionStart.Continuation(token == null ? null : SessionToken.parse(token));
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
    SessionStart start = parseContinuation(request);
    sessions.endOutdatedSession(request, source, name);
    sessions.runTask(
        request,
        sourceName,
        name,
        start,
        (producer, withdrawal) -> {
          requireResend(producer);
          long before = seal.parseTime(producer.getSource());
          SealMap previous = producer.getSealedRegion();
          (ranges == null ? producer.seal(before) : producer.seal(ranges, before)).join();
          if (producer.getSealedRegion().equals(previous) && !isDeclared(source, name)) {
            withdrawal.run(true);
          }
          request.sendJson(200, describeProgress(producer));
        });
  }

  private static boolean isDeclared(Source source, String name) {
    return source.listProducerGroups().stream().anyMatch(group -> group.members().contains(name));
  }

  void saveEvents(Request request, String sourceName, String name) throws IOException {
    Source source = authorizeProducer(request, sourceName, name);
    long firstSequence = request.getNumber("first_sequence", ABSENT, MAX_SEQUENCE);
    if (firstSequence == ABSENT) {
      throw new IllegalArgumentException(
          "first_sequence is required, so that a repeated request saves nothing twice;"
              + " pass next_sequence of the previous response, or of a PUT of the producer");
    }
    SessionStart start = parseContinuation(request);
    long byteCount = EventsBody.estimateBytes(request, source);
    request.reserveMemoryWithoutPermit(memory, byteCount);
    long unreservedBytes = memory.isExempt(byteCount) ? byteCount : 0;
    EventsBody body = parseBody(request, source, name, firstSequence);
    sessions.endOutdatedSession(request, source, name);
    sessions.runTask(
        request,
        sourceName,
        name,
        start,
        (producer, withdrawal) -> {
          if (firstSequence > producer.getLastSavedSequence() + 1) {
            requireResend(producer);
          }
          // The local metadata may have missed a replacement that the session knows.
          Source current = producer.getSource();
          boolean isLegacyRetry = firstSequence < producer.getLegacySequenceCount();

          boolean isEarlierRetry = producer.findEarlierDefinition(firstSequence) != null;
          EventsBody records =
              body.withSchema(RecordInput.getInputSchema(current, isLegacyRetry, isEarlierRetry));
          eventPermits.runWithPermit(
              request,
              producer,
              unreservedBytes,
              () -> {
                request.checkCredential();
                EventsOutcome outcome = EventsOutcome.sendRecords(records, producer, firstSequence);
                if (records.getLastParsedLine() < 0) {
                  // The records may be valid under a replacement that has fenced the session.
                  producer.confirmSession().join();
                }
                if (!outcome.hasSavedRecord()) {
                  withdrawal.run(outcome.hasLateRecord());
                }
                outcome.sendResponse(request);
              });
        });
  }

  private static void requireResend(ConnectorProducer producer) {
    if (ProducerSessions.isResendRequired(producer)) {
      throw new HttpFailure(
          409,
          "PRODUCER_FENCED",
          "the cluster has been restored from its archive; resend the events from the sequence number %d on, or open the producer with a PUT to skip them"
              .formatted(producer.getLastSavedSequence() + 1));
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
    // The local metadata outlasts an outage of the leader, but may have missed a replacement.
    return findSource(client.submit(() -> client.getMetadata().getTopology()).join(), sourceName)
        .or(() -> findSource(fetchTopology(), sourceName))
        .orElseThrow(
            () ->
                new HttpFailure(
                    404, "NOT_FOUND", "the pipeline has no source '" + sourceName + "'"));
  }

  private static Optional<Source> findSource(@Nullable Topology topology, String name) {
    return Optional.ofNullable(topology).stream()
        .flatMap(known -> known.sources().stream())
        .filter(source -> source.name().equals(name))
        .findFirst();
  }

  private Topology fetchTopology() {
    try (var _ = controllerPermits.acquirePermit()) {
      return client
          .getAdminClient()
          .getStatus(TOPOLOGY_TIMEOUT)
          .join()
          .requireDeployment()
          .topology();
    }
  }

  private static Map<String, Object> describeProgress(ConnectorProducer producer) {
    return describeProgress(
        producer.getLastSavedSequence(), producer.getSealedRegion().getMinTime());
  }

  private static Map<String, Object> describeProgress(long lastSequence, long sealedBefore) {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("next_sequence", lastSequence + 1);
    body.put("sealed_before", formatSealedTime(sealedBefore));
    return body;
  }

  static String formatSealedTime(long time) {
    if (time == SealMap.OPEN || time == SealMap.CLOSED) {
      return time == SealMap.OPEN ? "start" : "end";
    }
    return ValueText.formatValue(FieldType.TIMESTAMP, time);
  }
}
