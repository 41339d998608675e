package io.sealflow.protocol.env;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/** Collects a node's metrics on its event loop when they are requested. */
public interface Metrics {
  /** Receives samples with Prometheus names; the name of a counter ends in {@code _total}. */
  interface Samples {
    void add(String name, Map<String, String> labels, double value);
  }

  void addCollector(Consumer<Samples> collector);

  /**
   * Returns the recorder of a histogram of seconds. Every use of {@code name} has the same label
   * names. An environment that exports no metrics, such as a simulation, discards the values.
   */
  default DoubleConsumer getHistogram(String name, Map<String, String> labels) {
    return seconds -> {};
  }
}
