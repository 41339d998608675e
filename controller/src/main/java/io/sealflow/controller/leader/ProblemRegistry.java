package io.sealflow.controller.leader;

import io.sealflow.protocol.control.HealthRequests.GetProblems;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.HealthRequests.Problems;
import io.sealflow.protocol.env.Metrics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The one list of problems, from which the status page, the command and the metrics report. */
public final class ProblemRegistry {
  private record Finder(Problem.Kind kind, Supplier<Stream<String>> messages) {}

  private final List<Finder> finders = new ArrayList<>();

  /** Adds {@code messages}, which returns the present problems of {@code kind}. */
  public void addFinder(Problem.Kind kind, Supplier<Stream<String>> messages) {
    finders.add(new Finder(kind, messages));
    finders.sort(Comparator.comparing(Finder::kind));
  }

  public boolean hasProblem(Problem.Kind kind) {
    return finders.stream()
        .anyMatch(it -> it.kind == kind && it.messages.get().findAny().isPresent());
  }

  /** Answers {@link GetProblems}, and publishes the metrics. */
  public void startServing(LeaderContext context) {
    context.setCallHandler(
        GetProblems.class, (_, call) -> call.reply(new Problems(findProblems())));
    context.getMetrics().addCollector(this::collectMetrics);
  }

  private List<Problem> findProblems() {
    return finders.stream()
        .flatMap(finder -> finder.messages.get().map(text -> new Problem(finder.kind, text)))
        .toList();
  }

  private void collectMetrics(Metrics.Samples samples) {
    List<Problem> problems = findProblems();
    samples.add("sealflow_cluster_healthy", Map.of(), problems.isEmpty() ? 1 : 0);
    for (Problem.Kind kind : EnumSet.complementOf(EnumSet.of(Problem.Kind.NO_LEADER))) {
      samples.add(
          "sealflow_cluster_problems",
          Map.of("kind", kind.name().toLowerCase(Locale.ROOT)),
          (double) problems.stream().filter(problem -> problem.kind() == kind).count());
    }
  }
}
