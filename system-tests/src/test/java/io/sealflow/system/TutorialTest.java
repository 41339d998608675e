package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.cli.Main;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saves the tutorial's files, runs its commands, and finds each line of output that it shows. */
class TutorialTest {
  private static final Pattern BLOCK =
      Pattern.compile("(?s)(?:Save this as `([^`]+)`[^`]*)?```(\\w+)\n(.*?)```");

  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws Exception {
    runCommand("sealflow cluster stop");
  }

  @Test
  void everyCommandPrintsWhatThePageShows() throws Exception {
    int commandCount = 0;
    for (MatchResult block :
        BLOCK.matcher(Files.readString(Path.of("../docs/tutorial.md"))).results().toList()) {
      if (block.group(2).equals("console")) {
        for (String transcript : block.group(3).substring(2).split("(?m)^\\$ ")) {
          checkTranscript(transcript.lines().toList());
          commandCount++;
        }
      } else {
        Files.writeString(directory.resolve(block.group(1)), block.group(3));
      }
    }
    assertThat(commandCount).isGreaterThan(10);
  }

  private void checkTranscript(List<String> lines) throws Exception {
    CommandResult result = runCommand(lines.getFirst());
    String printed = result.output() + result.error();
    boolean showsError = lines.stream().anyMatch(line -> line.startsWith("error:"));
    assertThat(result.status() != 0)
        .as("%s fails: %s", lines.getFirst(), printed)
        .isEqualTo(showsError);
    for (String expected : lines.subList(1, lines.size())) {
      String pattern =
          Arrays.stream(expected.split("\\.\\.\\.", -1))
              .map(Pattern::quote)
              .collect(Collectors.joining(".*"));
      assertThat(printed.lines())
          .as(lines.getFirst())
          .anyMatch(line -> line.matches(pattern), expected);
    }
  }

  private CommandResult runCommand(String commandLine) throws Exception {
    List<String> command = new ArrayList<>(List.of(commandLine.split(" ")));
    if (command.getFirst().equals("sealflow")) {
      command.removeFirst();
      command.addAll(0, ChildProcess.createJavaCommand(Main.class.getName()));
    }
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().remove("SEALFLOW_CLUSTER");
    try (ChildProcess process = new ChildProcess(directory, builder)) {
      return process.waitForExit();
    }
  }
}
