package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Windows wait for the producers that the restore point lacks. */
class JoinerAfterRestoreTest {
  private static final List<String> MEMBERS = List.of("0", "1", "2");
  private static final SealMap FIRST_HOUR = SealMap.ofAllKeys(3_600_000);

  private final ArchivedCluster cluster = new ArchivedCluster(42);

  @ParameterizedTest
  @CsvSource({
    "never, true, 0, false",
    "never, true, 40, true",
    "never, false, 40, false",
    "10s, true, 0, false",
    "10s, true, 0, true",
    "10s, true, 40, false",
    "10s, false, 0, false",
    "1s, false, 40, true"
  })
  void joinerThatFollowsTheLastSealCanResend(
      String sessionTimeout, boolean hasMembers, int startGapSeconds, boolean restartsNodes) {
    cluster.deployPipeline(HourlyTotalsJob.PIPELINE.replace("never", sessionTimeout));
    if (!hasMembers) {
      MEMBERS.forEach(
          name -> cluster.waitFor(cluster.client.getAdminClient().removeProducer("events", name)));
    }
    cluster.createBackup();
    cluster.restoreNodes();

    for (String name : hasMembers ? MEMBERS : List.of("earlierJoiner")) {
      cluster.simulation.runFor(Duration.ofSeconds(startGapSeconds));
      sealFirstHour(openProducer(name));
    }
    if (restartsNodes) {
      cluster.stopNodes();
      cluster.simulation.getNodes().forEach(SimulatedNode::restart);
    }
    cluster.simulation.runFor(Duration.ofSeconds(8));
    Producer joiner = openProducer("joiner");

    assertThat(cluster.waitFor(joiner.send(List.of(1000L, 1L, 1L)))).isZero();
    sealFirstHour(joiner);
    cluster.waitUntil(this::isFirstHourClosed);
  }

  @Test
  void statusAndExplanationNameTheDelayWhileItHoldsWindows() {
    cluster.deployPipeline(HourlyTotalsJob.PIPELINE.replace("never", "5m"));
    cluster.createBackup();
    cluster.restoreNodes();
    MEMBERS.forEach(name -> sealFirstHour(openProducer(name)));
    cluster.simulation.runFor(Duration.ofSeconds(20));
    AdminClient admin = cluster.client.getAdminClient();

    assertThat(cluster.waitFor(admin.getProblems(ArchivedCluster.TIMEOUT)))
        .singleElement()
        .asString()
        .contains("stay open for 25 s");
    assertThat(cluster.waitFor(admin.explainSeal("events", null, 1)).awaitsJoiners()).isTrue();

    cluster.waitFor(admin.waitUntilDrained(Duration.ofSeconds(10)));
    assertThat(cluster.waitFor(admin.getProblems(ArchivedCluster.TIMEOUT))).isEmpty();
  }

  @Test
  void newNamesDoNotExtendTheDelay() {
    cluster.nodes.deployJob();
    cluster.createBackup();
    cluster.restoreNodes();
    MEMBERS.forEach(name -> sealFirstHour(openProducer(name)));

    for (int index = 0; index < 14; index++) {
      sealFirstHour(openProducer("new" + index));
      cluster.simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(isFirstHourClosed()).isTrue();
  }

  @Test
  void openingWhoseJoinTheRestoreHasLostJoinsAgain() {
    cluster.deployPipeline(HourlyTotalsJob.PIPELINE);
    cluster.createBackup();
    SimulatedClient process =
        cluster.simulation.addClient(new Principal(Principal.Role.PRODUCER, "events/joiner"));
    // The client gets the reply to its join, but its later calls are lost until the restore.
    cluster
        .simulation
        .getNetwork()
        .setFilter((sender, _, _) -> sender != process.getAddress() || !isJoinerMember());
    var opening =
        cluster.nodes.connect(process).openProducer(ProducerOptions.of("events", "joiner"));
    cluster.simulation.runFor(Duration.ofMillis(300));
    assertThat(isJoinerMember()).isTrue();
    assertThat(opening).isNotDone();

    cluster.simulation.getNetwork().setFilter((sender, _, _) -> sender != process.getAddress());
    cluster.restoreNodes();
    assertThat(isJoinerMember()).isFalse();
    cluster.simulation.getNetwork().setFilter((_, _, _) -> true);
    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(opening).isCompleted();
  }

  private boolean isJoinerMember() {
    return cluster.nodes.getMetadata().getProducers(0).stream()
        .anyMatch(producer -> producer.name().equals("joiner"));
  }

  private boolean isFirstHourClosed() {
    return cluster.nodes.getMetadata().getClosure(0).region().covers(FIRST_HOUR);
  }

  private void sealFirstHour(Producer producer) {
    cluster.waitFor(producer.seal(FIRST_HOUR.getMinTime()));
  }

  private Producer openProducer(String name) {
    return cluster.waitFor(cluster.client.openProducer(ProducerOptions.of("events", name)));
  }
}
