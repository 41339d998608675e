package io.sealflow.verifier;

import io.sealflow.analyzer.Analysis;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.model.TimerRules;
import io.sealflow.operators.ErrorReporter;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.custom.CustomFactory;
import io.sealflow.operators.custom.ViolationException;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.engine.CallbackPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs test cases on one custom component until one contradicts its annotations. */
final class ComponentVerifier {
  /** Two enum constants have the same order in half of the copies of their class. */
  private static final int CLASS_COPY_COUNT = 8;

  /** Each of the many test cases runs its chains of timers to their end, so they are cut early. */
  private static final int MAX_TIMER_CHAIN_LENGTH = 100;

  private final Signature signature;
  private final OperatorOptions operatorOptions;
  private final CustomFactory factory;
  private final CaseGenerator generator;
  private final ExperimentPlanner planner;
  private final VerificationOptions options;
  private final CallbackPolicy policy;
  private final Supplier<CustomFactory> reloader;

  /** The factory of another copy of the classes. */
  private CustomFactory reloadedFactory;

  private long recordCount;
  private long outputCount;
  private long failureCount;
  private @Nullable Throwable firstFailure;

  ComponentVerifier(
      Analysis analysis,
      Component.Custom component,
      ClassLoader classLoader,
      VerificationOptions options,
      CallbackPolicy policy) {
    this.policy = policy;
    this.options = options;
    signature = component.signature();
    TimerRules timerRules = analysis.getComponent(component.getName()).timerRules();
    operatorOptions =
        OperatorOptions.DEFAULT.withTimerRules(
            new TimerRules(MAX_TIMER_CHAIN_LENGTH, timerRules.outputTimes()));
    InstrumentingLoader loader = new InstrumentingLoader(classLoader);
    factory = CustomFactory.load(component, loader).withCallbackPolicy(policy);
    reloader =
        () ->
            CustomFactory.load(component, new InstrumentingLoader(classLoader))
                .withCallbackPolicy(policy);
    reloadedFactory = reloader.get();
    generator = new CaseGenerator(analysis.pipeline(), component, loader.getConstants(), options);
    planner = new ExperimentPlanner(signature, factory.isMergeable(), options.seed());
  }

  VerificationReport.ComponentResult verifyComponent() {
    long startNanos = System.nanoTime();
    Duration timeLimit = options.timeLimit();
    Finding finding;
    int caseCount = 0;
    int casesPerCopy = Math.ceilDiv(options.caseCount(), CLASS_COPY_COUNT);
    do {
      if (caseCount > 0 && caseCount % casesPerCopy == 0) {
        reloadedFactory = reloader.get();
      }
      finding = verifyCase(generator.generateCase());
      caseCount++;
    } while (finding == null
        && caseCount < options.caseCount()
        && (timeLimit == null || System.nanoTime() - startNanos < timeLimit.toNanos()));
    return new VerificationReport.ComponentResult(
        signature.name(),
        caseCount,
        recordCount,
        outputCount,
        finding,
        finding == null ? getWarnings() : List.of());
  }

  private @Nullable Finding verifyCase(List<Step> steps) {
    Experiment.Run baseRun = new Experiment.Run(steps, ExperimentPlanner.EARLY_CLOCK_MILLIS);
    Outcome base = execute(baseRun);
    recordCount += steps.size();
    outputCount +=
        base.getRecords(signature.outputs().stream().map(Signature.Output::name).toList()).size();
    failureCount += base.failures().size();
    if (firstFailure == null && !base.failures().isEmpty()) {
      firstFailure = base.failures().getFirst();
    }
    if (base.findViolation().isPresent()) {
      return describeViolation(baseRun, base.findViolation().get());
    }
    for (Experiment experiment : planner.planExperiments(steps)) {
      Outcome first = experiment.first().equals(baseRun) ? base : execute(experiment.first());
      List<Finding.Trace> traces = compareRuns(experiment, first);
      if (!traces.isEmpty()) {
        return describeDifference(experiment, traces);
      }
    }
    return null;
  }

  /** Reports the runs that were seen to differ, because a random component may not repeat them. */
  private Finding describeDifference(Experiment experiment, List<Finding.Trace> initialTraces) {
    List<List<Finding.Trace>> differences = new ArrayList<>(List.of(initialTraces));
    experiment.shrink(
        candidate -> {
          List<Finding.Trace> traces = compareRuns(candidate, execute(candidate.first()));
          return !traces.isEmpty() && differences.add(traces);
        });
    return new Finding(experiment.kind(), experiment.claim(), differences.getLast());
  }

  private Finding describeViolation(Experiment.Run run, ViolationException violation) {
    Finding.Kind kind =
        violation.getCode() == ErrorCode.PRESERVES_VIOLATION
            ? Finding.Kind.PRESERVES
            : Finding.Kind.PATH;
    String message = String.valueOf(violation.getMessage());
    Experiment.Run smallest =
        new Experiment(kind, message, run, run, List.of())
            .shrink(
                candidate ->
                    execute(candidate.first())
                        .findViolation()
                        .filter(each -> message.equals(each.getMessage()))
                        .isPresent())
            .first();
    List<String> errors = execute(smallest).getRecords(List.of(ExperimentPlanner.ERRORS));
    return new Finding(kind, message, List.of(new Finding.Trace(describeSteps(smallest), errors)));
  }

  /** Returns the traces of both runs if their output differs, and an empty list otherwise. */
  private List<Finding.Trace> compareRuns(Experiment experiment, Outcome first) {
    List<String> firstOutput = first.getRecords(experiment.comparedStreams());
    List<String> secondOutput =
        execute(experiment.second()).getRecords(experiment.comparedStreams());
    return firstOutput.equals(secondOutput)
        ? List.of()
        : List.of(
            new Finding.Trace(describeSteps(experiment.first()), firstOutput),
            new Finding.Trace(describeSteps(experiment.second()), secondOutput));
  }

  private List<String> describeSteps(Experiment.Run run) {
    return run.steps().stream().map(this::describeStep).toList();
  }

  private String describeStep(Step step) {
    if (step.input() < 0) {
      return step.input() == Step.RESTART
          ? "(checkpoint and restart)"
          : "(the following records go to a second state, which is merged at the end)";
    }
    Signature.Input input = signature.inputs().get(step.input());
    Rows read = Rows.of(step.row()).retainColumns(factory.getReadColumns(step.input()));
    return input.name() + " " + ErrorReporter.formatRow(input.schema(), read, 0);
  }

  private List<String> getWarnings() {
    List<String> warnings = new ArrayList<>();
    for (String input : generator.getUnreachedInputs()) {
      warnings.add(
          "no generated record passes the filters before input '"
              + input
              + "'; pass a sample with --input");
    }
    if (outputCount == 0) {
      warnings.add("no test case caused output; pass a sample with --input");
    }
    if (firstFailure != null) {
      warnings.add(
          failureCount
              + " callbacks failed and would go to the sink errors; the first with "
              + firstFailure);
    }
    return warnings;
  }

  private Outcome execute(Experiment.Run run) {
    return Outcome.execute(
        signature, run.isReloaded() ? reloadedFactory : factory, operatorOptions, policy, run);
  }
}
