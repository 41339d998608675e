package io.sealflow.engine;

import io.sealflow.engine.feed.OriginEvaluator;
import io.sealflow.engine.shard.ShardEngine;
import io.sealflow.engine.snapshot.OlderSnapshots;
import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.plan.Plan;
import io.sealflow.plan.StagePlan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.plan.Task;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.SinkKey;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes the stored plan of a bundle executable. */
public final class PipelineCompiler implements CompiledPipeline.Compiler {
  private final OlderSnapshots olderSnapshots;

  /** Creates a compiler whose engines read only snapshots of the current version. */
  public PipelineCompiler() {
    this(OlderSnapshots.NONE);
  }

  public PipelineCompiler(OlderSnapshots olderSnapshots) {
    this.olderSnapshots = olderSnapshots;
  }

  private record Compiled(Plan plan, OlderSnapshots olderSnapshots) implements CompiledPipeline {
    @Override
    public Topology getTopology() {
      return plan.topology();
    }

    @Override
    public boolean keepsSharding(String component) {
      return plan.keptShardings().contains(component) || SinkKey.isTableName(component);
    }

    @Override
    public CompiledPipeline startAfter(Map<String, Long> lastEventTimes) {
      return new Compiled(plan.startAfter(lastEventTimes), olderSnapshots);
    }

    @Override
    public boolean isCustom(String component) {
      return plan.graph().getPipeline().components().stream()
          .anyMatch(each -> each instanceof Component.Custom && each.getName().equals(component));
    }

    @Override
    public CompiledPipeline withJars(List<byte[]> jars) {
      return new Compiled(plan.withCatalog(plan.catalog().withJars(jars)), olderSnapshots);
    }

    @Override
    public @Nullable CompiledPipeline withRuntimeLibraries(int stage) {
      return plan.topology().stages().get(stage).components().stream().anyMatch(this::isCustom)
              && plan.catalog().holdsLaterLibrary(plan.graph().getPipeline().rules())
          ? new Compiled(
              plan.withCatalog(plan.catalog().mapLoaders(ComponentJars::addLaterLibraries)),
              olderSnapshots)
          : null;
    }

    @Override
    public CompiledPipeline withPrivateClasses() {
      return new Compiled(
          plan.withCatalog(plan.catalog().mapLoaders(ComponentJars::copyLoader)), olderSnapshots);
    }

    @Override
    public CompiledPipeline withShardCount(int stage, int shardCount) {
      List<Integer> counts = new ArrayList<>(plan.topology().getShardCounts());
      counts.set(stage, shardCount);
      return new Compiled(plan.withShardCounts(counts), olderSnapshots);
    }

    @Override
    public CompiledPipeline withJars(String component, List<byte[]> jars) {
      return new Compiled(
          plan.withCatalog(plan.catalog().withJars(component, jars)), olderSnapshots);
    }

    @Override
    public List<String> getIsolatedComponents(int stageIndex) {
      Stage stage = plan.topology().stages().get(stageIndex);
      if (!plan.graph().getPipeline().rules().isAtLeast(RuleVersion.V4)
          || stage.mode() != Stage.Mode.SEAL
          || stage.components().size() < 2) {
        return List.of();
      }
      StagePlan stagePlan = plan.stages().get(stageIndex);
      Map<Integer, String> components = new HashMap<>();
      for (Task task : stagePlan.tasks()) {
        if (!task.canShareSlots()) {
          return List.of();
        }
        stagePlan.getOutputs(task).forEach(output -> components.put(output, task.getName()));
      }
      return stage.outputs().stream()
          .map(output -> Objects.requireNonNull(components.get(output)))
          .toList();
    }

    @Override
    public FeedEvaluator createEvaluator(LogGroup origin) {
      if (plan.graph().awaitsBarrier()) {
        throw new IllegalStateException("the plan's first windows need startAfter");
      }
      return new OriginEvaluator(plan, origin);
    }

    @Override
    public StageEngine createEngine(int stage, int shard, StageEngine.Context context) {
      return new ShardEngine(plan, stage, shard, context, olderSnapshots);
    }
  }

  /** Compiles {@code bundle}, or throws as {@link StoredPlans#read} does. */
  @Override
  public CompiledPipeline compile(Bundle bundle) {
    return new Compiled(StoredPlans.read(bundle), olderSnapshots);
  }
}
