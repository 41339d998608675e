package io.sealflow.testkit.simulation;

import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.testkit.oracle.Oracle;
import io.sealflow.testkit.oracle.Tuple;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks each delivery as it happens, and all of them together at the end. */
final class DeliveryChecker {
  private static final int EVENT_FIELD_COUNT = 4;

  private final SimulatedPipeline pipeline;
  private final List<ProducerInput> inputs;
  private final List<AssignedTimeWriter> assigningWriters;
  private final Map<LogPosition, List<Tuple>> entries = new HashMap<>();

  DeliveryChecker(
      SimulatedPipeline pipeline,
      List<ProducerInput> inputs,
      List<AssignedTimeWriter> assigningWriters) {
    this.assigningWriters = assigningWriters;
    this.pipeline = pipeline;
    this.inputs = inputs;
  }

  /** Checks {@code rows}, before which their reader has got {@code earlierRowCount} of the sink. */
  void checkDelivery(String sink, LogPosition entry, List<Tuple> rows, int earlierRowCount) {
    List<Tuple> otherRows = entries.putIfAbsent(entry, rows);

    Promise.IDENTICAL_OUTPUT.require(
        otherRows == null || otherRows.equals(rows),
        () -> entry + " of " + sink + " was read as " + otherRows + " and as " + rows);
    if (sink.equals(SimulatedPipeline.TOTALS)) {
      rows.forEach(this::checkRelease);
    } else if (sink.equals(SimulatedPipeline.NUMBERED)) {
      for (int index = 0; index < rows.size(); index++) {
        Tuple row = rows.get(index);
        long expected = earlierRowCount + index + 1L;
        Promise.GAPLESS_SEQUENCE.require(
            row.getLong(row.toList().size() - 1) == expected,
            () -> "number " + expected + " is expected, but the next row is " + row);
      }
    }
  }

  /** Returns by log the end of the delivered entries that have rows. */
  Map<LogId, Long> getDeliveredEnds() {
    Map<LogId, Long> ends = new TreeMap<>();
    entries.forEach(
        (entry, rows) ->
            ends.merge(entry.log(), rows.isEmpty() ? 0 : entry.offset() + 1, Math::max));
    return ends;
  }

  void discardLostEntries(Map<LogId, Long> restoredEnds) {
    entries
        .keySet()
        .removeIf(entry -> entry.offset() >= restoredEnds.getOrDefault(entry.log(), 0L));
  }

  /** Compares a reader's complete output with the producers' outcomes and with the oracle. */
  void checkFinalOutput(Map<String, List<Tuple>> sinks) {
    checkKeyOrder(sinks.getOrDefault(SimulatedPipeline.KEY_NUMBERS, List.of()));
    Oracle oracle =
        new Oracle(pipeline.analysis(), ComponentJars.createClassLoader(pipeline.bundle().jars()));
    for (String source : inputs.stream().map(input -> input.source).distinct().toList()) {
      List<Tuple> events = getEvents(sinks, source);
      checkEvents(source, events);
      oracle.addEvents(source, events);
    }
    if (!assigningWriters.isEmpty()) {
      List<Tuple> events = getEvents(sinks, SimulatedPipeline.ARRIVALS);
      assigningWriters.forEach(writer -> writer.checkEvents(events));
      oracle.addEvents(SimulatedPipeline.ARRIVALS, events);
    }
    List<String> violations =
        oracle
            .addRecordedOrders(sinks)
            .evaluatePipeline()
            .findViolations(pipeline.analysis().pipeline(), sinks);
    Promise.CORRECT_OUTPUT.require(violations.isEmpty(), () -> String.join("; ", violations));
  }

  /** Returns the rows of the sink of {@code source}, without their derived fields. */
  private static List<Tuple> getEvents(Map<String, List<Tuple>> sinks, String source) {
    int[] storedFields = IntStream.range(0, EVENT_FIELD_COUNT).toArray();
    return sinks.getOrDefault(source, List.of()).stream()
        .map(row -> row.project(storedFields))
        .toList();
  }

  private void checkRelease(Tuple total) {
    long periodEnd = total.getLong(1) + SimulatedPipeline.PERIOD_MILLIS;
    for (ProducerInput input : inputs) {
      Promise.SEALED.require(
          !input.source.equals(SimulatedPipeline.EVENTS)
              || input.permitsRelease(total.getLong(0), periodEnd),
          () -> "the total " + total + " was released before the mark of " + input);
    }
  }

  private void checkEvents(String source, List<Tuple> delivered) {
    Set<Tuple> unmatched = new LinkedHashSet<>();
    for (Tuple event : delivered) {
      Promise.SAVED_ONCE.require(unmatched.add(event), () -> event + " was delivered twice");
    }
    for (ProducerInput input : inputs) {
      for (ProducerInput.Event event :
          input.source.equals(source) ? input.getEvents() : List.<ProducerInput.Event>of()) {
        boolean isDelivered = unmatched.remove(event.values);
        Promise.SAVED_ONCE.require(
            isDelivered ? !event.isRefused : !event.isSaved,
            () ->
                "event %s of %s was %s"
                    .formatted(
                        event.values,
                        input,
                        isDelivered ? "refused, but delivered" : "acknowledged, but lost"));
      }
    }
    Promise.SAVED_ONCE.require(unmatched.isEmpty(), () -> unmatched + " were never sent");
  }

  /** A key's records must be delivered in order, also if it has moved to other logs. */
  private static void checkKeyOrder(List<Tuple> rows) {
    Map<Long, Long> counts = new HashMap<>();
    for (Tuple row : rows) {
      long expected = counts.merge(row.getLong(0), 1L, Long::sum);
      Promise.GAPLESS_SEQUENCE.require(
          row.getLong(row.toList().size() - 1) == expected,
          () -> "number " + expected + " is expected for its key, but the next row is " + row);
    }
  }
}
