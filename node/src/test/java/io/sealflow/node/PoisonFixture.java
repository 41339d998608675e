package io.sealflow.node;

import static io.sealflow.node.PoisonJars.createJar;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/** A simulated cluster that runs the component of {@link PoisonJars}. */
abstract class PoisonFixture {
  static final long HOUR = 3_600_000;
  static final long POISON_ID = 13;
  static final int LOAD_EVENT_COUNT = 300;
  static final String PIPELINE =
      """
      pipeline: poison
      sources:
        events:
          fields: {time: timestamp, id: int64}
          derived: {hour: "window(time, '1h')", bucket: id / 1000}
          seal: [hour]
          producers: %d
          session_timeout: never
      components:
        subject:
          type: custom
          class: example.Subject
          parameters: {placement: %s}
          inputs: {events: events}
          outputs: {out: {id: int64, number: int64, release: int64}}
          %s
        totals: {type: aggregate, input: events, by: [hour, id], compute: {event_count: count(*)}}
      sinks: [subject.out, totals]
      """;

  /** The number of further callbacks on a poison record that fail; one for each replica. */
  static final AtomicInteger REMAINING_FAILURES = new AtomicInteger();

  /** The ways in which a shard takes its input. */
  enum Placement {
    NONE("paths: [{from: events, to: out, label: CR}]"),
    SEAL("order_by: [id]\n    paths: [{from: events, to: out, label: OW, gate: [hour]}]"),
    FOLD(
        "paths: [{from: events, to: out, label: OW, gate: [hour], final: true, commutative: true}]"),
    ORDER("paths: [{from: events, to: out, label: OW, gate: []}]"),
    /** A fold whose key is not only a time collects its rows before it applies them. */
    KEYED_FOLD(
        "paths: [{from: events, to: out, label: OW, gate: [bucket, hour], final: true, commutative: true}]"),
    /** Emits each count of a partition, without the id. */
    CONFLUENT("paths: [{from: events, to: out, label: CW}]"),
    ORDERED_CONFLUENT("force_order: true\n    paths: [{from: events, to: out, label: CW}]");

    final String yaml;

    Placement(String yaml) {
      this.yaml = yaml;
    }
  }

  Simulation simulation;
  List<NodeSpec> nodes = ClusterLayout.DEFAULT.createNodes();
  AssembledCluster cluster;
  SealflowClient client;
  AdminClient admin;
  String pipelineTemplate = PIPELINE;
  Class<?> componentClass = PoisonJars.Counter.class;
  int producerCount = 1;
  Map<String, String> options = Map.of();
  RuleVersion rules = RuleVersion.CURRENT;
  CheckedChange.Overrides overrides = CheckedChange.Overrides.NONE;
  Producer producer;

  CheckedChange checkChange(Placement placement, int release) {
    return checkChange(createBundle(placement, release));
  }

  CheckedChange checkChange(Bundle bundle) {
    VersionStatus status = await(new ReplacementClient(client).getStatus());
    return CheckedChange.check(
        status, await(admin.downloadBundle(status.deployment())), bundle, overrides);
  }

  void replacePipeline(Placement placement, int release) {
    CheckedChange checked = checkChange(placement, release);
    assertThat(checked.refusals()).isEmpty();
    await(
        new ReplacementClient(client).replace(checked.change(), ReplacementClient.DEFAULT_TIMEOUT));
  }

  Bundle createBundle(Placement placement, int release) {
    String text = pipelineTemplate.formatted(producerCount, placement, placement.yaml);
    return Bundles.create(
        new PipelineFiles("pipeline.yaml", text, Map.of(), rules),
        List.of(createJar(componentClass, release)),
        options);
  }

  static boolean isPoison(long id) {
    return id == POISON_ID || id == 250 || id == 251;
  }

  AssembledCluster createCluster() {
    return new AssembledCluster(simulation, nodes);
  }

  void deployPipeline(Placement placement, int failureCount, long seed, int release) {
    simulation = new Simulation(seed);
    cluster = createCluster();
    client = cluster.connect(simulation.addClient());
    admin = client.getAdminClient();
    REMAINING_FAILURES.set(failureCount);
    Bundle bundle = createBundle(placement, release);
    await(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
  }

  void sendHour(int hour) {
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.range(10L * hour, 10L * hour + 10)
        .forEach(id -> events.addRow(List.of(hour * HOUR, id)));
    await(producer.sendBatch(events.build()));
    await(producer.seal((hour + 1) * HOUR));
    simulation.runFor(Duration.ofSeconds(10));
  }

  String getFirstAlarmRecordId() {
    return getAlarms().getFirst().replaceAll(".*(?:skip-record|record id) (\\w+).*", "$1");
  }

  void skipRecord() {
    String id = getFirstAlarmRecordId();
    await(admin.skipRecord(id));
    await(admin.skipRecord(id));
    simulation.runFor(Duration.ofSeconds(5));
  }

  List<String> getAlarms() {
    return await(admin.getStatus()).alarms().stream().map(ClusterStatus.Alarm::message).toList();
  }

  List<SimulatedNode> getWorkers() {
    return simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
        .toList();
  }

  List<Object> readColumn(String sink, String column) {
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of(sink)));
    List<Object> values = new ArrayList<>();
    simulation.runFor(Duration.ofSeconds(2));
    for (SinkBatch batch; (batch = HourlyTotalsJob.pollBatch(consumer)) != null; ) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        values.add(batch.getColumn(column).getObject(row));
      }
    }
    return values;
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, Duration.ofMinutes(2));
  }

  void startProducer(Placement placement, int release) {
    deployPipeline(placement, 0, 1, release);
    producer = await(client.openProducer(ProducerOptions.of("events", "0")));
  }
}
