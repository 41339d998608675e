package io.sealflow.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.env.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileAliasTest {
  @TempDir Path directory;

  @Test
  void aThousandNodesMayShareOneListOfRoles() throws IOException {
    StringBuilder text =
        new StringBuilder("nodes:\n- {id: 0, zone: a, port: 2, roles: &worker [worker]}\n");
    for (int id = 1; id < 1000; id++) {
      text.append("- {id: %d, zone: a, port: %d, roles: *worker}\n".formatted(id, 2 + 2 * id));
    }

    assertThat(readFile(text).getNodeIds(NodeRole.WORKER)).hasSize(1000);
  }

  @Test
  void aliasesThatExpandExponentiallyAreRefused() {
    StringBuilder text = new StringBuilder("settings:\n  level0: &level0 [a, b]\n");
    for (int level = 1; level < 60; level++) {
      text.append("  level%d: &level%1$d [*level%d, *level%2$d]\n".formatted(level, level - 1));
    }

    assertThatThrownBy(() -> readFile(text)).hasMessageContaining("more than 1000000 values");
  }

  private ClusterFile readFile(CharSequence text) throws IOException {
    return ClusterFile.read(Files.writeString(directory.resolve("cluster.yaml"), text));
  }
}
