package io.sealflow.testkit.cli;

import io.sealflow.cli.ClusterOptions;
import io.sealflow.testkit.bench.DistributedBenchmark;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.Workload;
import java.time.Instant;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options, as a picocli mixin, of a process that runs one part of a benchmark. */
@SuppressWarnings("NullAway.Init")
final class BenchPartOptions {
  @Mixin private BenchLoadOptions loadOptions;
  @Mixin private ClusterOptions clusterOptions;

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      required = true,
      converter = WorkloadOptions.InstantConverter.class,
      description = "The wall clock time at which the load starts: epoch milliseconds or ISO 8601.")
  private Instant startTime;

  @Option(
      names = "--slice",
      paramLabel = "INDEX/COUNT",
      description = "This process's part, from index 0. Default: 0/1.")
  private String slice = "0/1";

  Slice getSlice() {
    return Slice.parse(slice);
  }

  Workload createWorkload() {
    return loadOptions.createWorkload();
  }

  DistributedBenchmark createBenchmark(Workload workload) {
    return new DistributedBenchmark(BenchCommand.openCluster(clusterOptions), workload, startTime);
  }
}
