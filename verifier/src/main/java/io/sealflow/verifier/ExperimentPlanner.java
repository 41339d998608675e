package io.sealflow.verifier;

import io.sealflow.model.ComponentPath;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Signature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;

/** Derives from a component's paths which variations of a test case must not change its output. */
final class ExperimentPlanner {
  /** The name under which the error records of a run are compared. It is no valid output name. */
  static final String ERRORS = "(errors)";

  /** Before the generated event times; the other clock is decades after them. */
  static final long EARLY_CLOCK_MILLIS = ValueGenerator.START_MILLIS - 86_400_000;

  private static final long LATE_CLOCK_RANGE_MILLIS = 1_000_000_000_000L;
  private static final int RESTART_COUNT = 3;

  private final Signature signature;
  private final boolean isMergeable;
  private final Random random;
  private final List<String> allStreams;

  ExperimentPlanner(Signature signature, boolean isMergeable, long seed) {
    this.signature = signature;
    this.isMergeable = isMergeable;
    random = new Random(seed);
    allStreams = selectStreams(_ -> true);
  }

  /** Determinism comes first, because a nondeterministic component fails the others too. */
  List<Experiment> planExperiments(List<Step> steps) {
    List<Experiment> experiments = new ArrayList<>();
    long lateClock = ValueGenerator.START_MILLIS + random.nextLong(LATE_CLOCK_RANGE_MILLIS);
    experiments.add(
        new Experiment(
            Finding.Kind.DETERMINISM,
            "the same input gives different output; the component reads a clock, a random source or a static field",
            new Experiment.Run(steps, EARLY_CLOCK_MILLIS),
            new Experiment.Run(steps, lateClock),
            allStreams));
    experiments.add(
        new Experiment(
            Finding.Kind.DETERMINISM,
            "another process would give different output; the component uses a random static field or an identity hash code, as in the order of a HashMap of enums",
            new Experiment.Run(steps, EARLY_CLOCK_MILLIS),
            new Experiment.Run(steps, EARLY_CLOCK_MILLIS, true),
            allStreams));
    experiments.add(
        createExperiment(
            Finding.Kind.CHECKPOINT,
            "a restart changes the output; state is kept outside State, or a codec loses data",
            steps,
            insertActions(steps, Step.RESTART, RESTART_COUNT),
            allStreams));
    addConfluence(steps, experiments);
    addCommutativity(steps, experiments);
    return experiments;
  }

  /** An output is confluent if its paths are, and it reads no state that an OW path writes. */
  private void addConfluence(List<Step> steps, List<Experiment> experiments) {
    boolean isStateConfluent =
        signature.paths().stream().noneMatch(path -> path.label() == PathLabel.OW);
    List<String> streams =
        selectStreams(
            path ->
                path.label() == PathLabel.CR || (path.label() == PathLabel.CW && isStateConfluent));
    if (!streams.isEmpty()) {
      experiments.add(
          createExperiment(
              Finding.Kind.CONFLUENCE,
              "the paths to "
                  + streams.stream().filter(name -> !name.equals(ERRORS)).toList()
                  + " are labelled CR or CW, but the output depends on the arrival order; label them OR or OW",
              steps,
              shuffleSteps(steps),
              streams));
    }
  }

  /** Applies the writers one after another and then the readers, and permutes one writer. */
  private void addCommutativity(List<Step> steps, List<Experiment> experiments) {
    List<Signature.Input> writers = signature.getWriters();
    List<Step> ordered = new ArrayList<>(steps);
    ordered.sort(
        Comparator.comparing((Step step) -> !writers.contains(signature.inputs().get(step.input())))
            .thenComparingInt(Step::input));
    for (Signature.Input writer : writers) {
      List<ComponentPath> paths =
          signature.paths().stream().filter(path -> path.from().equals(writer.name())).toList();
      if (paths.stream().anyMatch(path -> path.label().isOrderSensitive() && !path.commutative())) {
        continue;
      }
      int input = signature.inputs().indexOf(writer);
      List<Step> writes = ordered.stream().filter(step -> step.input() == input).toList();
      Iterator<Step> permuted = shuffleSteps(writes).iterator();
      boolean isCommutative = paths.stream().anyMatch(ComponentPath::commutative);
      experiments.add(
          createExperiment(
              isCommutative ? Finding.Kind.COMMUTATIVITY : Finding.Kind.CONFLUENCE,
              "input '%s' is marked %s, but the result depends on the order of its records"
                  .formatted(writer.name(), isCommutative ? "commutative" : "CW"),
              ordered,
              ordered.stream().map(step -> step.input() == input ? permuted.next() : step).toList(),
              allStreams));
      List<String> finalStreams = selectStreams(ComponentPath::isFinal);
      if (isMergeable && isCommutative && !finalStreams.isEmpty()) {
        experiments.add(
            createExperiment(
                Finding.Kind.MERGE,
                "merging two partial states differs from applying all records to one",
                writes,
                insertActions(writes, Step.SPLIT, 1),
                finalStreams));
      }
    }
  }

  /** Returns the outputs all of whose paths qualify, and the errors if all outputs do. */
  private List<String> selectStreams(Predicate<ComponentPath> isQualified) {
    List<String> streams = new ArrayList<>();
    for (Signature.Output output : signature.outputs()) {
      if (signature.paths().stream()
          .filter(path -> path.to().equals(output.name()))
          .allMatch(isQualified)) {
        streams.add(output.name());
      }
    }
    if (streams.size() == signature.outputs().size()) {
      streams.add(ERRORS);
    }
    return streams;
  }

  private List<Step> shuffleSteps(List<Step> steps) {
    List<Step> shuffled = new ArrayList<>(steps);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private List<Step> insertActions(List<Step> steps, int action, int count) {
    List<Step> result = new ArrayList<>(steps);
    for (int index = 1; index <= count; index++) {
      result.add(random.nextInt(result.size() + 1), Step.createAction(-index, action));
    }
    return result;
  }

  private static Experiment createExperiment(
      Finding.Kind kind, String claim, List<Step> first, List<Step> second, List<String> streams) {
    return new Experiment(
        kind,
        claim,
        new Experiment.Run(first, EARLY_CLOCK_MILLIS),
        new Experiment.Run(second, EARLY_CLOCK_MILLIS),
        streams);
  }
}
