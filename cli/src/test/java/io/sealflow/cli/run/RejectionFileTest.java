package io.sealflow.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.gateway.format.ParsedRows.Rejection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RejectionFileTest {
  @Test
  void twoWritersAppendWholeLines(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("rejected.jsonl");
    try (RejectionFile first = new RejectionFile(path);
        RejectionFile second = new RejectionFile(path)) {
      for (int line = 1; line <= 500; line++) {
        first.addRejection("first", new Rejection(line, "CODE", "text"));
        second.addRejection("second", new Rejection(line, "CODE", "text"));
      }
    }

    assertThat(Files.readAllLines(path))
        .hasSize(1000)
        .allMatch(
            line ->
                line.matches(
                    "\\{\"file\":\"(first|second)\",\"line\":\\d+,\"code\":\"CODE\",\"reason\":\"text\"}"));
  }
}
