package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores a running cluster's archive on S3 at other addresses, through the commands. */
class RestoreTest {
  private static final long HOUR = CardEvents.HOUR;
  private static final String HEADER = "event_id,event_time,merchant_id,amount_cents,status\n";
  private static final String CREDENTIAL_OPTIONS =
      "-Daws.accessKeyId=%s -Daws.secretAccessKey=%s -Daws.disableEc2Metadata=true"
          .formatted(S3Server.ACCESS_KEY, S3Server.SECRET_KEY);

  @TempDir Path directory;

  @Test
  void restoredClusterContinuesAndFencesOldOne() throws Exception {
    Path old = directory.resolve("old");
    Path restored = Files.createDirectory(directory.resolve("restored"));
    Path events = directory.resolve("events.csv");
    Path pipeline =
        Files.writeString(
            directory.resolve("pipeline.yaml"),
            CardEvents.createPipeline(1, "second")
                .replace("sources:", "sources:\n  notes: {fields: {id: int64}}")
                .replace(
                    "sinks: [totals,", "sinks: [notes, {stream: totals, key: [merchant_id]},"));
    try (S3Server server = new S3Server(directory.resolve("s3"))) {
      ClusterLayout layout = createLayout(server);
      try (LocalCluster cluster = LocalCluster.start(old, layout)) {
        copyConfiguration(old, restored, layout);
        assertThat(execute(restored, "cluster", "start", "--restore").error())
            .contains("it has no restore point");

        run(old, "deploy", pipeline);
        Files.writeString(
            events, HEADER + createRow(1, 0, 10) + createRow(2, 0, 20) + createRow(1, HOUR, 1));
        run(old, "produce", "events", events, "--seal-before", HOUR);
        String earlyCursor = readCursor(old, "--limit=1", "--subscription=payouts");
        String reader = run(old, "credentials", "--role=consumer", "--name=reader").strip();
        run(old, "credentials", "revoke", reader);
        assertThat(postNote(old, "0", 0).status()).isEqualTo(200);
        assertThat(postNote(old, "removed", 0).status()).isEqualTo(200);
        run(old, "producers", "remove", "notes", "removed");
        assertThat(run(old, "cluster", "backup"))
            .contains("s3://" + S3Server.BUCKET + "/archive/restore-points/");
        assertThat(run(old, "cluster", "status")).contains("the latest restore point is");
        assertThat(execute(old, "cluster", "start", "--restore").error()).contains("has data");

        assertThat(run(restored, "cluster", "start", "--restore"))
            .contains("Restored everything before", "1 producer");

        Files.writeString(events, createRow(1, HOUR, 2), StandardOpenOption.APPEND);
        run(old, "produce", "events", events, "--seal-before", 2 * HOUR);
        String lateCursor = readCursor(old, "--limit=3");
        assertThat(postNote(old, "0", 1).status()).isEqualTo(200);
        assertThat(postNote(old, "late", 0).status()).isEqualTo(200);
        assertThat(postNote(old, "removed", 1).status()).isEqualTo(200);
        checkFencedCluster(old, restored);
        cluster.getNodes().forEach(node -> cluster.kill(node.id()));

        checkRestoredState(restored, earlyCursor, lateCursor, reader);
        assertThat(run(restored, "produce", "events", events, "--seal-before", 2 * HOUR))
            .startsWith("1 saved");
        assertThat(run(restored, "consume", "totals", "--subscription=payouts"))
            .contains("\"total_cents\":20,", "\"total_cents\":3,")
            .hasLineCount(2);
        checkResendsWithoutToken(restored);
        checkProduceSkipsNoLostEvents(restored);
        run(restored, "cluster", "backup");
      } finally {
        execute(restored, "cluster", "stop");
      }
    }
  }

  private static void checkRestoredState(
      Path cluster, String earlyCursor, String lateCursor, String revokedCredential)
      throws Exception {
    assertThat(execute(cluster, "cluster", "status").output()).contains("resent", "events/0");
    assertThat(run(cluster, "consume", "totals", "--cursor", earlyCursor))
        .contains("\"total_cents\":20,")
        .hasLineCount(1);
    assertThat(execute(cluster, "consume", "totals", "--cursor", lateCursor).error())
        .contains("INVALID_CURSOR", "Continue from the cursor", "may repeat");
    Conditions.waitUntil(
        "the table answers",
        () -> execute(cluster, "get", "totals", 2).output().contains("\"total_cents\":20,"));
    assertThat(execute(cluster, "consume", "totals", "--credential", revokedCredential).error())
        .contains("revoked");
  }

  /** {@code old} confirms neither a backup nor a revocation, which needs one. */
  private static void checkFencedCluster(Path old, Path restored) throws Exception {
    assertThat(execute(old, "cluster", "backup").error()).contains("belongs to another cluster");
    Path reader = old.resolve("later.pem");
    run(old, "credentials", "--role=consumer", "--name=later", "--output", reader);
    CommandResult revocation = execute(old, "credentials", "revoke", reader);
    assertThat(revocation.status()).isNotZero();
    assertThat(revocation.error()).contains("a restore would undo it");

    Files.copy(
        old.resolve("credentials/revocations"),
        restored.resolve("credentials/revocations"),
        StandardCopyOption.REPLACE_EXISTING);
    Conditions.waitUntil(
        "the restored cluster has the revocation",
        () -> {
          execute(restored, "cluster", "status");
          return execute(restored, "cluster", "status", "--credential", reader)
              .error()
              .contains("revoked");
        });
  }

  private static ClusterLayout createLayout(S3Server server) {
    Map<String, String> settings =
        Map.of(
            "archive",
            "s3://" + S3Server.BUCKET + "/archive",
            "archive_endpoint",
            server.getSettings().endpoint(),
            "archive_region",
            S3Server.REGION,
            "memory",
            "256MiB",
            "java_options",
            CREDENTIAL_OPTIONS);
    return new ClusterLayout(1, 3, 3, 2, settings, ClusterLayout.Sharing.PROCESSES, 0);
  }

  private static void copyConfiguration(Path source, Path target, ClusterLayout layout)
      throws IOException {
    new ClusterFile(
            target.resolve(ClusterFile.DEFAULT_NAME), layout.createNodes(), layout.settings())
        .write();
    Path credentials = Files.createDirectory(target.resolve("credentials"));
    try (Stream<Path> files = Files.list(source.resolve("credentials"))) {
      for (Path file : files.toList()) {
        Files.copy(
            file, credentials.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  private static void checkResendsWithoutToken(Path restored) throws Exception {
    checkResendWithoutToken(restored, "0", 1, 1);
    checkResendWithoutToken(restored, "late", 0, 0);
    checkResendWithoutToken(restored, "removed", 1, 1);
    assertThat(run(restored, "consume", "notes")).hasLineCount(8);
  }

  private static void checkResendWithoutToken(
      Path restored, String name, long lostSequence, int resendingGatewayIndex) throws Exception {
    String advice = "sequence number " + lostSequence + " on";
    assertThat(postToNotes(restored, 0, name + "/seal", "{\"before\":\"end\"}").body())
        .contains("PRODUCER_FENCED", advice);
    assertThat(postNote(restored, name, lostSequence + 1).body())
        .contains("PRODUCER_FENCED", advice);
    assertThat(postNote(restored, resendingGatewayIndex, name, lostSequence).status())
        .isEqualTo(200);
    assertThat(postNote(restored, name, 5).status()).isEqualTo(200);
  }

  private void checkProduceSkipsNoLostEvents(Path restored) throws IOException {
    Path notes = Files.writeString(directory.resolve("notes.jsonl"), "{\"id\":1}\n");
    assertThat(
            execute(restored, "produce", "notes", notes, "--producer=file", "--first-sequence=9")
                .error())
        .contains("restored", "sequence number 0 on", "--skip-lost-events");
    assertThat(
            run(
                restored,
                "produce",
                "notes",
                notes,
                "--producer=file",
                "--first-sequence=9",
                "--skip-lost-events"))
        .startsWith("1 saved");
  }

  /** Sends one event under a name that is never opened, and so has no session token. */
  private static GatewayClient.Reply postNote(Path directory, String name, long sequence)
      throws Exception {
    return postNote(directory, 0, name, sequence);
  }

  private static GatewayClient.Reply postNote(
      Path directory, int gatewayIndex, String name, long sequence) throws Exception {
    return postToNotes(
        directory, gatewayIndex, name + "/events?first_sequence=" + sequence, "{\"id\":1}\n");
  }

  private static GatewayClient.Reply postToNotes(
      Path directory, int gatewayIndex, String endpoint, String body) throws Exception {
    ClusterFile cluster = ClusterFile.read(directory);
    NodeSpec gateway =
        cluster.nodes().stream()
            .filter(node -> node.roles().contains(NodeRole.GATEWAY))
            .toList()
            .get(gatewayIndex);
    return new GatewayClient(gateway, cluster.getCredentialFile("admin"))
        .post("/v1/sources/notes/producers/" + endpoint, body);
  }

  private static String createRow(long merchantId, long time, long cents) {
    return "%d,%d,%d,%d,approved\n".formatted(cents, time, merchantId, cents);
  }

  private static String readCursor(Path cluster, String... options) {
    Object[] arguments =
        Stream.concat(Stream.of("consume", "totals", "--follow"), Stream.of(options)).toArray();
    return execute(cluster, arguments).error().strip().substring("cursor: ".length());
  }

  private static String run(Path cluster, Object... arguments) {
    CommandResult result = execute(cluster, arguments);
    assertThat(result.status()).as(result.output() + result.error()).isZero();
    return result.output();
  }

  private static CommandResult execute(Path cluster, Object... arguments) {
    return CommandResult.execute(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster)).toArray());
  }
}
