package io.sealflow.analyzer;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.AggregateTiming;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SealTerm;
import io.sealflow.model.Signature;
import io.sealflow.model.SlidingWindow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Validates a finished plan: no component has less coordination than it needs, and none has more.
 * It reads only the {@link Analysis} and calls none of the rules, so that a fault in one of them
 * stops the deployment instead of making replicas diverge. It trusts the labels of the paths.
 */
final class PlanChecker {
  private final Analysis analysis;
  private final List<String> violations = new ArrayList<>();

  private PlanChecker(Analysis analysis) {
    this.analysis = analysis;
  }

  /** Throws {@link IllegalStateException} with every violated invariant, if there is one. */
  static void checkPlan(Analysis analysis) {
    PlanChecker checker = new PlanChecker(analysis);
    analysis.streams().values().forEach(checker::checkStream);
    for (ComponentAnalysis component : analysis.components().values()) {
      checker.checkPlacement(component);
      checker.checkWaits(component);
      checker.checkLatestJoin(component);
      checker.checkEventTime(component);
      component.component().getOutputs().forEach(output -> checker.checkOutput(component, output));
    }
    checker.violations.addAll(new TableChecker(analysis).findViolations());
    if (!checker.violations.isEmpty()) {
      throw new IllegalStateException(
          "the analyzer produced an invalid plan for '"
              + analysis.pipeline().name()
              + "': "
              + String.join("; ", checker.violations));
    }
  }

  private void checkStream(StreamAnalysis stream) {
    require(
        !(stream.onCycle() && stream.isSealed()),
        stream.name(),
        "is sealed although it is on a cycle");
    require(
        stream.enforcedLabel().compareTo(StreamLabel.RUN) <= 0,
        stream.name(),
        "differs between replicas under the plan");
    for (SealTerm term : stream.terms()) {
      for (SealTerm.TimeField field : term.timeFields()) {
        int index = stream.schema().indexOf(field.name());
        require(
            index >= 0 && stream.schema().getField(index).type().isTimestamp(),
            stream.name(),
            "has a time field that is no timestamp of its schema");
      }
    }
  }

  private void checkPlacement(ComponentAnalysis component) {
    Signature signature = component.component().signature();
    boolean sensitive =
        component.paths().stream()
            .anyMatch(path -> path.label() == PathLabel.OR || path.label() == PathLabel.OW);
    JoinInterval interval = component.component().interval();
    boolean intervalsClose =
        interval != null && isTimeSealed(signature.inputs().getLast(), interval.rightField());
    boolean partitionsClose =
        !intervalsClose && signature.release() != Release.PREFIX && doPartitionsClose(component);
    boolean prefixAdvances = intervalsClose || doesPrefixAdvance(component);
    boolean automatic = !signature.forceOrder();
    boolean valid =
        switch (component.coordination()) {
          case NONE -> automatic && !sensitive;
          case SEAL ->
              automatic
                  && sensitive
                  && component.release() == getPossibleRelease(partitionsClose, prefixAdvances);
          case ORDER ->
              !automatic
                  || (sensitive && getPossibleRelease(partitionsClose, prefixAdvances) == null);
        };
    require(
        valid && (component.release() != null) == (component.coordination() == Coordination.SEAL),
        component.getName(),
        "has too little or too much coordination");
  }

  private boolean doesPrefixAdvance(ComponentAnalysis component) {
    if (component.orderBy().isEmpty() || component.orderBy().getFirst().descending()) {
      return false;
    }
    String field = component.orderBy().getFirst().field();
    List<Signature.Input> inputs = component.component().getInputs();
    boolean mayAwaitEnd =
        analysis.pipeline().rules() != RuleVersion.V1
            && (!doPartitionsClose(component) || canFinishWithAnyTime(component))
            && inputs.stream()
                .allMatch(
                    input ->
                        input.schema().fields().stream()
                            .anyMatch(each -> each.name().equals(field) && !each.optional()))
            && !inputs.stream().allMatch(input -> doAllTermsMatch(input, SealTerm::isEndOfStream));
    return inputs.stream()
        .allMatch(
            input ->
                doAllTermsMatch(
                    input,
                    term ->
                        hasTimeField(term, List.of(field))
                            || (mayAwaitEnd && term.isEndOfStream())));
  }

  private static @Nullable Release getPossibleRelease(
      boolean partitionsClose, boolean prefixAdvances) {
    if (partitionsClose) {
      return Release.PARTITION;
    }
    return prefixAdvances ? Release.PREFIX : null;
  }

  private boolean doPartitionsClose(ComponentAnalysis component) {
    SlidingWindow sliding = component.component().sliding();
    if (sliding != null) {
      return isTimeSealed(component.component().getInputs().getFirst(), sliding.timeField());
    }
    return coversInputs(component.gate(), component.component().signature().getWriters());
  }

  /** A final result must not precede a write that still waits for the time of a reader. */
  private boolean canFinishWithAnyTime(ComponentAnalysis component) {
    return analysis.pipeline().rules().isAtLeast(RuleVersion.V4)
        && (component.paths().stream().noneMatch(ComponentPath::isFinal)
            || coversInputs(component.gate(), component.component().getInputs()));
  }

  private boolean coversInputs(List<String> gate, List<Signature.Input> inputs) {
    return inputs.stream()
        .allMatch(
            input ->
                doAllTermsMatch(
                    input,
                    term ->
                        term.isTimed()
                            ? hasTimeField(term, gate)
                            : term.keyCopies().stream()
                                .noneMatch(copies -> Collections.disjoint(copies, gate))));
  }

  private boolean isTimeSealed(Signature.Input input, String field) {
    boolean isOptional = input.schema().getField(input.schema().requireIndex(field)).optional();
    return doAllTermsMatch(
        input, term -> hasTimeField(term, List.of(field)) || (term.isEndOfStream() && !isOptional));
  }

  private void checkWaits(ComponentAnalysis component) {
    Signature signature = component.component().signature();
    if (component.release() == Release.PARTITION) {
      require(
          awaitsSources(component.partitionTerms(), signature.getWriters()),
          component.getName(),
          "does not wait for every source of its writers");
    } else if (component.release() == Release.PREFIX) {
      require(
          awaitsSources(
              component.prefixTerms(),
              component.component().interval() == null
                  ? signature.inputs()
                  : signature.getWriters()),
          component.getName(),
          "does not wait for every source of its inputs");
    }
    if (component.paths().stream().anyMatch(ComponentPath::isFinal)
        && !doPartitionsClose(component)) {
      require(hasError(component), component.getName(), "is never final but has no error");
    }
    String reusedOrder = component.reusedOrder();
    require(
        reusedOrder == null
            || analysis.getComponent(reusedOrder).coordination() == Coordination.ORDER,
        component.getName(),
        "reuses an order that does not exist");
  }

  /** Arrival order must not replace the event time of a {@code latest} join silently. */
  private void checkLatestJoin(ComponentAnalysis component) {
    if (analysis.pipeline().rules().isAtLeast(RuleVersion.V4)
        && component.coordination() == Coordination.ORDER
        && component.component() instanceof Component.Join join
        && join.kind() == Component.JoinKind.LATEST
        && !join.signature().forceOrder()) {
      require(
          hasError(component) || !join.getInputs().stream().allMatch(this::hasSealedTime),
          component.getName(),
          "matches inputs with sealed times in arrival order");
    }
  }

  /**
   * Only release by prefix applies records in event time order, and a period or session ends after
   * its records.
   */
  private void checkEventTime(ComponentAnalysis component) {
    if (component.component().findEventTimeKey() == null || hasError(component)) {
      return;
    }
    AggregateTiming timing = component.component().timing();
    require(
        component.release() == Release.PREFIX,
        component.getName(),
        "measures event time without its order");
    require(
        !timing.isPeriodic()
            || getTimeFields(component.prefixTerms())
                .map(SealTerm.TimeField::closing)
                .allMatch(
                    closing ->
                        closing.equals(TimeMapping.END_OF_STREAM)
                            || closing.apply(timing.everyMillis() + 1) % timing.everyMillis() == 0),
        component.getName(),
        "does not wait for the end of a period");
    require(
        !timing.hasSessions()
            || getTimeFields(analysis.getStream(component.getName()).terms())
                .allMatch(field -> field.name().equals(SlidingWindow.END_FIELD)),
        component.getName(),
        "is sealed by another time than the end of its sessions");
  }

  private static Stream<SealTerm.TimeField> getTimeFields(List<SealTerm> terms) {
    return terms.stream().flatMap(term -> term.timeFields().stream());
  }

  private boolean hasSealedTime(Signature.Input input) {
    return doAllTermsMatch(input, term -> term.isTimed() || term.isEndOfStream())
        && !doAllTermsMatch(input, SealTerm::isEndOfStream);
  }

  private boolean hasError(ComponentAnalysis component) {
    return analysis.diagnostics().stream()
        .anyMatch(
            diagnostic ->
                diagnostic.isError() && component.getName().equals(diagnostic.component()));
  }

  private void checkOutput(ComponentAnalysis component, Signature.Output output) {
    StreamAnalysis stream = analysis.getStream(output.stream());
    Set<String> sources = getSources(stream.terms());
    for (ComponentPath path : component.paths()) {
      if (!path.to().equals(output.name())) {
        continue;
      }
      StreamAnalysis input =
          analysis.getStream(component.component().signature().getInput(path.from()).stream());
      require(
          stream.label().compareTo(input.label()) >= 0
              && stream.enforcedLabel().compareTo(input.enforcedLabel()) >= 0,
          stream.name(),
          "has a lower label than its input");
      if (path.emits() && stream.isSealed()) {
        require(
            input.isSealed() && sources.containsAll(getSources(input.terms())),
            stream.name(),
            "is sealed without the seals of an emitting input");
        List<SealTerm> awaited =
            (path.isFinal() || component.release() == Release.PARTITION)
                ? component.partitionTerms()
                : component.prefixTerms();
        require(
            sources.containsAll(getSources(awaited)),
            stream.name(),
            "is sealed without the seals that its component waits for");
      }
    }
  }

  private boolean awaitsSources(List<SealTerm> awaited, List<Signature.Input> inputs) {
    Set<String> sources = getSources(awaited);
    return inputs.stream()
        .allMatch(input -> doAllTermsMatch(input, term -> sources.contains(term.source())));
  }

  private boolean doAllTermsMatch(Signature.Input input, Predicate<SealTerm> condition) {
    List<SealTerm> terms = analysis.getStream(input.stream()).terms();
    return !terms.isEmpty() && terms.stream().allMatch(condition);
  }

  private static boolean hasTimeField(SealTerm term, List<String> names) {
    return term.timeFields().stream().anyMatch(field -> names.contains(field.name()));
  }

  private static Set<String> getSources(List<SealTerm> terms) {
    Set<String> sources = new HashSet<>();
    terms.forEach(term -> sources.add(term.source()));
    return sources;
  }

  private void require(boolean condition, String subject, String violation) {
    if (!condition) {
      violations.add("'" + subject + "' " + violation);
    }
  }
}
