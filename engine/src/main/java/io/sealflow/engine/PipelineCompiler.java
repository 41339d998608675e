package io.sealflow.engine;

import io.sealflow.analyzer.Analysis;
import io.sealflow.engine.feed.OriginEvaluator;
import io.sealflow.engine.shard.ShardEngine;
import io.sealflow.model.load.InvalidPipelineException;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.OperatorCatalog;
import io.sealflow.planner.plan.Plan;
import io.sealflow.planner.plan.Planner;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;

/** Loads, analyzes and plans a bundle. */
public final class PipelineCompiler implements CompiledPipeline.Compiler {
  private static final String FILE_NAME = "pipeline.yaml";

  private record Compiled(Plan plan) implements CompiledPipeline {
    @Override
    public Topology getTopology() {
      return plan.topology();
    }

    @Override
    public FeedEvaluator createEvaluator(LogGroup origin) {
      return new OriginEvaluator(plan, origin);
    }

    @Override
    public StageEngine createEngine(int stage, int shard, StageEngine.Context context) {
      return new ShardEngine(plan, stage, context);
    }
  }

  /**
   * Compiles {@code bundle}.
   *
   * @throws InvalidPipelineException if the file or its analysis has errors
   * @throws IllegalArgumentException if an option is invalid or the pipeline is for analysis only
   */
  @Override
  public CompiledPipeline compile(Bundle bundle) {
    PlannerOptions options = PlannerOptions.parse(bundle.options());
    ClassLoader classLoader = ComponentJars.createClassLoader(bundle.jars());
    PipelineFiles files =
        new PipelineFiles(FILE_NAME, bundle.pipelineText(), bundle.tables(), options.rules());
    Analysis analysis = Bundles.analyzeForDeployment(files, classLoader);
    OperatorCatalog catalog = new OperatorCatalog(classLoader, bundle.options());
    return new Compiled(Planner.createPlan(analysis, catalog, options));
  }
}
