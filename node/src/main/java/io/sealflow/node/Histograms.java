package io.sealflow.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleConsumer;

/** A node's histograms of durations. It belongs to the event loop. */
final class Histograms {
  /** The bounds include the documented latency targets, so that their shares are exact. */
  private static final double[] BUCKET_SECONDS = {
    0.001, 0.0025, 0.005, 0.01, 0.015, 0.02, 0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 0.75, 1, 2, 5, 10,
    30, 60
  };

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Map<String, Histogram> histograms = new HashMap<>();

  DoubleConsumer getRecorder(String name, Map<String, String> labels) {
    Map<String, String> sorted = new TreeMap<>(labels);
    Histogram histogram =
        histograms.computeIfAbsent(
            name,
            _ ->
                Histogram.builder()
                    .name(name)
                    .classicOnly()
                    .classicUpperBounds(BUCKET_SECONDS)
                    .withoutExemplars()
                    .labelNames(sorted.keySet().toArray(String[]::new))
                    .register(registry));
    return histogram.labelValues(sorted.values().toArray(String[]::new))::observe;
  }

  String renderText() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return text.toString(UTF_8);
  }
}
