package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterCommandsTest {
  private static final String HEADER = "event_id,event_time,merchant_id,amount_cents,status\n";

  @TempDir Path directory;

  @Test
  void deploysProducesAndConsumesEachRecordOnce() throws IOException {
    Path pipeline =
        Files.writeString(directory.resolve("a.yaml"), CardEvents.createPipeline(1, "second"));
    Path other =
        Files.writeString(directory.resolve("b.yaml"), CardEvents.createPipeline(2, "second"));
    Path events =
        Files.writeString(
            directory.resolve("events.csv"),
            HEADER + "1,0,1,10,approved\n2,0,2,20,approved\n3,0,3,30,approved\n");
    Path rejected = directory.resolve("rejected.jsonl");
    try (var cluster = LocalCluster.start(directory.resolve("cluster"), ClusterLayout.DEFAULT)) {
      assertThat(execute("deploy", pipeline).output()).contains("totals, holds");
      assertThat(execute("deploy", other).status()).isEqualTo(1);
      assertThat(execute("produce", "events", events).output()).startsWith("3 saved");
      assertThat(execute("consume", "totals").output()).isEmpty();
      assertThat(execute("produce", "events", events, "--seal-before", 3_600_000).output())
          .startsWith("0 saved, 3 already saved");
      assertThat(
              execute("produce", "events", events, "--new-input", "--rejected", rejected).status())
          .isEqualTo(1);
      assertThat(Files.readAllLines(rejected))
          .hasSize(3)
          .allMatch(line -> line.contains("WINDOW_SEALED"));

      CommandResult first =
          execute("consume", "totals", "--follow", "--limit", 1, "--subscription", "payouts");
      assertThat(first.output()).contains("\"total_cents\":10,\"event_count\":1").hasLineCount(1);
      cluster.getNodes().forEach(node -> cluster.kill(node.id()));
      cluster.getNodes().forEach(node -> cluster.restart(node.id()));
      cluster.waitUntilReady();

      String cursor = first.error().strip().substring("cursor: ".length());
      String rest = execute("consume", "totals", "--cursor", cursor).output();
      assertThat(rest).contains("\"total_cents\":20", "\"total_cents\":30").hasLineCount(2);
      // The reader of these cursors may have stored none, so the subscription must not advance.
      assertThat(
              execute("consume", "totals", "--subscription", "payouts", "--with-cursors").output())
          .hasLineCount(2);
      execute("consume", "totals", "--subscription", "audit", "--with-cursors", "--cursor", cursor);
      assertThat(execute("consume", "totals", "--subscription", "audit").output()).isEqualTo(rest);
      assertThat(
              execute(
                      "consume",
                      "totals",
                      "--subscription=audit",
                      "--with-cursors",
                      "--cursor=" + cursor)
                  .output())
          .hasLineCount(2);
      assertThat(execute("consume", "totals", "--subscription", "payouts").output())
          .isEqualTo(rest);
      assertThat(execute("consume", "totals", "--subscription", "payouts").output()).isEmpty();
      assertThat(execute("consume", "holds", "--cursor", cursor).error())
          .contains("INVALID_CURSOR");
      checkForbiddenCommands(events);
      assertThat(execute("consume", "total").error()).contains("UNKNOWN_SINK", "totals");
    }
    assertThat(execute("consume", "totals").status()).isEqualTo(3);
  }

  private void checkForbiddenCommands(Path events) {
    String producerCredential =
        execute("credentials", "--role", "producer", "--name", "events/0").output().strip();
    String consumerCredential =
        execute("credentials", "--role", "consumer", "--name", "reader").output().strip();
    for (List<Object> forbidden :
        List.<List<Object>>of(
            List.of("consume", "totals", "--follow", "--credential", producerCredential),
            List.of("consume", "totals", "--credential", producerCredential),
            List.of("producers", "add", "events", "1", "--credential", producerCredential),
            List.of("producers", "remove", "events", "0", "--credential", consumerCredential),
            List.of("produce", "events", events, "--credential", consumerCredential))) {
      assertThat(execute(forbidden.toArray()).error())
          .as("%s", forbidden)
          .contains("the role", "may not");
    }
  }

  @Test
  void produceSavesNoLineTwiceAfterAnInterruption() throws Exception {
    String text =
        """
     pipeline: ids
     sources: {events: {fields: {id: int64}, producers: 1}}
     components: {ids: {type: map, input: events, select: {id: id}}}
     sinks: [ids]
     """;
    Path first = Files.writeString(directory.resolve("first.csv"), "id\n1\n2\n");
    Path second = Files.writeString(directory.resolve("second.csv"), "id\n3\n\"4\n");
    try (var pipeline =
        new DeployedPipeline(
            LocalCluster.start(directory.resolve("cluster"), new ClusterLayout(1, 3, 3)),
            text,
            1)) {
      assertThat(execute("produce", "events", first).output()).startsWith("2 saved");
      assertThat(execute("produce", "events", second).error()).contains("not closed");
      assertThat(execute("produce", "events", first).output())
          .startsWith("0 saved, 2 already saved");

      Files.writeString(second, "id\n3\n4\n");
      CommandResult ambiguous = execute("produce", "events", second);
      assertThat(ambiguous.status()).isEqualTo(1);
      assertThat(ambiguous.error()).contains("interrupted after 2 lines", "--first-sequence 3");
      assertThat(execute("produce", "events", second, "--first-sequence", 3).output())
          .startsWith("1 saved, 1 already saved");

      Path third = Files.writeString(directory.resolve("third.csv"), "id\n5\n\"6\n");
      execute("produce", "events", third);
      // Sessions that save nothing, like a command that is killed after opening, change nothing.
      for (int count = 0; count < 2; count++) {
        pipeline.openProducers("events", 1).getFirst().abort();
        assertThat(execute("produce", "events", third).error())
            .contains("sent before", "not closed");
      }
      try (Producer other = pipeline.openProducers("events", 1).getFirst()) {
        other.send(List.of(6L)).join();
      }
      assertThat(execute("produce", "events", third).error()).contains("cannot be resumed");

      assertThat(pipeline.readDrained("ids"))
          .map(List::getFirst)
          .containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L);

      // More gaps in the line numbers than a log remembers.
      Path sparse =
          Files.writeString(directory.resolve("sparse.csv"), "id\n" + "7\n\n".repeat(3000));
      for (String expected : List.of("3000 saved, 0 already", "0 saved, 3000 already")) {
        assertThat(execute("produce", "events", sparse, "--producer", "sparse").output())
            .startsWith(expected + " saved, 0 rejected");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumeWaitsForTheOutputOfSavedEvents(boolean isInputLive) throws Exception {
    String text =
        """
     pipeline: counts
     sources: {events: {fields: {id: int64, time: timestamp}, seal: [time], producers: 1}}
     components: {counts: {type: aggregate, input: events, by: [time], compute: {n: count(*)}}}
     sinks: [counts]
     """;
    ProducerOptions options =
        ProducerOptions.of("events", "0")
            .withAutoSeal(
                isInputLive ? ProducerOptions.AutoSeal.WALL_CLOCK : ProducerOptions.AutoSeal.NONE,
                Duration.ZERO);
    try (var pipeline =
        new DeployedPipeline(
            LocalCluster.start(directory.resolve("cluster"), new ClusterLayout(1, 3, 3)),
            text,
            1)) {
      String credential =
          execute("credentials", "--role", "consumer", "--name", "reader").output().strip();
      List<Integer> workerIds = pipeline.getNodeIds(NodeRole.WORKER).subList(0, 2);
      workerIds.forEach(pipeline.cluster::pause);
      try (Producer first = pipeline.openProducers("events", 1).getFirst()) {
        first.send(List.of(1L, 5L));
        first.seal(10).join();
      }
      try (Producer _ = pipeline.client.openProducer(options).join()) {
        var result =
            CompletableFuture.supplyAsync(
                () -> execute("consume", "counts", "--credential", credential),
                Thread.ofPlatform()::start);
        Thread.sleep(4000);
        workerIds.forEach(pipeline.cluster::resume);

        assertThat(result.join().status()).as(result.join().error()).isZero();
        assertThat(result.join().output()).contains("\"n\":1").hasLineCount(1);
      }
    }
  }

  private CommandResult execute(Object... arguments) {
    return CommandResult.execute(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", directory.resolve("cluster")))
            .toArray());
  }
}
