package io.sealflow.cli;

import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.verifier.VerificationReport;
import io.sealflow.verifier.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options, as a picocli mixin, of the commands that deploy a pipeline. */
@SuppressWarnings("NullAway.Init")
final class PipelineOptions {
  @Parameters(paramLabel = "FILE", description = "The pipeline file.")
  private Path pipelineFile;

  @Option(names = "--jar", paramLabel = "JAR", description = "A jar with custom components.")
  private List<Path> jars = List.of();

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "The shards of each keyed stage with a high rate. Default: one for every three workers.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--stage-shards",
      paramLabel = "COMPONENT=N",
      description = "The shards of the stage that runs this component.")
  private Map<String, Integer> stageShardCounts = new TreeMap<>();

  @Option(names = "--no-verify", description = "Skip the quick test of custom components.")
  private boolean isVerificationSkipped;

  int getShardCount(int defaultCount) {
    return shardCount != null ? shardCount : defaultCount;
  }

  /** {@code deployed} is the pipeline of the cluster or archive, or null if there is none. */
  Bundle loadBundle(int defaultShardCount, @Nullable Bundle deployed) throws IOException {
    Map<String, String> options = new TreeMap<>();
    options.put(PlannerOptions.SHARDS, Integer.toString(getShardCount(defaultShardCount)));
    stageShardCounts.forEach(
        (name, count) -> options.put(PlannerOptions.STAGE_SHARDS_PREFIX + name, count.toString()));
    Bundle bundle = Bundles.load(pipelineFile, jars, options, deployed);
    if (!isVerificationSkipped) {
      verifyComponents(bundle);
    }
    return bundle;
  }

  private static void verifyComponents(Bundle bundle) {
    VerificationReport report =
        Verifier.verifyQuickly(
            Bundles.analyze(bundle).pipeline(), ComponentJars.createClassLoader(bundle.jars()));
    if (!report.isPassed()) {
      throw new CommandException(
          ExitStatus.INVALID_INPUT,
          "a custom component fails its verification (--no-verify skips this test)\n"
              + report.render().stripTrailing());
    }
  }
}
