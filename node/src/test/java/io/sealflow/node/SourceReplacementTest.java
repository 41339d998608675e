package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.ConnectorProducer;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.Principal.Role;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replacements that add, change or remove a source while producers use it. */
class SourceReplacementTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String FIELDS =
      "fields: {time: timestamp}, seal: [time], session_timeout: never";
  private static final String EVENTS = "events: {" + FIELDS + ", producers: 1}";

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster = AssembledCluster.startCompact(simulation);
  private final SealflowClient client = cluster.connect(simulation.addClient());
  private final ReplacementClient replacements = new ReplacementClient(client);

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6, 8, 10, 15, 20, 500})
  void sessionAndRemovalOfItsSourceExcludeEachOther(int delayMillis) {
    deployPipeline(EVENTS + ", refunds: {" + FIELDS + ", producers: 1}", "events, refunds");
    CompletableFuture<?> replacement = startReplacement(EVENTS, "events");
    simulation.runFor(Duration.ofMillis(delayMillis));

    CompletableFuture<?> opening = client.openProducer(ProducerOptions.of("refunds", "0"));
    simulation.runUntil(() -> replacement.isDone() && opening.isDone(), TIMEOUT);

    assertThat(opening.isCompletedExceptionally())
        .isNotEqualTo(replacement.isCompletedExceptionally());
  }

  @Test
  void changedSealLeadAppliesToAnOpenSession() {
    deployPipeline(EVENTS, "events");
    Producer producer =
        waitFor(
            cluster
                .connect(simulation.addClient(new Principal(Role.PRODUCER, "events/0")))
                .openProducer(ProducerOptions.of("events", "0")));
    long sealTime = client.getLoop().getWallClockMillis() + Duration.ofDays(20).toMillis();

    waitFor(
        startReplacement(EVENTS.replace("producers", "max_seal_lead: 1h, producers"), "events"));
    assertThatThrownBy(() -> waitFor(producer.seal(sealTime)))
        .hasMessageContaining("max_seal_lead");

    assertThat(waitFor(producer.send(List.of(sealTime - 1)))).isZero();

    waitFor(startReplacement(EVENTS, "events"));
    simulation.runFor(Duration.ofSeconds(1));
    waitFor(producer.seal(sealTime));
  }

  @Test
  void retentionOfASourceChangesWithoutANewVersion() {
    String retained = EVENTS.replace("producers", "retention: 30d, producers");
    deployPipeline(retained, "events");
    assertVersionAndRetention(1, Duration.ofDays(30));

    waitFor(startReplacement(EVENTS, "events"));
    assertVersionAndRetention(1, Duration.ZERO);
    assertThat(checkChange(EVENTS, "events").isIdentical()).isTrue();

    waitFor(startReplacement(retained.replace("30d", "2h"), "events"));
    assertVersionAndRetention(1, Duration.ofHours(2));

    waitFor(startReplacement(retained.replace("30d", "5d, max_seal_lead: 1h"), "events"));
    assertVersionAndRetention(2, Duration.ofDays(5));
  }

  private void assertVersionAndRetention(int versionNumber, Duration retention) {
    var versions = waitFor(replacements.getStatus()).getVersions();
    assertThat(versions.getActive().number()).isEqualTo(versionNumber);
    assertThat(versions.topology().sources().getFirst().retentionMillis())
        .isEqualTo(retention.toMillis());
  }

  @Test
  void activationThatExceedsAMetadataChangeIsCancelled() {
    deployPipeline(EVENTS, "events");
    String sources =
        IntStream.range(0, 12)
            .mapToObj(index -> "added_" + index + ": {fields: {id: int64}, producers: 65536}")
            .collect(Collectors.joining(", "));

    assertThatThrownBy(() -> waitFor(startReplacement(EVENTS + ", " + sources, "events")))
        .hasMessageContaining("the limit is 16777216");

    assertThat(waitFor(replacements.getStatus()).replacement().phase().isFinished()).isTrue();
  }

  @Test
  void closedKeysThatExceedAMetadataChangeAllowAReplacement() {
    String source = "events: {fields: {key: string}, seal: [key], producers: 1}";
    deployPipeline(source, "events");
    Producer producer = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
    for (int index = 0; index < 90; index++) {
      waitFor(
          producer.seal(
              List.of(KeyRange.of(SealKey.ofValues(List.of(index + "x".repeat(100_000))))),
              SealMap.CLOSED));
      simulation.runFor(Duration.ofMillis(200));
    }

    waitFor(
        startReplacement(
            source.replace("producers", "session_timeout: never, producers"), "events"));

    assertThat(waitFor(replacements.getStatus()).versions().getLast().number()).isEqualTo(2);
  }

  @Test
  void replacedGroupStopsHoldingWindowsOpen() {
    deployPipeline(createEvents("[old-0]"), "events");
    Producer previous =
        waitFor(client.openProducer(ProducerOptions.of("events", "old-0").withoutSessionTimeout()));
    waitFor(previous.send(List.of(5L)));
    previous.abort();

    waitFor(startReplacement(createEvents("{new: {members: 2}}"), "events"));
    waitFor(waitFor(client.openProducer(ProducerOptions.of("events", "new-0"))).seal(100));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(getMembers()).containsExactly("new-0", "new-1");
    assertThat(explainSeal().closedBefore()).isEqualTo(SealMap.OPEN);

    waitFor(waitFor(client.openProducer(ProducerOptions.of("events", "new-1"))).seal(100));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(explainSeal().closedBefore()).isEqualTo(100);
  }

  @Test
  void nameThatAReplacementDropsDoesNotRejoinWithItsToken() {
    deployPipeline(createEvents("{web: {members: [a, b]}}"), "events");
    ProducerOptions options = ProducerOptions.of("events", "a");
    ConnectorProducer opened =
        waitFor(client.openProducer(options, new SessionStart.ProxiedOpening(null)));
    waitFor(startReplacement(createEvents("{web: {members: [b]}}"), "events"));
    simulation.runFor(Duration.ofSeconds(2));

    var continued =
        client.openProducer(options, new SessionStart.Continuation(opened.getSessionToken()));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(continued.exceptionNow()).hasMessageContaining("has been removed");
    assertThat(getMembers()).containsExactly("b");
  }

  @Test
  void replacementChangesOnlyTheNamesThatItAddsOrDrops() {
    deployPipeline(createEvents("{web: {members: [a, b, c]}}"), "events");
    waitFor(client.getAdminClient().removeProducer("events", "a"));
    waitFor(
        startReplacement(createEvents("{web: {members: [a, b]}, jobs: {members: [d]}}"), "events"));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(getMembers()).containsExactly("b", "d");

    waitFor(client.openProducer(ProducerOptions.of("events", "c")));
    waitFor(client.getAdminClient().removeProducer("events", "d"));
    waitFor(startReplacement(createEvents("[a, d, e]"), "events"));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(getMembers()).containsExactly("c", "e");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time: timestamp, fee: {type: int64, optional: true}",
        "time: {type: timestamp, unit: s}",
        "time: {type: timestamp, time_zone: Europe/Berlin}",
        "time: {type: timestamp, path: event.time}"
      })
  void changedInputFencesOnlyTheSessionsOfGateways(String fields) {
    deployPipeline(EVENTS, "events");
    Producer direct = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
    Producer proxied = waitFor(openProxiedSession());
    String changed = EVENTS.replace("time: timestamp", fields);

    waitFor(startReplacement(changed, "events"));

    assertThatThrownBy(() -> waitFor(proxied.send(List.of(1L))))
        .hasMessageContaining("PRODUCER_FENCED");
    assertThat(waitFor(direct.send(List.of(1L)))).isZero();
    Producer reopened = waitFor(openProxiedSession());
    assertThat(reopened.getSource().getInputRevision()).isOne();
    waitFor(
        startReplacement(changed.replace("producers", "max_seal_lead: 1h, producers"), "events"));
    assertThat(waitFor(reopened.send(List.of(1L)))).isZero();
  }

  @Test
  void noGatewaySessionThatOpensDuringAReplacementKeepsTheEarlierInput() {
    deployPipeline(EVENTS, "events");
    CompletableFuture<?> replacement =
        startReplacement(EVENTS.replace("timestamp", "{type: timestamp, unit: s}"), "events");
    List<CompletableFuture<ConnectorProducer>> openings = new ArrayList<>();
    while (!replacement.isDone()) {
      openings.add(
          client.openProducer(
              ProducerOptions.of("events", "http-" + openings.size()),
              new SessionStart.Continuation(null)));
      simulation.runFor(Duration.ofMillis(10));
    }
    waitFor(replacement);

    Map<Integer, Set<Boolean>> savedByRevision = new HashMap<>();
    for (CompletableFuture<ConnectorProducer> opening : openings) {
      Producer producer = waitFor(opening);
      savedByRevision
          .computeIfAbsent(producer.getSource().getInputRevision(), _ -> new HashSet<>())
          .add(waitFor(producer.send(List.of(1L)).handle((_, failure) -> failure == null)));
    }
    assertThat(savedByRevision).isEqualTo(Map.of(0, Set.of(false), 1, Set.of(true)));
  }

  private CompletableFuture<ConnectorProducer> openProxiedSession() {
    return client.openProducer(
        ProducerOptions.of("events", "http"), new SessionStart.Continuation(null));
  }

  private static String createEvents(String producers) {
    return "events: {" + FIELDS + ", producers: " + producers + "}";
  }

  private SealExplanation explainSeal() {
    return waitFor(client.getAdminClient().explainSeal("events", null, SealMap.CLOSED));
  }

  private List<String> getMembers() {
    return explainSeal().producers().stream()
        .filter(producer -> producer.state() == ProducerRecord.State.MEMBER)
        .map(SealExplanation.ProducerStatus::name)
        .toList();
  }

  private void deployPipeline(String sources, String sinks) {
    Bundle bundle = createBundle(sources, sinks);
    waitFor(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    waitFor(client.getAdminClient().waitUntilReady(TIMEOUT));
  }

  private CheckedChange checkChange(String sources, String sinks) {
    var status = waitFor(replacements.getStatus());
    Bundle active = waitFor(client.getAdminClient().downloadBundle(status.deployment()));
    return CheckedChange.check(
        status, active, createBundle(sources, sinks), CheckedChange.Overrides.NONE);
  }

  private CompletableFuture<?> startReplacement(String sources, String sinks) {
    return replacements.replace(checkChange(sources, sinks).change(), Duration.ofSeconds(20));
  }

  private static Bundle createBundle(String sources, String sinks) {
    return Bundles.create(
        "{pipeline: test, sources: {%s}, sinks: [%s]}".formatted(sources, sinks), Map.of());
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
