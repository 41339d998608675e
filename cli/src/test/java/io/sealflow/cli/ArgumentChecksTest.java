package io.sealflow.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArgumentChecksTest {
  @TempDir Path directory;

  @BeforeEach
  void writeClusterFile() {
    Path file = directory.resolve(ClusterFile.DEFAULT_NAME);
    new ClusterFile(file, ClusterLayout.DEFAULT.createNodes(), Map.of()).write();
  }

  @ParameterizedTest
  @ValueSource(strings = {"credentials --role consumer --sink ,", "cluster stop --node ,,"})
  void emptyListDoesNotSelectEverything(String command) {
    assertThat(runCommand(ExitStatus.USAGE, command))
        .containsPattern("list of --\\w+ has no value");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "get holds Café",
        "seal payments --before 0 --key Café",
        "credentials revoke --role consumer --name prüfung"
      })
  void refusesAnArgumentThatWasNotDecoded(String command) {
    String damaged = new String(command.getBytes(UTF_8), US_ASCII);

    assertThat(runCommand(ExitStatus.USAGE, damaged)).contains("is not UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--role consumer", "--role consumer --sink holds"})
  void consumersWithoutNameAreDifferentPrincipals(String options) throws Exception {
    assertThat(issueCredential("billing", options))
        .isNotEqualTo(issueCredential("analytics", options));
  }

  @Test
  void consumersOfOneNameAreOnePrincipal() throws Exception {
    String options = "--role consumer --name billing";

    assertThat(issueCredential("first", options)).isEqualTo(issueCredential("renewed", options));
  }

  private Principal issueCredential(String directoryName, String options) throws Exception {
    Path file = Files.createDirectory(directory.resolve(directoryName)).resolve("consumer.pem");
    String output = runCommand(ExitStatus.SUCCESS, "credentials " + options + " --output " + file);
    Principal principal = Credential.read(file).getPrincipal();
    if (!options.contains("--name")) {
      assertThat(output).contains("--name " + principal.name());
    }
    return principal;
  }

  private String runCommand(int expectedStatus, String command) {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
    arguments.add("--cluster=" + directory);
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    assertThat(Main.execute(writer, writer, arguments.toArray(String[]::new)))
        .as(output::toString)
        .isEqualTo(expectedStatus);
    return output.toString();
  }
}
