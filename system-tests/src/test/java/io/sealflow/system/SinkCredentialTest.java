package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** What consumer credentials may do through the commands and through HTTP. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SinkCredentialTest {
  private static final String PIPELINE =
      """
      pipeline: limited
      sources:
        payments: {fields: {id: int64, card: string}}
      components:
        holds: {type: map, input: payments, select: {id: id}}
      sinks: [payments, holds]
      """;

  private Path directory;
  private DeployedPipeline pipeline;
  private Path limited;

  @BeforeAll
  void startCluster(@TempDir Path clusterDirectory) {
    directory = clusterDirectory;
    pipeline =
        new DeployedPipeline(
            LocalCluster.start(
                directory, new ClusterLayout(1, 3, 3, 1, Map.of("memory", "512MiB"))),
            PIPELINE,
            1);
    try (Producer producer =
        pipeline.client.openProducer(ProducerOptions.of("payments", "0")).join()) {
      producer.send(List.of(7L, "4111")).join();
    }
    limited = issueCredential("authorization", "--sink=holds");
  }

  @AfterAll
  void stopCluster() {
    pipeline.close();
  }

  @Test
  void readsOnlyItsSinks() throws Exception {
    assertThat(runCommand(limited, "consume", "holds").output()).isEqualTo("{\"id\":7}\n");
    assertThat(connect(limited).get("/v1/sinks/holds").body()).isEqualTo("{\"id\":7}\n");

    for (String sink : List.of("payments", "errors")) {
      assertThat(runCommand(limited, "consume", sink).error()).contains("may not read");
      assertThat(
              connect(limited).send("PUT", "/v1/sinks/" + sink + "/subscriptions/a", "").status())
          .isEqualTo(403);
    }
    for (String path :
        List.of(
            "/v1/sinks/payments", "/v1/sinks/errors", "/v1/status", "/report", "/", "/metrics")) {
      assertThat(connect(limited).get(path).status()).as(path).isEqualTo(403);
    }
    assertThat(runCommand(limited, "producers", "list").error()).contains("is limited to sinks");
    assertThat(runCommand(limited, "cluster", "status").error()).contains("is limited to sinks");
  }

  @Test
  void eachConsumerManagesOnlyItsOwnSubscriptions() throws Exception {
    String path = "/v1/sinks/holds/subscriptions/billing";
    Path billing = issueCredential("billing", "--name=billing");
    waitUntil("it is created", () -> connect(billing).send("PUT", path, "").status() == 200);

    for (Path other : List.of(limited, issueCredential("other"))) {
      assertThat(connect(other).send("PUT", path, "").status()).isEqualTo(403);
      assertThat(connect(other).send("DELETE", path, "").status()).isEqualTo(403);
      assertThat(connect(other).get("/v1/sinks/holds?subscription=billing").status())
          .isEqualTo(403);
      assertThat(runCommand(other, "consume", "holds", "--subscription=billing").error())
          .contains("does not belong");
      assertThat(
              runCommand(other, "consume", "holds", "--subscription=billing", "--unsubscribe")
                  .error())
          .contains("does not belong");
    }

    Path admin = directory.resolve("credentials/admin.pem");
    assertThat(connect(admin).send("PUT", path, "").status()).isEqualTo(200);
    Path renewed = issueCredential("renewed", "--name=billing", "--sink=holds");
    assertThat(
            runCommand(renewed, "consume", "holds", "--subscription=billing", "--limit=0").status())
        .isZero();
    assertThat(connect(billing).send("DELETE", path, "").status()).isEqualTo(200);
  }

  @Test
  void revocationByNameCoversALimitedCredential() throws Exception {
    Path revoked = issueCredential("revoked", "--name=revoked", "--sink=holds");
    assertThat(connect(revoked).get("/v1/sinks/holds").status()).isEqualTo(200);

    CommandResult.execute(
        "credentials", "revoke", "--cluster", directory, "--role=consumer", "--name=revoked");

    waitUntil("it is refused", () -> connect(revoked).get("/v1/sinks/holds").status() == 403);
  }

  private Path issueCredential(String fileName, String... options) {
    Path file = directory.resolve(fileName + ".pem");
    Stream<String> command =
        Stream.of("credentials", "--cluster=" + directory, "--role=consumer", "--output=" + file);
    assertThat(CommandResult.execute(Stream.concat(command, Stream.of(options)).toArray()).status())
        .isZero();
    return file;
  }

  private CommandResult runCommand(Path credential, String... arguments) {
    Stream<String> options = Stream.of("--cluster=" + directory, "--credential=" + credential);
    return CommandResult.execute(Stream.concat(Stream.of(arguments), options).toArray());
  }

  private GatewayClient connect(Path credential) {
    return new GatewayClient(pipeline.cluster.getNodes(NodeRole.GATEWAY).getFirst(), credential);
  }
}
