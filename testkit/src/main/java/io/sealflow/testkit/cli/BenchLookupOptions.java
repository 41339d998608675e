package io.sealflow.testkit.cli;

import io.sealflow.cli.CommandException;
import io.sealflow.cli.ExitStatus;
import io.sealflow.testkit.bench.LookupPlan;
import io.sealflow.testkit.workload.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options, as a picocli mixin, that add lookups to a benchmark. */
final class BenchLookupOptions {
  @Option(
      names = "--lookups",
      paramLabel = "RATE",
      description = "Give the holds a key, and look up this many merchants a second.")
  private long rate;

  @Option(
      names = "--lookup-batch",
      paramLabel = "N",
      description = "The keys of one lookup call. Default: 1.")
  private int batchSize = 1;

  @Option(
      names = "--lookup-http",
      description = "Look up single keys through one gateway instead of the Java client.")
  private boolean usesHttp;

  @Option(
      names = "--lookup-sink",
      paramLabel = "SINK",
      description = "Look up another sink with a merchant_id, such as hourly_totals.")
  private @Nullable String sink;

  @Option(
      names = "--lookup-workers",
      paramLabel = "N",
      description = "Local nodes with the role lookup. Default: 3 with --lookups.")
  private int workerCount = 3;

  int getWorkerCount() {
    return rate > 0 ? workerCount : 0;
  }

  int getGatewayCount() {
    return usesHttp ? 1 : 0;
  }

  /** Returns null without {@code --lookups}. */
  @Nullable LookupPlan createPlan(Workload workload) {
    if (rate < 0 || batchSize < 1 || (usesHttp && batchSize > 1)) {
      throw new CommandException(
          ExitStatus.USAGE,
          "--lookups and --lookup-batch must be positive, and --lookup-http sends single keys");
    } else if (rate == 0 && (batchSize > 1 || usesHttp || sink != null)) {
      throw new CommandException(
          ExitStatus.USAGE, "--lookup-batch, --lookup-http and --lookup-sink need --lookups");
    }
    return rate == 0
        ? null
        : new LookupPlan(
            sink != null ? sink : LookupPlan.findHoldSink(workload), rate, batchSize, usesHttp);
  }
}
