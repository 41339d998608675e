package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.logclient.control.MetadataFollower;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.control.CallMessages.CallStamp;
import io.sealflow.protocol.control.CallMessages.StaleStamp;
import io.sealflow.protocol.control.SubscriptionRequests.GetSubscription;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.Principal.Role;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Clients with restricted credentials send what they may not, and what no real client sends. */
class UntrustedClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int FUZZED_MESSAGE_COUNT = 20_000;

  private Simulation simulation;
  private AssembledCluster cluster;
  private HourlyTotalsJob job;
  private MessageFuzzer fuzzer;

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("sealflow.seedCount", 3));
  }

  @Test
  void refusesAProducerEverythingButItsOwnLog() {
    startJob(1);
    SealflowClient client = cluster.connect(addClient(Role.PRODUCER, "events/0"));
    AdminClient admin = client.getAdminClient();
    Bundle bundle = Bundles.create(HourlyTotalsJob.PIPELINE, Map.of());

    assertRefused(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    assertRefused(admin.removeProducer("events", "1"));
    assertRefused(admin.sealSource("events", SealMap.FULL));
    assertRefused(admin.setDraining("node-1", true));
    assertRefused(client.openProducer(ProducerOptions.of("events", "1")));
    CompletableFuture<Object> subscription = new CompletableFuture<>();
    client
        .getControllerClient()
        .call(
            new GetSubscription("totals", "stolen", true),
            TIMEOUT,
            subscription::complete,
            subscription::completeExceptionally);
    assertRefused(subscription);
    job.produceHour();
    job.verifySinks();
  }

  @Test
  void servesAProducerNoRecordsOfLogs() {
    startJob(1);
    SealflowClient client = cluster.connect(addClient(Role.PRODUCER, "events/0"));
    ClusterMetadata metadata =
        new MetadataFollower(
                client.getLoop(),
                client.getNetwork(),
                client.getControllerClient(),
                MetadataScope.READER)
            .getMetadata();

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(metadata.getWrittenLogs()).isEmpty();
  }

  /** This client does not know its own limits, so only the nodes enforce them. */
  @Test
  void servesALimitedConsumerNeitherOtherSinksNorTheLogsOfProducers() {
    startJob(1);
    SealflowClient client =
        cluster.connect(
            simulation.addClient(new Principal(Role.CONSUMER, "reader", List.of("holds"))));
    ClusterMetadata unlimited = client.getMetadata();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(unlimited.getVersion()).isZero();
    assertRefused(client.getAdminClient().explainSeal("events", null, SealMap.CLOSED));
    assertRefused(client.getAdminClient().getProblems(TIMEOUT));
    assertRefused(client.getAdminClient().deleteSubscription("totals", "any"));

    SimulatedClient reader =
        simulation.addClient(new Principal(Role.CONSUMER, "reader", List.of("holds")));
    ClusterMetadata metadata =
        new MetadataFollower(
                reader.getLoop(),
                reader.getNetwork(),
                cluster.connect(reader).getControllerClient(),
                MetadataScope.SINK_READER)
            .getMetadata();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(metadata.getWrittenLogs())
        .noneMatch(log -> log.id().group().kind() == LogGroup.Kind.SOURCE);
    assertThat(countServedChunks(reader, metadata.getVersions().getSinkLogs("totals").getFirst()))
        .isZero();
    assertThat(countServedChunks(reader, metadata.getVersions().getSinkLogs("holds").getFirst()))
        .isPositive();
  }

  @Test
  void refusesAConsumerToProduce() {
    startJob(1);
    SealflowClient client = cluster.connect(addClient(Role.CONSUMER, "*"));

    assertRefused(client.openProducer(ProducerOptions.of("events", "0")));
    assertRefused(client.getAdminClient().addProducer("events", "new"));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsOutputsCorrectAndUnreadWhileAForeignProducerSendsFuzzedMessages(long seed) {
    startJob(seed);
    SimulatedClient producer = addClient(Role.PRODUCER, "other/0");
    List<Message> leakedData = new ArrayList<>();
    producer.getNetwork().setHandler(FeedMessages.Data.class, (_, data) -> leakedData.add(data));
    sendFuzzedMessages(producer);

    job.produceHour();
    job.verifySinks();
    assertThat(leakedData).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsOutputsCorrectWhileAConsumerSendsFuzzedMessages(long seed) {
    startJob(seed);
    sendFuzzedMessages(addClient(Role.CONSUMER, "consumer"));

    job.produceHour();
    job.verifySinks();
  }

  /** A producer can spoil its own log, so only the survival of the nodes is required. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsNodesRunningWhileAMemberSendsFuzzedMessages(long seed) {
    startJob(seed);
    sendFuzzedMessages(addClient(Role.PRODUCER, "events/0"));
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(simulation.getNodes()).allMatch(SimulatedNode::isRunning);
  }

  /** Runs one hour of the job, and records its traffic for the fuzzer. */
  private void startJob(long seed) {
    simulation = new Simulation(seed);
    fuzzer = new MessageFuzzer(simulation.getRandom());
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              fuzzer.recordMessage(message);
              return true;
            });
    cluster = AssembledCluster.startCompact(simulation);
    job = cluster.deployJob();
    job.produceHour();
    job.verifySinks();
    simulation.getNetwork().setFilter((_, _, _) -> true);
  }

  private int countServedChunks(SimulatedClient reader, LogId log) {
    List<Message> chunks = new ArrayList<>();
    simulation
        .getNetwork()
        .setFilter(
            (_, target, message) -> {
              if (target == reader.getAddress() && message instanceof FeedMessages.Data) {
                chunks.add(message);
              }
              return true;
            });
    long streamId = log.group().index();
    var start = new FeedMessages.Positions(log.group(), new int[] {log.index()}, new long[] {0});
    var poll =
        new FeedMessages.Poll(
            List.of(new FeedMessages.OpenStream(streamId, new FeedView.Entries(), start)),
            List.of(new FeedMessages.Demand(streamId, 0, 1 << 20, List.of(), true)),
            1);
    simulation
        .getNodes()
        .forEach(node -> reader.getNetwork().getPeer(node.getAddress()).send(poll));
    simulation.runFor(Duration.ofSeconds(2));
    return chunks.size();
  }

  private SimulatedClient addClient(Role role, String name) {
    return simulation.addClient(new Principal(role, name));
  }

  private void sendFuzzedMessages(SimulatedClient client) {
    Map<Long, byte[]> requests = new HashMap<>();
    client
        .getNetwork()
        .setHandler(
            StaleStamp.class,
            (leader, stale) ->
                leader.send(
                    new Call(
                        stale.callId(),
                        stale.current(),
                        CallStamp.NONE,
                        requests.getOrDefault(stale.callId(), new byte[0]))));
    for (int index = 0; index < FUZZED_MESSAGE_COUNT; index++) {
      Message message = fuzzer.createMessage();
      if (message instanceof ControlRequest<?>) {
        byte[] request = MessageFuzzer.encodeMessage(message);
        requests.put((long) index, request);
        message = new Call(index, CallStamp.NONE, CallStamp.NONE, request);
      }
      for (SimulatedNode node : simulation.getNodes()) {
        client.getNetwork().getPeer(node.getAddress()).send(message);
      }
      simulation.runFor(Duration.ofMillis(1));
    }
  }

  private void assertRefused(CompletableFuture<?> result) {
    assertThatThrownBy(() -> simulation.runUntilDone(result, TIMEOUT))
        .hasMessageContaining("may not");
  }
}
