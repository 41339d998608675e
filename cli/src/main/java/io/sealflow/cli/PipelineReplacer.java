package io.sealflow.cli;

import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.topology.Bundle;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Carries out {@code deploy --replace} on a cluster that has a pipeline. */
final class PipelineReplacer {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration UPGRADE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_PERIOD = Duration.ofMillis(200);

  private final SealflowClient client;
  private final ReplacementClient replacements;
  private final ReplaceOptions options;
  private final PrintWriter output;
  private final VersionStatus status;
  private final Bundle activeBundle;

  PipelineReplacer(SealflowClient client, ReplaceOptions options, PrintWriter output) {
    this.client = client;
    this.options = options;
    this.output = output;
    replacements = new ReplacementClient(client);
    waitForRuleUpgrade();
    status = replacements.getStatus().join();
    activeBundle = client.getAdminClient().downloadBundle(status.deployment()).join();
  }

  /** The controllers' own replacement after an upgrade would conflict with this one. */
  private void waitForRuleUpgrade() {
    long deadlineNanos = System.nanoTime() + UPGRADE_TIMEOUT.toNanos();
    while (client.getAdminClient().getProblems(START_TIMEOUT).join().stream()
            .anyMatch(problem -> problem.kind() == Problem.Kind.RULE_UPGRADE)
        && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(POLL_PERIOD.toNanos());
    }
  }

  int getActiveShardCount() {
    return PlannerOptions.parse(getRunningBundle().options()).shardCount();
  }

  Bundle getRunningBundle() {
    return CheckedChange.getRunningBundle(status, activeBundle);
  }

  /** Prints the changes and, unless this is a dry run, switches to {@code bundle}. */
  void replacePipeline(Bundle bundle) {
    CheckedChange checked =
        CheckedChange.check(status, activeBundle, bundle, options.getOverrides());
    output.print(checked.description());
    output.flush();
    if (!checked.refusals().isEmpty()) {
      throw new CommandException(
          ExitStatus.INVALID_INPUT,
          "the replacement is refused, and nothing was changed\n"
              + String.join("\n", checked.refusals()));
    }
    if (options.isDryRun()) {
      output.println("This was a dry run; nothing was changed.");
      return;
    }
    if (options.getOverrides().reset().isEmpty() && checked.isIdentical()) {
      output.printf(
          "Version %d is this pipeline already; nothing was changed.%n",
          checked.change().activeVersion());
      return;
    }
    long startNanos = System.nanoTime();
    PipelineVersion version = replacements.replace(checked.change(), options.getTimeout()).join();
    if (checked.change().changesOnlyRetention()) {
      output.printf("Version %d continues with the new retention.%n", version.number());
      return;
    }
    if (checked.change().shardOptions() != null) {
      output.printf("Version %d continues with the new shard counts.%n", version.number());
    } else {
      output.printf(
          "Version %d of %s is active after seal step %d.%n",
          version.number(), checked.change().topology().name(), version.start().step());
    }
    output.flush();
    client.getAdminClient().waitUntilRestored(START_TIMEOUT).join();
    output.printf(
        "Its shards have restored their state, %d ms after the upload began.%n",
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }
}
