package io.sealflow.testkit.cli;

import io.sealflow.cli.CommandException;
import io.sealflow.cli.ExitStatus;
import io.sealflow.testkit.simulation.SeedRunner;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.PrimitiveIterator;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the whole-cluster simulation for a range of seeds. */
@Command(
    name = "simulate",
    description = "Runs simulated clusters under seeded faults and checks every promise.")
final class SimulateCommand implements Callable<Integer> {
  private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");
  private static final String LOG_PROPERTY_PREFIX = "org.slf4j.simpleLogger.";
  private static final int PROGRESS_INTERVAL = 1000;

  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--seeds",
      paramLabel = "FIRST[..LAST]",
      split = ",",
      description = "Seeds or inclusive ranges, separated by commas. Default: 1..100.")
  private List<String> seedRanges = List.of("1..100");

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", paramLabel = "N", description = "Stop then. Default: 20.")
  private int maxFailureCount = 20;

  @Option(names = "--trace", description = "Log the faults and the nodes in virtual time.")
  private boolean isTracing;

  @Option(names = "--replace", description = "Replace the pipeline throughout the faults.")
  private boolean replaces;

  @Option(names = "--reshard", description = "Change shard counts throughout the faults.")
  private boolean reshards;

  @Option(names = "--poison", description = "Add poison records, skips and corrected jars.")
  private boolean hasPoisonRecords;

  @Option(names = "--groups", description = "Add producer groups and up to 31 leases.")
  private boolean hasGroups;

  @Option(names = "--slow-nodes", description = "As --groups, with slow nodes and bursts.")
  private boolean hasSlowNodes;

  @Option(names = "--restarts", description = "Restart each node in turn, with a handover.")
  private boolean hasRestarts;

  @Option(names = "--lookups", description = "Give sinks keys, and check lookups in their tables.")
  private boolean hasLookups;

  @Option(names = "--archive", description = "Archive under faults, erase all disks, and restore.")
  private boolean hasArchive;

  @Option(
      names = "--event-time",
      description = "Add decimals, rules in event time and assigned times.")
  private boolean hasEventTimeRules;

  private PrimitiveIterator.OfLong seeds = LongStream.empty().iterator();
  private long passCount;
  private long failureCount;
  private long faultCount;
  private Duration simulatedTime = Duration.ZERO;

  @Override
  public Integer call() {
    if (threadCount < 1 || maxFailureCount < 1) {
      throw new CommandException(
          ExitStatus.USAGE, "--threads and --max-failures must be at least 1");
    }
    if (Stream.of(
                replaces,
                reshards,
                hasPoisonRecords,
                hasGroups,
                hasSlowNodes,
                hasRestarts,
                hasLookups,
                hasArchive)
            .filter(isSet -> isSet)
            .count()
        > 1) {
      throw new CommandException(
          ExitStatus.USAGE,
          "--archive, --groups, --lookups, --replace, --reshard, --restarts, --poison and --slow-nodes exclude each other");
    }
    seeds =
        seedRanges.stream()
            .map(SimulateCommand::parseRange)
            .reduce(LongStream.empty(), LongStream::concat)
            .iterator();
    System.setProperty(LOG_PROPERTY_PREFIX + "defaultLogLevel", isTracing ? "debug" : "off");
    System.setProperty(LOG_PROPERTY_PREFIX + "showThreadName", "true");
    System.setProperty(LOG_PROPERTY_PREFIX + "showDateTime", "false");
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Stream.generate(() -> CompletableFuture.runAsync(this::runSeeds, threads))
          .limit(isTracing ? 1 : threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    getCommand()
        .getOut()
        .printf(
            "%d seeds passed and %d failed, with %d faults in %d simulated seconds.%n",
            passCount, failureCount, faultCount, simulatedTime.toSeconds());
    return failureCount == 0 ? ExitStatus.SUCCESS : ExitStatus.INVALID_INPUT;
  }

  private static LongStream parseRange(String text) {
    Matcher range = SEED_RANGE.matcher(text);
    if (!range.matches()) {
      throw new CommandException(ExitStatus.USAGE, "--seeds must be like 7, 1..100 or 7,20..30");
    }
    long firstSeed = Long.parseLong(range.group(1));
    long lastSeed = Long.parseLong(Objects.requireNonNullElse(range.group(2), range.group(1)));
    if (lastSeed < firstSeed) {
      throw new CommandException(ExitStatus.USAGE, "--seeds " + text + " is an empty range");
    }
    return LongStream.rangeClosed(firstSeed, lastSeed);
  }

  private void runSeeds() {
    SeedRunner runner = new SeedRunner(isTracing, hasEventTimeRules);
    for (OptionalLong seed = takeSeed(); seed.isPresent(); seed = takeSeed()) {
      recordResult(runner.runSeed(seed.getAsLong(), getScenario()));
    }
  }

  private SeedRunner.Scenario getScenario() {
    if (hasPoisonRecords) {
      return SeedRunner.Scenario.POISON_RECORDS;
    }
    if (hasArchive) {
      return SeedRunner.Scenario.ARCHIVE;
    }
    if (hasLookups) {
      return SeedRunner.Scenario.LOOKUPS;
    }
    if (reshards) {
      return SeedRunner.Scenario.RESHARDINGS;
    }
    if (hasRestarts) {
      return SeedRunner.Scenario.RESTARTS;
    }
    if (hasSlowNodes) {
      return SeedRunner.Scenario.SLOW_NODES;
    }
    if (hasGroups) {
      return SeedRunner.Scenario.GROUPS;
    }
    return replaces ? SeedRunner.Scenario.REPLACEMENTS : SeedRunner.Scenario.FAULTS;
  }

  private synchronized OptionalLong takeSeed() {
    return seeds.hasNext() && failureCount < maxFailureCount
        ? OptionalLong.of(seeds.nextLong())
        : OptionalLong.empty();
  }

  private synchronized void recordResult(SeedRunner.Result result) {
    simulatedTime = simulatedTime.plus(result.simulatedTime());
    faultCount += result.faultCounts().values().stream().mapToLong(Long::longValue).sum();
    Throwable failure = result.failure();
    if (failure == null) {
      passCount++;
    } else {
      failureCount++;
      getCommand().getOut().printf("Seed %d failed: %s%n", result.seed(), failure.getMessage());
      if (isTracing) {
        failure.printStackTrace(getCommand().getErr());
      }
    }
    if ((passCount + failureCount) % PROGRESS_INTERVAL == 0) {
      getCommand().getErr().printf("%d seeds run%n", passCount + failureCount);
    }
  }

  private CommandLine getCommand() {
    return Objects.requireNonNull(spec).commandLine();
  }
}
