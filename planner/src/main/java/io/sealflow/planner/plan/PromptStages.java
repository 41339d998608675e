package io.sealflow.planner.plan;

import io.sealflow.model.Source;
import io.sealflow.plan.StagePlan;
import io.sealflow.plan.Task;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.Stage;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the stages that apply every seal step, while the others apply about one a second. */
final class PromptStages {
  /** A task is prompt if, of each source that it awaits, closer seals can release its output. */
  private static final long MAX_PROMPT_PERIOD_MILLIS = 1000;

  /** The major period of a source that only prompt stages wait for. */
  private static final long DEFAULT_MAJOR_PERIOD_MILLIS = 3_600_000;

  private final List<Stage> stages;
  private final List<StagePlan> plans;
  private final List<Feed> feeds;
  private final List<Output> outputs;
  private final BitSet promptStages = new BitSet();
  private final Set<String> promptSources = new HashSet<>();

  PromptStages(
      List<Source> sources,
      List<Stage> stages,
      List<StagePlan> plans,
      List<Feed> feeds,
      List<Output> outputs) {
    this.stages = stages;
    this.plans = plans;
    this.feeds = feeds;
    this.outputs = outputs;
    Set<String> fineSources =
        sources.stream()
            .filter(PromptStages::hasFineSeal)
            .map(Source::name)
            .collect(Collectors.toSet());
    for (int stage = 0; stage < stages.size(); stage++) {
      for (Task task : plans.get(stage).tasks()) {
        Set<String> awaited = ReleasePeriods.findAwaitedSources(task);
        if (!awaited.isEmpty()
            && fineSources.containsAll(awaited)
            && awaited.stream().allMatch(source -> hasShortPeriod(task, source))) {
          promptSources.addAll(awaited);
          addWithAwaitedStages(stage);
        }
      }
    }
    IntStream.range(0, stages.size())
        .filter(this::isTableOfPromptStages)
        .forEach(promptStages::set);
  }

  /** Each step lets such a table answer that it is complete up to a later time. */
  private boolean isTableOfPromptStages(int stage) {
    return stages.get(stage).mode() == Stage.Mode.TABLE
        && stages.get(stage).feeds().stream()
            .map(feeds::get)
            .allMatch(
                feed ->
                    feed.awaited() && promptStages.get(outputs.get(feed.origin().index()).stage()));
  }

  /** Returns the stages, of which the prompt ones are marked. */
  List<Stage> getStages() {
    return IntStream.range(0, stages.size())
        .mapToObj(
            index -> promptStages.get(index) ? stages.get(index).toPrompt() : stages.get(index))
        .toList();
  }

  /**
   * Returns {@link io.sealflow.protocol.topology.SealSpec#majorPeriodMillis} of {@code source}. A
   * task that also awaits a coarser seal of another source gets its step with that seal.
   */
  long findMajorPeriodMillis(String source) {
    List<Task> otherTasks =
        IntStream.range(0, stages.size())
            .filter(stage -> !promptStages.get(stage))
            .boxed()
            .flatMap(stage -> plans.get(stage).tasks().stream())
            .filter(task -> !hasShortPeriod(task, source))
            .toList();
    return promptSources.contains(source)
        ? ReleasePeriods.findPeriod(otherTasks, source).orElse(DEFAULT_MAJOR_PERIOD_MILLIS)
        : 0;
  }

  private static boolean hasShortPeriod(Task task, String source) {
    return ReleasePeriods.findPeriod(List.of(task), source)
        .filter(period -> period < MAX_PROMPT_PERIOD_MILLIS)
        .isPresent();
  }

  private static boolean hasFineSeal(Source source) {
    Source.SealTime time = source.seal() == null ? null : source.seal().time();
    return time != null && time.getGranularityMillis() < MAX_PROMPT_PERIOD_MILLIS;
  }

  /** A stage that skipped a step would not emit the rows that the step closes for its readers. */
  private void addWithAwaitedStages(int stage) {
    if (promptStages.get(stage)) {
      return;
    }
    promptStages.set(stage);
    for (int index : stages.get(stage).feeds()) {
      Feed feed = feeds.get(index);
      if (feed.awaited() && feed.origin().kind() == LogGroup.Kind.OUTPUT) {
        addWithAwaitedStages(outputs.get(feed.origin().index()).stage());
      }
    }
  }
}
