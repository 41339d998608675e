package io.sealflow.testkit.bench;

import io.sealflow.node.HostNodes;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import java.io.File;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Measures the CPU time, memory and disk of the nodes over the measured interval. */
final class UsageMonitor {
  private static final long SAMPLE_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  private record Reading(long nanos, double cpuSeconds, long memoryBytes, long diskBytes) {}

  private final BenchCluster cluster;
  private final RunContext context;
  private final Map<NodeSpec, List<Reading>> readings = new LinkedHashMap<>();
  private final List<ServerUsage.Sample> samples = new ArrayList<>();

  UsageMonitor(BenchCluster cluster, RunContext context) {
    this.cluster = cluster;
    this.context = context;
    cluster.file().nodes().forEach(node -> readings.put(node, new ArrayList<>()));
  }

  /** Returns the mean cores of this process, after the measured interval. */
  static double measureOwnCores(RunContext context) throws InterruptedException {
    context.clock().sleepUntil(context.getSettings().getWarmUpNanos());
    long startCpuNanos = getOwnCpuNanos();
    long startNanos = System.nanoTime();
    context.clock().sleepUntil(context.getSettings().getEndNanos());
    return (double) (getOwnCpuNanos() - startCpuNanos)
        / Math.max(1, System.nanoTime() - startNanos);
  }

  /** Returns the nodes' usage, after the measured interval. */
  ServerUsage measureServers() throws InterruptedException {
    long endNanos = context.getSettings().getEndNanos();
    try (HttpClient http = cluster.createHttpClient()) {
      for (long nanos = context.getSettings().getWarmUpNanos();
          nanos < endNanos;
          nanos += SAMPLE_PERIOD_NANOS) {
        sampleNodes(nanos, http);
      }
      sampleNodes(endNanos, http);
    }
    Map<String, Double> coresByRole = new TreeMap<>();
    List<Double> nodeCores = new ArrayList<>();
    readings.forEach(
        (node, series) -> {
          if (series.size() > 1) {
            nodeCores.add(computeCores(series));
            coresByRole.merge(
                (node.roles().contains(NodeRole.LOOKUP)
                        ? NodeRole.LOOKUP
                        : Collections.min(node.roles()))
                    .name()
                    .toLowerCase(Locale.ROOT),
                nodeCores.getLast(),
                Double::sum);
          }
        });
    double busiestCores = nodeCores.stream().max(Double::compare).orElse(0.0);
    return new ServerUsage(
        readings.size(), readings.size() - nodeCores.size(), coresByRole, busiestCores, samples);
  }

  private void sampleNodes(long nanos, HttpClient http) throws InterruptedException {
    context.clock().sleepUntil(nanos);
    List<Reading> latest = new CopyOnWriteArrayList<>();
    LocalCluster processes = cluster.processes();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      readings.forEach(
          (node, series) ->
              executor.execute(
                  () -> {
                    Reading reading =
                        processes != null ? readProcess(processes, node) : readMetrics(http, node);
                    if (reading != null) {
                      series.add(reading);
                      latest.add(reading);
                    }
                  }));
    }
    samples.add(
        new ServerUsage.Sample(
            TimeUnit.NANOSECONDS.toSeconds(nanos),
            latest.stream().mapToLong(Reading::memoryBytes).sum(),
            latest.stream().mapToLong(Reading::diskBytes).sum()));
  }

  private Reading readProcess(LocalCluster processes, NodeSpec node) {
    int nodeId = node.id();
    return new Reading(
        System.nanoTime(),
        processes.getCpuTime(nodeId).toNanos() / 1e9,
        processes.isRunning(nodeId)
            ? readResidentBytes(processes.getProcessId(nodeId)) / countProcessNodes(node)
            : 0,
        getTreeBytes(processes.getDataDirectory(nodeId).toFile()));
  }

  private @Nullable Reading readMetrics(HttpClient http, NodeSpec node) {
    Map<String, Double> metrics = cluster.fetchMetrics(http, node);
    Double cpuSeconds = metrics.get("process_cpu_seconds_total");
    return cpuSeconds == null
        ? null
        : new Reading(
            System.nanoTime(),
            cpuSeconds / countProcessNodes(node),
            metrics.getOrDefault("jvm_heap_used_bytes", 0.0).longValue() / countProcessNodes(node),
            0);
  }

  /** Each node of a process reports the whole process. */
  private int countProcessNodes(NodeSpec node) {
    return HostNodes.getProcessNodes(cluster.file(), node.process()).size();
  }

  private static double computeCores(List<Reading> series) {
    double cpuSeconds = 0;
    for (int index = 1; index < series.size(); index++) {
      double current = series.get(index).cpuSeconds();
      double previous = series.get(index - 1).cpuSeconds();
      // A restart resets the counter.
      cpuSeconds += current >= previous ? current - previous : current;
    }
    return cpuSeconds * 1e9 / (series.getLast().nanos() - series.getFirst().nanos());
  }

  /** Returns 0 if the process has ended or the system has no {@code /proc}. */
  private static long readResidentBytes(long processId) {
    try {
      Matcher matcher =
          Pattern.compile("VmRSS:\\s*(\\d+) kB")
              .matcher(Files.readString(Path.of("/proc/" + processId + "/status")));
      return matcher.find() ? Long.parseLong(matcher.group(1)) << 10 : 0;
    } catch (IOException exception) {
      return 0;
    }
  }

  /** Unlike {@link Files#walk}, tolerates files that the node deletes meanwhile. */
  private static long getTreeBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(UsageMonitor::getTreeBytes).sum();
  }

  private static long getOwnCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
