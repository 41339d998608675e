package io.sealflow.planner;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.report.SealDelays;
import io.sealflow.model.SealTerm;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.Plan;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.StagePlan;
import io.sealflow.plan.Task;
import io.sealflow.planner.plan.Planner;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Describes the stages of a pipeline as text. Needs no custom class. */
public final class StageReport {
  /** A longer wait for a seal gets a warning, because its rows may exceed the memory budget. */
  private static final long WARNING_WAIT_MILLIS = Duration.ofMinutes(1).toMillis();

  private final Analysis analysis;
  private final Plan plan;
  private final StringBuilder text = new StringBuilder();

  private StageReport(Analysis analysis, Plan plan) {
    this.analysis = analysis;
    this.plan = plan;
  }

  /** Returns the report for an analysis without errors; see {@link PlannerOptions}. */
  public static String render(Analysis analysis, Map<String, String> options) {
    OperatorCatalog catalog = new OperatorCatalog(StageReport.class.getClassLoader(), options);
    Plan plan = Planner.createPlan(analysis, catalog, PlannerOptions.parse(options));
    StageReport report = new StageReport(analysis, plan);
    Topology topology = plan.topology();
    report.addLine(
        "Stages: %d. Feeds: %d. Outputs: %d.",
        topology.stages().size(), topology.feeds().size(), topology.outputs().size());
    for (int stage = 0; stage < topology.stages().size(); stage++) {
      report.addStage(topology.stages().get(stage), plan.stages().get(stage));
    }
    return report.text.toString();
  }

  private void addStage(Stage stage, StagePlan stagePlan) {
    addLine(
        "\nstage %s: mode %s, %d shard%s",
        stage.name(),
        stage.mode().name().toLowerCase(Locale.ROOT),
        stage.shardCount(),
        stage.shardCount() == 1 ? "" : "s");
    for (int feed : stage.feeds()) {
      Plan.FeedPlan feedPlan = plan.feeds().get(feed);
      addLine(
          "  reads %s: %s",
          feedPlan.origin(),
          stage.mode().readsRows()
              ? describeShuffle(stagePlan.shuffles().get(feedPlan.shuffle()))
              : "all records");
    }
    for (Task task : stagePlan.tasks()) {
      addLine("  runs %s: %s", task.getName(), describeTask(task));
      for (Task.Input input : task.inputs()) {
        if (input.handling().isBuffered() && getWaitMillis(input) > WARNING_WAIT_MILLIS) {
          addLine(
              "    warning: buffers %s until %s closes; beyond the memory budget it spills to disk",
              input.stream(), describeWait(input));
        }
      }
    }
    for (int output : stage.outputs()) {
      addLine("  writes %s", plan.topology().outputs().get(output).name());
    }
  }

  private static String describeShuffle(Shuffle shuffle) {
    return switch (shuffle) {
      case Shuffle.Records records when records.isBroadcast() ->
          "%s %s, to every shard".formatted(records.stream(), records.fields());
      case Shuffle.Records records ->
          "%s %s, sharded by %s"
              .formatted(records.stream(), records.fields(), records.shardFields());
      case Shuffle.Partials partials ->
          describeShuffle(partials.records()) + ", combined if that removes most rows";
      case Shuffle.SinkRecords sink -> "the sink " + sink.stream();
      case Shuffle.Errors _ -> "the failures of stateless components";
    };
  }

  private String describeTask(Task task) {
    List<String> parts = new ArrayList<>();
    for (Task.Input input : task.inputs()) {
      parts.add(
          switch (input.handling()) {
            case IMMEDIATE -> "applies " + input.stream() + " without waiting";
            case FOLD -> "folds " + input.stream() + " on arrival";
            case SORT -> "sorts " + input.stream() + " as " + describeWait(input) + " closes";
            case READ, UNSEALED_READ -> "applies " + input.stream() + " after the writes";
          });
    }
    if (!task.holdTerms().isEmpty()) {
      parts.add("holds output until its partition closes");
    }
    if (!analysis.getComponent(task.getName()).isStateless()) {
      parts.add(task.freeTerms().isEmpty() ? "keeps state" : "frees state at the close");
    }
    return String.join("; ", parts);
  }

  private static String describeWait(Task.Input input) {
    return input.waitTerms().stream()
        .map(term -> term.isTimed() ? term.timeFields().getFirst().name() : describeKey(term))
        .distinct()
        .collect(Collectors.joining(" and "));
  }

  private static String describeKey(SealTerm term) {
    return term.getKeyFields().isEmpty() ? "the stream" : String.join(", ", term.getKeyFields());
  }

  /** Returns the longest span of event time that is buffered; unbounded for an untimed seal. */
  private long getWaitMillis(Task.Input input) {
    long longest = 0;
    for (SealTerm term : input.waitTerms()) {
      if (!term.isTimed() || term.awaitsEndOfStream()) {
        return Long.MAX_VALUE;
      }
      longest = Math.max(longest, new SealDelays(analysis.pipeline()).getDelayMillis(term));
    }
    return longest;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void addLine(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
