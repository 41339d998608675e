package io.sealflow.node;

import io.sealflow.protocol.env.Metrics;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.stream.Collectors;

/** A node's metrics in the Prometheus text format. It belongs to the event loop. */
final class NodeMetrics implements Metrics {
  private final Histograms histograms = new Histograms();
  private final List<Consumer<Samples>> collectors =
      new ArrayList<>(List.of(NodeMetrics::collectProcessMetrics));

  @Override
  public void addCollector(Consumer<Samples> collector) {
    collectors.add(collector);
  }

  @Override
  public DoubleConsumer getHistogram(String name, Map<String, String> labels) {
    return histograms.getRecorder(name, labels);
  }

  String renderText() {
    Map<String, StringBuilder> families = new TreeMap<>();
    Samples samples =
        (name, labels, value) ->
            families
                .computeIfAbsent(name, NodeMetrics::createHeader)
                .append(name + formatLabels(labels) + " " + formatValue(value) + "\n");
    collectors.forEach(collector -> collector.accept(samples));
    return String.join("", families.values()) + histograms.renderText();
  }

  private static StringBuilder createHeader(String name) {
    boolean isCounter = name.endsWith("_total");
    return new StringBuilder("# TYPE " + name + (isCounter ? " counter\n" : " gauge\n"));
  }

  private static String formatLabels(Map<String, String> labels) {
    return labels.isEmpty()
        ? ""
        : new TreeMap<>(labels)
            .entrySet().stream()
                .map(label -> label.getKey() + "=\"" + escapeLabel(label.getValue()) + "\"")
                .collect(Collectors.joining(",", "{", "}"));
  }

  private static String escapeLabel(String value) {
    return value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
  }

  private static String formatValue(double value) {
    if (value == Double.POSITIVE_INFINITY) {
      return "+Inf";
    }
    return value == (double) (long) value ? Long.toString((long) value) : Double.toString(value);
  }

  private static void collectProcessMetrics(Samples samples) {
    Runtime runtime = Runtime.getRuntime();
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    samples.add("process_cpu_seconds_total", Map.of(), cpuTime.toMillis() / 1000.0);
    samples.add(
        "jvm_heap_used_bytes", Map.of(), (double) (runtime.totalMemory() - runtime.freeMemory()));
    samples.add("jvm_heap_max_bytes", Map.of(), (double) runtime.maxMemory());
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      Map<String, String> labels = Map.of("collector", collector.getName());
      samples.add("jvm_gc_collections_total", labels, (double) collector.getCollectionCount());
      samples.add("jvm_gc_seconds_total", labels, collector.getCollectionTime() / 1000.0);
    }
  }
}
