package io.sealflow.node.pipeline;

import io.sealflow.client.ReplacementClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.migration.LegacyBundles;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.change.ChangeAnalyzer;
import io.sealflow.planner.change.ChangeReport;
import io.sealflow.planner.change.DeployedPrecisions;
import io.sealflow.planner.change.RetentionChanges;
import io.sealflow.planner.change.SealWindows;
import io.sealflow.planner.change.ShardChanges;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.NextVersion;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The comparison of a bundle with a cluster's active pipeline version.
 *
 * @param change what to send to the cluster if {@code refusals} is empty
 * @param description the text of a dry run
 * @param isIdentical whether the active version has the same files and plan
 */
public record CheckedChange(
    ReplacementClient.Change change,
    List<String> refusals,
    String description,
    boolean isIdentical) {
  /**
   * The components for which the operator overrides a refusal.
   *
   * @param accepted keep their state if they can use it
   * @param reset discard their state
   */
  public record Overrides(Set<String> accepted, Set<String> reset) {
    public static final Overrides NONE = new Overrides(Set.of(), Set.of());
  }

  /** Compares {@code bundle} with {@code activeBundle}, which is that of {@code status}. */
  public static CheckedChange check(
      VersionStatus status, Bundle activeBundle, Bundle bundle, Overrides overrides) {
    return check(status, activeBundle, bundle, overrides, Set.of());
  }

  /** {@code emptySources} are those that are known to have no event before the barrier. */
  static CheckedChange check(
      VersionStatus status,
      Bundle activeBundle,
      Bundle bundle,
      Overrides overrides,
      Set<String> emptySources) {
    Bundle running = getRunningBundle(status, activeBundle);
    ChangeReport report = analyzeChange(status, running, bundle, overrides, emptySources);
    CompiledPipeline pipeline = new PipelineCompiler().compile(report.bundle());
    Topology topology = pipeline.getTopology();
    List<String> refusals = new ArrayList<>(report.getRefusals());
    List<String> lines = new ArrayList<>();
    checkTopology(status.getVersions(), running, report, topology, refusals, lines);
    var tables =
        new TableChanges(new SinkHistory(status, running), report, topology, overrides.accepted);
    tables.addFindings(refusals, lines);
    boolean hasOtherRetention =
        !status.deployment().withRetentionsOf(topology).equals(status.deployment());

    boolean changesOnlyRetention =
        hasOtherRetention
            && RetentionChanges.areEqualApartFromRetention(running, bundle)
            && overrides.equals(Overrides.NONE);
    var comparison =
        new PlanComparison(
            status,
            bundle,
            report.bundle(),
            other -> analyzeChange(status, running, other, overrides, emptySources).bundle());
    boolean isIdentical = !hasOtherRetention && comparison.isEqualTo(running);
    boolean changesOnlyShards =
        !hasOtherRetention
            && !isIdentical
            && refusals.isEmpty()
            && overrides.equals(Overrides.NONE)
            && comparison.isEqualApartFromShards(running, topology);
    lines.addAll(changesOnlyShards ? comparison.describeShardCounts(topology) : List.of());
    String description =
        report.render(findStartTimes(status))
            + lines.stream().map(line -> line + "\n").collect(Collectors.joining());
    return new CheckedChange(
        new ReplacementClient.Change(
            status.getVersions().getActive().number(),
            report.bundle(),
            topology,
            findStarts(report, tables, pipeline, status),
            List.copyOf(status.presentTimes().keySet()),
            status.sourcesSealedAhead(),
            changesOnlyRetention,
            changesOnlyShards ? ShardChanges.selectShardOptions(bundle.options()) : null,
            JarCompatibility.findIncompatibilities(running, report, status.hasCorrectedShards())),
        changesOnlyRetention ? List.of() : refusals,
        changesOnlyRetention ? "Only retentions change. No output pauses.\n" : description,
        isIdentical);
  }

  private static void checkTopology(
      PipelineVersions versions,
      Bundle running,
      ChangeReport report,
      Topology topology,
      List<String> refusals,
      List<String> lines) {
    try {
      NextVersion next = NextVersion.allocateIds(versions, topology, "");
      SealWindows.requireEqualWindows(
          StoredPlans.read(running).graph().getPipeline(), report.graph().getPipeline());
      describeSources(versions, next, topology, lines);
      describeSinks(versions.getActive(), next.version(), lines);
    } catch (IllegalArgumentException refusal) {
      refusals.add(String.valueOf(refusal.getMessage()));
      lines.add("REFUSED: " + refusal.getMessage());
    }
  }

  /**
   * Returns {@code activeBundle}, which is that of {@code status}, with its present shard counts.
   */
  public static Bundle getRunningBundle(VersionStatus status, Bundle activeBundle) {
    Bundle planned = LegacyBundles.addMissingPlan(activeBundle);
    Map<String, String> options = status.layout().options();
    return options == null
        ? planned
        : ShardChanges.applyShardCounts(planned, status.layout().shardCounts(), options);
  }

  private static ChangeReport analyzeChange(
      VersionStatus status,
      Bundle running,
      Bundle bundle,
      Overrides overrides,
      Set<String> emptySources) {
    PipelineVersions versions = status.getVersions();
    PipelineVersion active = versions.getActive();
    Map<String, Long> futureEventTimes = new HashMap<>(status.lastEventTimes());
    futureEventTimes.keySet().retainAll(status.presentTimes().keySet());
    return ChangeAnalyzer.analyze(
        new ChangeAnalyzer.Running(
            running,
            active.lastEventTimes(),
            futureEventTimes,
            versions.topology().sources().stream().map(Source::name).toList(),
            status.unboundedSources(),
            status.sourcesSealedAhead(),
            active.number() > 1,
            emptySources),
        DeployedPrecisions.inheritPrecisions(
            running, status.getVersions().topology().sources(), bundle),
        overrides.accepted,
        overrides.reset);
  }

  private static Map<String, Long> findStartTimes(VersionStatus status) {
    Map<String, Long> startTimes = new HashMap<>(status.lastEventTimes());
    startTimes.putAll(status.presentTimes());
    return startTimes;
  }

  /** A corrected shard changes its jars also if the new ones are those of the active version. */
  private static Map<String, ComponentStart> findStarts(
      ChangeReport report, TableChanges tables, CompiledPipeline pipeline, VersionStatus status) {
    Map<String, ComponentStart> starts = report.getHandoverStarts();
    starts.putAll(tables.getStarts());
    if (status.hasCorrectedShards()) {
      starts.replaceAll(
          (name, start) ->
              start == ComponentStart.RESTORED && pipeline.isCustom(name)
                  ? ComponentStart.RESTORED_SETTLED
                  : start);
    }
    return starts;
  }

  private static void describeSources(
      PipelineVersions versions, NextVersion next, Topology planned, List<String> lines) {
    List<Integer> activeIds = versions.getActive().sources();
    for (int index = 0; index < planned.sources().size(); index++) {
      int id = next.version().sources().get(index);
      Source source = next.topology().sources().get(id);
      Source declared = planned.sources().get(index);
      if (!activeIds.contains(id)) {
        lines.add(
            "Source "
                + source.name()
                + (id < versions.topology().sources().size()
                    ? " returns, with its producers and seals."
                    : " is new."));
        continue;
      }
      List<String> fields = source.schema().getNames();
      int previousCount = versions.topology().sources().get(id).schema().size();
      if (fields.size() > previousCount) {
        lines.add(
            "Source %s gains the optional fields %s. They follow the existing fields in a producer's schema."
                .formatted(source.name(), fields.subList(previousCount, fields.size())));
      }
      ProducerChanges.describeChanges(
          versions.topology().sources().get(id), declared, source, lines);
    }
    activeIds.stream()
        .filter(id -> !next.version().sources().contains(id))
        .forEach(
            id -> lines.add("Source " + next.topology().sources().get(id).name() + " is removed."));
  }

  private static void describeSinks(
      PipelineVersion active, PipelineVersion next, List<String> lines) {
    for (Sink sink : next.sinks()) {
      Sink previous = active.findSink(sink.name());
      if (previous == null) {
        lines.add("Sink " + sink.name() + " is new.");
      } else if (!describeFields(previous).equals(describeFields(sink))) {
        lines.add(
            "Sink %s changes its fields from %s to %s. Earlier records keep theirs."
                .formatted(sink.name(), describeFields(previous), describeFields(sink)));
      }
    }
    active.sinks().stream()
        .filter(sink -> next.findSink(sink.name()) == null)
        .forEach(
            sink -> lines.add("Sink " + sink.name() + " is removed. Its records stay readable."));
  }

  private static List<String> describeFields(Sink sink) {
    return sink.schema().fields().stream()
        .map(field -> field.name() + ": " + field.type())
        .toList();
  }
}
