package io.sealflow.testkit.oracle;

import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.model.Release;
import io.sealflow.model.Signature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The evaluation of one component: feeds its processor in the order that its placement defines. */
final class ComponentRun implements Processor.Emitter {
  private final ComponentAnalysis placement;
  private final Signature signature;
  private final OracleResult result;
  private final Processor processor;
  private final int[] consumedCounts;
  private boolean isReleased;

  ComponentRun(ComponentAnalysis placement, ClassLoader classLoader, OracleResult result) {
    this.placement = placement;
    this.result = result;
    signature = placement.component().signature();
    consumedCounts = new int[signature.inputs().size()];
    isReleased = placement.coordination() == Coordination.NONE;
    processor = Processors.createProcessor(placement, classLoader, this);
  }

  ComponentAnalysis getPlacement() {
    return placement;
  }

  /** Returns the inputs that a component placed {@code seal} waits for. */
  List<Signature.Input> getAwaitedInputs() {
    return placement.release() == Release.PREFIX && placement.component().interval() == null
        ? signature.inputs()
        : signature.getWriters();
  }

  /** Applies the records that have arrived, if the component waits for nothing; true if any did. */
  boolean processArrivals() {
    List<InputRecord> records = isReleased ? takeRecords(signature.inputs()) : List.of();
    processRecords(records);
    return !records.isEmpty();
  }

  /** Applies the complete awaited inputs in canonical order, then the reads, and closes. */
  void releaseSealedInputs(SealedTimes times) {
    DocumentedOrder documented = new DocumentedOrder(placement.component(), times);
    Comparator<InputRecord> order =
        CanonicalOrder.createComparator(
            signature, documented.getSortKeys(placement.release()), documented.getTieOrder());
    for (List<Signature.Input> inputs : List.of(getAwaitedInputs(), signature.inputs())) {
      List<InputRecord> records = takeRecords(inputs);
      records.sort(order);
      processRecords(records);
    }
    processor.closePartitions();
    isReleased = true;
  }

  void replayOrder(List<InputRecord> order) {
    processRecords(order);
    processor.closePartitions();
  }

  /** Checks, after all streams are complete, that {@code order} is an order of the input. */
  void checkOrder(List<InputRecord> order) {
    List<InputRecord> input = takeRecords(signature.inputs());
    Optional<String> difference =
        RowComparison.findDifference("order of " + signature.name(), input, order);
    difference.ifPresent(result.orderViolations()::add);
    if (difference.isEmpty()
        && placement.reusedOrder() != null
        && !groupByGate(input).equals(groupByGate(order))) {
      result
          .orderViolations()
          .add("order of " + signature.name() + " differs from that of " + placement.reusedOrder());
    }
  }

  @Override
  public void emit(int output, Tuple row) {
    result.getRows(signature.outputs().get(output).stream()).add(row);
  }

  @Override
  public void runGuarded(Tuple input, Runnable action) {
    try {
      action.run();
    } catch (RuntimeException exception) {
      result
          .failures()
          .add(new OracleResult.Failure(signature.name(), input, exception.toString()));
    }
  }

  private void processRecords(List<InputRecord> records) {
    for (InputRecord record : records) {
      runGuarded(record.values(), () -> processor.processRecord(record.input(), record.values()));
    }
  }

  private List<InputRecord> takeRecords(List<Signature.Input> inputs) {
    List<InputRecord> records = new ArrayList<>();
    for (Signature.Input input : inputs) {
      int position = signature.inputs().indexOf(input);
      List<Tuple> rows = result.getRows(input.stream());
      rows.subList(consumedCounts[position], rows.size())
          .forEach(row -> records.add(new InputRecord(position, row)));
      consumedCounts[position] = rows.size();
    }
    return records;
  }

  private Map<Tuple, List<InputRecord>> groupByGate(List<InputRecord> records) {
    int[] gate = Processor.findIndexes(signature.inputs().getFirst().schema(), placement.gate());
    return records.stream().collect(Collectors.groupingBy(record -> record.values().project(gate)));
  }
}
