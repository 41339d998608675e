package io.sealflow.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineEntriesTest {
  private static final String OTHER_MACHINES =
      """
      nodes:
        - {id: 2, name: b, zone: b, port: 8000, roles: [ingest, worker]}
        - {id: 3, name: c, zone: c, port: 9000, roles: [worker], worker_count: 2}
        - {id: 4, name: d, zone: c, port: 9100, roles: [ingest]}
      """;

  @TempDir Path directory;

  @Test
  void entryStandsForTwoProcesses() throws IOException {
    ClusterFile cluster =
        readFile("roles: [controller, ingest, worker], ingest_count: 2, worker_count: 2");

    assertThat(cluster.nodes())
        .map(node -> "%d %s %d %s".formatted(node.id(), node.name(), node.port(), node.process()))
        .containsExactly(
            "2 b 8000 b",
            "3 c 9000 c",
            "3002 c-worker-2 9002 c",
            "4 d 9100 d",
            "1 a 7000 a",
            "1502 a-ingest-2 7002 a",
            "1001 a-worker-1 7004 a-workers",
            "1002 a-worker-2 7006 a-workers");
    cluster.write();
    assertThat(ClusterFile.read(directory).nodes()).isEqualTo(cluster.nodes());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      roles: [ingest], worker_count: 2 | a has worker_count, but not the role worker
      roles: [lookup], worker_count: 2 | the role lookup, which excludes worker_count
      roles: [lookup, ingest] | the role lookup, which excludes all others but worker
      roles: [worker], worker_count: 0 | nodes[3].worker_count must be an integer from 1 to 256
      roles: [worker], process: c | so they need the same host and zone
      roles: [worker], process: c-worker-2 | c-worker-2 names both a process and a node
      roles: [worker], process: ../x | nodes[3].process '../x' may hold only
      roles: [ingest, worker], ingest_count: 2 | workers share one only with workers
      roles: [ingest] | the role worker need at least 3 processes
      roles: [worker], worker_count: 2, http_port: 7003 | 127.0.0.1:7003 is used twice
      """)
  void namesTheCauseOfAnInvalidEntry(String keys, String message) {
    assertThatThrownBy(() -> readFile(keys)).hasMessageContaining(message);
  }

  private ClusterFile readFile(String keys) throws IOException {
    String entry = "  - {id: 1, name: a, zone: a, port: 7000, " + keys + "}";
    return ClusterFile.read(
        Files.writeString(directory.resolve(ClusterFile.DEFAULT_NAME), OTHER_MACHINES + entry));
  }
}
