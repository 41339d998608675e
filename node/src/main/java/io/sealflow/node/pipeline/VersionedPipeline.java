package io.sealflow.node.pipeline;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Translates between the cluster's ids and the list indexes of the active version's plan. */
final class VersionedPipeline implements CompiledPipeline {
  private final CompiledPipeline planned;
  private final PipelineVersions versions;
  private final PipelineVersion version;

  VersionedPipeline(CompiledPipeline planned, PipelineVersions versions) {
    this.planned = planned;
    this.versions = versions;
    version = versions.getActive();
  }

  @Override
  public Topology getTopology() {
    return versions.topology();
  }

  @Override
  public boolean hasFeed(int feed) {
    return version.feeds().contains(feed);
  }

  @Override
  public boolean isSinkOutput(int output, Principal reader) {
    return versions.versions().stream()
        .flatMap(any -> any.sinks().stream())
        .anyMatch(sink -> sink.outputs().contains(output) && reader.canReadSink(sink.name()));
  }

  @Override
  public FeedEvaluator createEvaluator(LogGroup origin) {
    boolean isSource = origin.kind() == LogGroup.Kind.SOURCE;
    int index =
        isSource
            ? version.sources().indexOf(origin.index())
            : origin.index() - version.outputs().start();
    FeedEvaluator evaluator = planned.createEvaluator(new LogGroup(origin.kind(), index));
    UnaryOperator<byte[]> toPlannedLayout =
        isSource
            ? new SourceLayout(
                    getTopology().sources().get(origin.index()).schema(),
                    planned.getTopology().sources().get(index).schema())
                ::convertBatch
            : UnaryOperator.identity();
    return new FeedEvaluator() {
      @Override
      public Evaluation evaluate(List<byte[]> batches) {
        return translateFeeds(evaluator.evaluate(convertBatches(batches)));
      }

      @Override
      public Evaluation evaluateUncombined(List<byte[]> batches) {
        return translateFeeds(evaluator.evaluateUncombined(convertBatches(batches)));
      }

      @Override
      public void enableSpanLimit() {
        evaluator.enableSpanLimit();
      }

      private List<byte[]> convertBatches(List<byte[]> batches) {
        return batches.stream().map(toPlannedLayout).toList();
      }
    };
  }

  private FeedEvaluator.Evaluation translateFeeds(FeedEvaluator.Evaluation evaluation) {
    return (feed, shard, shardCount) ->
        evaluation.getRows(feed - version.feeds().start(), shard, shardCount);
  }

  @Override
  public boolean keepsSharding(String component) {
    return planned.keepsSharding(component);
  }

  @Override
  public boolean isCustom(String component) {
    return planned.isCustom(component);
  }

  @Override
  public CompiledPipeline withJars(List<byte[]> jars) {
    return new VersionedPipeline(planned.withJars(jars), versions);
  }

  @Override
  public @Nullable CompiledPipeline withRuntimeLibraries(int stage) {
    CompiledPipeline pipeline = planned.withRuntimeLibraries(stage - version.stages().start());
    return pipeline == null ? null : new VersionedPipeline(pipeline, versions);
  }

  @Override
  public CompiledPipeline withShardCount(int stage, int shardCount) {
    return new VersionedPipeline(
        planned.withShardCount(stage - version.stages().start(), shardCount), versions);
  }

  @Override
  public CompiledPipeline withJars(String component, List<byte[]> jars) {
    return new VersionedPipeline(planned.withJars(component, jars), versions);
  }

  @Override
  public List<String> getIsolatedComponents(int stage) {
    return planned.getIsolatedComponents(stage - version.stages().start());
  }

  @Override
  public StageEngine createEngine(int stage, int shard, StageEngine.Context context) {
    StageEngine.Emitter emitter =
        (output, batch) -> context.emitter().emit(version.outputs().start() + output, batch);
    return new VersionedEngine(
        planned.createEngine(stage - version.stages().start(), shard, context.withEmitter(emitter)),
        version);
  }
}
