package io.sealflow.testkit.history;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.testkit.workload.SealedSink;
import io.sealflow.testkit.workload.Workload;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks that no window was delivered before every producer had sealed it. */
final class ReleaseCheck {
  private record ProducerId(String source, int index) {}

  private record SinkWindow(String sink, SealedSink sealedSink, long endMillis) {}

  private final Workload workload;
  private final Map<String, Schema> schemas;

  /** For each producer, when each time was first sealed. */
  private final Map<ProducerId, NavigableMap<Long, Long>> markNanos = new HashMap<>();

  private final Map<ProducerId, Long> departureNanos = new HashMap<>();
  private final Map<SinkWindow, Long> firstDeliveryNanos = new LinkedHashMap<>();

  ReleaseCheck(Workload workload) {
    this.workload = workload;
    schemas = workload.getPipeline().getStreamSchemas();
  }

  void addMark(HistoryRecord.Mark mark) {
    NavigableMap<Long, Long> marks =
        markNanos.computeIfAbsent(
            new ProducerId(mark.source(), mark.producer()), _ -> new TreeMap<>());
    if (marks.ceilingKey(mark.sealedMillis()) == null) {
      marks.put(mark.sealedMillis(), mark.nanos());
    }
  }

  void addDeparture(HistoryRecord.Departure departure) {
    departureNanos.merge(
        new ProducerId(departure.source(), departure.producer()), departure.nanos(), Math::min);
  }

  void addDelivery(String sink, Batch rows, long nanos) {
    SealedSink sealedSink = SealedSink.findSink(workload.getSettings().kind(), sink);
    if (sealedSink != null) {
      for (long endMillis :
          sealedSink.countRowsByWindowEnd(requireNonNull(schemas.get(sink)), rows).keySet()) {
        firstDeliveryNanos.merge(new SinkWindow(sink, sealedSink, endMillis), nanos, Math::min);
      }
    }
  }

  List<String> findViolations() {
    List<String> violations = new ArrayList<>();
    firstDeliveryNanos.forEach(
        (window, nanos) ->
            window.sealedSink().sources().stream()
                .flatMap(
                    source ->
                        IntStream.range(0, workload.getSource(source).producerCount())
                            .mapToObj(index -> new ProducerId(source, index)))
                .filter(producer -> findSealNanos(producer, window.endMillis()) > nanos)
                .findFirst()
                .ifPresent(
                    producer ->
                        violations.add(
                            "%s: the window that ends at %s was delivered before producer %s/%d sealed it"
                                .formatted(
                                    window.sink(),
                                    Instant.ofEpochMilli(window.endMillis()),
                                    producer.source(),
                                    producer.index()))));
    return violations;
  }

  private long findSealNanos(ProducerId producer, long endMillis) {
    Map.Entry<Long, Long> mark =
        markNanos.getOrDefault(producer, Collections.emptyNavigableMap()).ceilingEntry(endMillis);
    return Math.min(
        mark == null ? Long.MAX_VALUE : mark.getValue(),
        departureNanos.getOrDefault(producer, Long.MAX_VALUE));
  }
}
