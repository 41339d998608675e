package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.Producer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kills controller processes and restarts them on current, old and empty disks. */
class ControllerRestartTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private ControlledCluster cluster;
  private Producer producer;
  private long sealedTime;

  @BeforeEach
  void startCluster() {
    cluster = new ControlledCluster(directory);
    producer = cluster.openProducer("first");
    closeNextSecond();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void committedChangesSurviveEveryRestart() throws InterruptedException {
    pauseControllers();
    List<Long> delays = new ArrayList<>();
    for (int round = 0; round < Integer.getInteger("sealflow.rounds", 2); round++) {
      delays.add(replaceLeader(round % 2 == 0));
    }
    System.out.println("Milliseconds from killing the leader to the next seal step: " + delays);

    // Nodes 0 and 1 commit a membership change that the old disk of node 1 and the disk of node 2
    // lack.
    List<Integer> ids = cluster.getControllerIds();
    cluster.nodes.saveSnapshot(ids.get(1));
    cluster.nodes.kill(ids.get(2));
    closeNextSecond();
    cluster.admin.addProducer(ControlledCluster.SOURCE, "second").join();
    cluster.nodes.kill(ids.get(0));
    cluster.nodes.rollBack(ids.get(1));
    cluster.nodes.restart(ids.get(1));
    cluster.nodes.restart(ids.get(2));
    assertThatThrownBy(() -> cluster.admin.waitUntilReady(Duration.ofSeconds(5)).join())
        .hasMessageContaining("no controller leader");
    cluster.nodes.restart(ids.get(0));
    verifyMetadata();

    ids.forEach(cluster.nodes::kill);
    cluster.nodes.wipe(ids.get(0));
    ids.forEach(cluster.nodes::restart);
    verifyMetadata();
    cluster.admin.removeProducer(ControlledCluster.SOURCE, "second").join();
    closeNextSecond();
  }

  @Test
  void sealsContinueAfterARestartWhileAnotherControllerIsGone() throws Exception {
    List<Integer> ids = cluster.getControllerIds();
    cluster.nodes.kill(ids.get(2));
    Conditions.waitUntil(
        "the leader removes the third controller",
        () -> hasLogged(1, "Continuing with") || hasLogged(2, "Continuing with"));
    // The removal takes two commits.
    closeNextSecond();
    closeNextSecond();
    cluster.nodes.kill(ids.get(1));
    // A leader still answers for 2 s after it has lost its majority.
    Conditions.waitUntil(
        "no controller leads",
        () ->
            cluster
                .admin
                .getStatus(Duration.ofMillis(500))
                .handle((status, _) -> status == null)
                .join());
    assertThat(cluster.runCommand(3, "cluster status"))
        .contains("No controller leads", "sealflow cluster start --node controller-2");
    cluster.nodes.wipe(ids.get(1));
    cluster.nodes.restart(ids.get(1));
    closeNextSecond();
    cluster.nodes.restart(ids.get(2));
    cluster.nodes.waitUntilReady();
    assertThat(cluster.getClosedTime()).isEqualTo(sealedTime);
  }

  private boolean hasLogged(int controllerNumber, String text) throws IOException {
    return Files.readString(directory.resolve("logs/controller-" + controllerNumber + ".log"))
        .contains(text);
  }

  /** Ratis shuts a server down after a pause of a minute, which the property can provoke. */
  private void pauseControllers() throws InterruptedException {
    int leaderId = cluster.admin.getStatus().join().leaderId();
    cluster.nodes.pause(leaderId);
    closeNextSecond();
    cluster.nodes.resume(leaderId);
    cluster.getControllerIds().forEach(cluster.nodes::pause);
    Thread.sleep(Duration.ofSeconds(Long.getLong("sealflow.pauseSeconds", 2)));
    cluster.getControllerIds().forEach(cluster.nodes::resume);
    closeNextSecond();
  }

  private long replaceLeader(boolean wipesDisk) {
    int leaderId = cluster.admin.getStatus().join().leaderId();
    long startNanos = System.nanoTime();
    cluster.nodes.kill(leaderId);
    closeNextSecond();
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    if (wipesDisk) {
      cluster.nodes.wipe(leaderId);
    }
    cluster.nodes.restart(leaderId);
    cluster.nodes.waitUntilReady();
    return delayMillis;
  }

  private void verifyMetadata() {
    cluster.nodes.waitUntilReady();
    assertThat(cluster.getClosedTime()).isEqualTo(sealedTime);
    assertThat(cluster.runCommand(0, "producers list")).contains("2 members", "second");
  }

  private void closeNextSecond() {
    sealedTime += 1000;
    producer.seal(sealedTime).join();
    cluster.waitUntilClosed(null, sealedTime);
  }
}
