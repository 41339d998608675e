package io.sealflow.cli;

import io.sealflow.client.ReplacementClient;
import io.sealflow.node.pipeline.CheckedChange;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code deploy --replace}, as a picocli mixin. */
final class ReplaceOptions {
  @Option(
      names = "--replace",
      description =
          "Replace the running pipeline at a barrier. Components keep their state by name.")
  private boolean isReplacing;

  @Option(names = "--dry-run", description = "With --replace: print the changes, and make none.")
  private boolean isDryRun;

  @Option(
      names = "--accept",
      paramLabel = "NAME",
      split = ",",
      description = "With --replace: accept the refused change of this component.")
  private Set<String> acceptedNames = new TreeSet<>();

  @Option(
      names = "--reset",
      paramLabel = "NAME",
      split = ",",
      description = "With --replace: discard the state of this component.")
  private Set<String> resetNames = new TreeSet<>();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "With --replace: cancel the switch if outputs have waited this long for the barrier. Default: 30s.")
  private @Nullable Duration timeout;

  /** Returns whether {@code --replace} is given; throws if only its other options are. */
  boolean isReplacing() {
    if (!isReplacing
        && (isDryRun || timeout != null || !acceptedNames.isEmpty() || !resetNames.isEmpty())) {
      throw new CommandException(
          ExitStatus.USAGE, "--dry-run, --accept, --reset and --timeout need --replace");
    }
    return isReplacing;
  }

  boolean isDryRun() {
    return isDryRun;
  }

  CheckedChange.Overrides getOverrides() {
    return new CheckedChange.Overrides(acceptedNames, resetNames);
  }

  Duration getTimeout() {
    return timeout == null ? ReplacementClient.DEFAULT_TIMEOUT : timeout;
  }
}
