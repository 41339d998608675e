package io.sealflow.verifier;

import io.sealflow.model.Signature;
import io.sealflow.operators.ErrorReporter;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.custom.CustomFactory;
import io.sealflow.operators.custom.CustomOperator;
import io.sealflow.operators.custom.ViolationException;
import io.sealflow.operators.guard.CallbackMonitor;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.testing.ComponentHarness;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one run produced.
 *
 * @param records for each output and for the errors, its records as JSON, sorted
 * @param failures what the callbacks threw
 */
record Outcome(Map<String, List<String>> records, List<Throwable> failures) {
  /** Runs a new instance of the component on {@code run}, and closes all partitions. */
  static Outcome execute(
      Signature signature,
      CustomFactory factory,
      OperatorOptions options,
      CallbackPolicy policy,
      Experiment.Run run) {
    SimulatedClock.setMillis(run.clockMillis());
    List<Throwable> failures = new ArrayList<>();
    Supplier<ComponentHarness> harnesses =
        () ->
            new ComponentHarness(
                signature, output -> factory.createOperator(options, output, failures::add));
    List<ComponentHarness> instances = new ArrayList<>(List.of(harnesses.get()));
    Map<String, List<String>> records = new LinkedHashMap<>();
    List<String> errors = new ArrayList<>();
    try {
      for (Step step : run.steps()) {
        switch (step.input()) {
          case Step.RESTART ->
              CallbackMonitor.runGuarded(
                  policy,
                  factory.getDefaults(),
                  signature.name(),
                  "a codec",
                  instances.getLast()::restartComponent);
          case Step.SPLIT -> instances.add(harnesses.get());
          default -> instances.getLast().getOperator().process(step.input(), Rows.of(step.row()));
        }
      }
      if (instances.size() > 1) {
        CustomOperator target = (CustomOperator) instances.getFirst().getOperator();
        CustomOperator source = (CustomOperator) instances.getLast().getOperator();
        CallbackMonitor.runGuarded(
            policy,
            factory.getDefaults(),
            signature.name(),
            "merge",
            () -> target.mergeState(source));
      }
      instances.getFirst().closePartitions();
    } catch (PoisonRecordException exception) {
      throw exception;
    } catch (RuntimeException exception) {
      errors.add("a codec or merge threw " + exception);
    }
    for (Signature.Output output : signature.outputs()) {
      BatchBuilder builder = new BatchBuilder(output.schema());
      instances.forEach(
          each ->
              each.getOutput(output.name())
                  .forEach(row -> builder.addRow(new ArrayList<>(row.values()))));
      Rows rows = Rows.of(builder.build());
      records.put(
          output.name(),
          IntStream.range(0, rows.getRowCount())
              .mapToObj(row -> ErrorReporter.formatRow(output.schema(), rows, row))
              .sorted()
              .toList());
    }
    instances.forEach(
        each ->
            each.getErrors().forEach(row -> errors.add(row.get("code") + " " + row.get("input"))));
    records.put(ExperimentPlanner.ERRORS, errors.stream().sorted().toList());
    return new Outcome(records, failures);
  }

  /** Returns the records of {@code streams}, each prefixed with its stream's name. */
  List<String> getRecords(List<String> streams) {
    return streams.stream()
        .flatMap(
            stream ->
                records.getOrDefault(stream, List.of()).stream().map(row -> stream + " " + row))
        .toList();
  }

  /** Returns the first failure that contradicts a path's declaration. */
  Optional<ViolationException> findViolation() {
    return failures.stream()
        .flatMap(
            failure ->
                failure instanceof ViolationException violation
                        && violation.getCode() != ErrorCode.INVALID_OUTPUT
                    ? Stream.of(violation)
                    : Stream.empty())
        .findFirst();
  }
}
