package io.sealflow.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.client.SinkTable;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.lookup.LookupMessages;
import io.sealflow.protocol.lookup.LookupMessages.Lookup;
import io.sealflow.protocol.lookup.LookupMessages.LookupRefusal;
import io.sealflow.protocol.lookup.LookupMessages.LookupReply;
import io.sealflow.protocol.lookup.LookupMessages.Reason;
import io.sealflow.protocol.lookup.TableCodec;
import io.sealflow.protocol.lookup.TableLayout;
import io.sealflow.protocol.lookup.TablePosition;
import io.sealflow.protocol.wire.Message;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one replica of a table answers to a client that has no earlier position to require. */
class TableFaultTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final SimulatedPipeline PIPELINE =
      SimulatedPipeline.compile(
          new SimulatedPipeline.Variant(false, false, false, false, false, 1, true)
              .withTableCount(4));

  private final List<Message> replies = new ArrayList<>();
  private Simulation simulation;
  private ClusterSimulation run;
  private SimulatedClient process;
  private TableLayout totals;
  private List<SimulatedNode> replicas;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aReplicaThatIsCutOffFromTheOtherNodesRefuses(long seed) {
    startCluster(seed);
    SimulatedNode replica = replicas.getFirst();
    for (SimulatedNode other : simulation.getNodes()) {
      if (!other.equals(replica)) {
        simulation.getNetwork().cut(other.getAddress(), replica.getAddress());
      }
    }
    simulation.runFor(Duration.ofMillis(1001));
    assertThat(askReplica(replica)).isEqualTo(new LookupRefusal(0, Reason.LAGGING));
    simulation.getNetwork().heal();
    run.waitUntil("an answer", () -> askReplica(replica) instanceof LookupReply);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aResumedReplicaAnswersOnlyOnceItHasCaughtUp(long seed) {
    startCluster(seed);
    replicas.getFirst().pause();
    simulation.runFor(Duration.ofSeconds(3));
    TablePosition position = ((LookupReply) askReplica(replicas.getLast())).position();
    simulation.runFor(Duration.ofSeconds(1));
    replicas.getFirst().resume();
    assertThat(awaitAnswer(replicas.getFirst()).position().hasEntriesOf(position)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void replicasThatAllRestartFromCheckpointsDoNotConfirmEachOther(long seed) {
    startCluster(seed);
    TablePosition position = ((LookupReply) askReplica(replicas.getFirst())).position();
    simulation.getNodes().forEach(SimulatedNode::losePower);
    simulation.getNodes().forEach(SimulatedNode::restart);
    assertThat(awaitAnswer(replicas.getFirst()).position().hasEntriesOf(position)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void lookupsTakeUnder25MillisecondsWhileAnyOneReplicaIsPaused(long seed) {
    startCluster(seed);
    SinkTable table = openTable(SimulatedPipeline.TOTALS);
    for (SimulatedNode replica : replicas) {
      replica.pause();
      for (int count = 0; count < 20; count++) {
        simulation.runUntilDone(table.lookUpKey(1L), Duration.ofMillis(25));
        simulation.runFor(Duration.ofMillis(30));
      }
      replica.resume();
      simulation.runFor(Duration.ofSeconds(5));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aBacklogAtAllReplicasEndsOnceTheLoadIsBelowTheirCapacity(long seed) {
    startCluster(seed);
    SimulatedClient client = simulation.addClient();
    SinkTable table =
        run.waitFor(
                "the table", run.getCluster().connect(client).openTable(SimulatedPipeline.TOTALS))
            .withWait(TIMEOUT);
    run.waitFor("an answer", table.lookUpKey(1L));
    // Each link carries about 100 calls a second.
    for (SimulatedNode replica : replicas) {
      simulation.getNetwork().setBandwidth(client.getAddress(), replica.getAddress(), 900_000);
    }
    List<Long> keys = Collections.nCopies(1000, 1L);
    for (int count = 0; count < 1000; count++) {
      var _ = table.lookUpKeys(keys);
      simulation.runFor(Duration.ofMillis(count < 500 ? 2 : 20));
    }
    assertThat(simulation.runUntilDone(table.lookUpKeys(keys), Duration.ofMillis(100)))
        .hasSameSizeAs(keys);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void rowsExpireAfterTheirRetentionAndOthersOutliveTheirLogs(long seed) {
    startCluster(seed);
    SinkReader reader = run.getWorkload().getReaders().getFirst();
    int holdCount = reader.getRows("holds").size();
    run.waitUntil("a hold", () -> reader.getRows("holds").size() > holdCount);
    Object key = reader.getRows("holds").getLast().get(0);
    SinkTable holds = openTable("holds").withCursor(reader.getCursor("holds"));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(run.waitFor("the hold", holds.lookUpKey(key)).isPresent()).isTrue();

    run.finishInputs();
    run.waitUntilRead();
    // The repeated lookups keep the record in the replica's cache while it expires.
    for (int second = 0; second < 20; second++) {
      var _ = holds.lookUpKey(key);
      simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(run.waitFor("the hold", holds.lookUpKey(key)).isPresent()).isFalse();
    LogId log = reader.getBatches(SimulatedPipeline.TOTALS).getLast().getEntry().log();
    assertThat(run.getMetadata().getTruncationOffset(log))
        .isGreaterThan(reader.getBatches(SimulatedPipeline.TOTALS).getLast().getEntry().offset());
    assertThat(
            run.waitFor("the total", openTable(SimulatedPipeline.TOTALS).lookUpKey(key))
                .isPresent())
        .isTrue();
  }

  private void startCluster(long seed) {
    simulation = new Simulation(seed);
    run = new ClusterSimulation(simulation, PIPELINE);
    run.startPipeline();
    process = simulation.addClient();
    process.getNetwork().setHandler(LookupReply.class, (_, reply) -> replies.add(reply));
    process.getNetwork().setHandler(LookupRefusal.class, (_, refusal) -> replies.add(refusal));
    simulation.runFor(Duration.ofSeconds(4));
    totals =
        requireNonNull(TableLayout.find(run.getMetadata().getVersions(), SimulatedPipeline.TOTALS));
    replicas =
        run.getMetadata().getShardNodes(totals.stage(), 0).stream()
            .map(simulation::getNode)
            .toList();
    replicas.forEach(this::awaitAnswer);
  }

  private SinkTable openTable(String sink) {
    return run.waitFor(
        "the table", run.getCluster().connect(simulation.addClient()).openTable(sink));
  }

  private LookupReply awaitAnswer(SimulatedNode replica) {
    long deadlineNanos = simulation.getElapsedNanos() + TIMEOUT.toNanos();
    while (simulation.getElapsedNanos() < deadlineNanos) {
      if (askReplica(replica) instanceof LookupReply reply) {
        return reply;
      }
    }
    throw new AssertionError(replica + " did not answer within " + TIMEOUT);
  }

  /** Returns null if the replica is silent. */
  private @Nullable Message askReplica(SimulatedNode replica) {
    byte[] key =
        TableCodec.encodeKey(
            List.of(Column.of(FieldType.INT64, new long[] {1})), 0, new WireWriter());
    Lookup lookup =
        new Lookup(
            0,
            SimulatedPipeline.TOTALS,
            totals.stage(),
            0,
            List.of(key),
            TablePosition.START,
            LookupMessages.NOT_COMPLETE,
            0);
    replies.clear();
    process
        .getLoop()
        .execute(() -> process.getNetwork().getPeer(replica.getAddress()).send(lookup));
    return simulation.tryRunUntil(() -> !replies.isEmpty(), Duration.ofMillis(50))
        ? replies.getFirst()
        : null;
  }
}
