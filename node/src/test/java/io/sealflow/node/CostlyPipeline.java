package io.sealflow.node;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Topology;
import java.lang.reflect.Proxy;
import java.util.function.LongConsumer;

/** A pipeline whose rows cost simulated CPU time on the node that evaluates or applies them. */
record CostlyPipeline(
    CompiledPipeline delegate, LongConsumer cpu, long evaluationNanos, long engineNanos)
    implements CompiledPipeline {
  @Override
  public Topology getTopology() {
    return delegate.getTopology();
  }

  @Override
  public FeedEvaluator createEvaluator(LogGroup origin) {
    FeedEvaluator evaluator = delegate.createEvaluator(origin);
    return batches -> {
      cpu.accept(evaluationNanos * batches.stream().mapToLong(EncodedBatch::readRowCount).sum());
      return evaluator.evaluate(batches);
    };
  }

  /** A proxy, so that only the method that has a cost is named. */
  @Override
  public StageEngine createEngine(int stage, int shard, StageEngine.Context context) {
    StageEngine engine = delegate.createEngine(stage, shard, context);
    return (StageEngine)
        Proxy.newProxyInstance(
            StageEngine.class.getClassLoader(),
            new Class<?>[] {StageEngine.class},
            (_, method, arguments) -> {
              if (method.getName().equals("acceptRows")) {
                cpu.accept(engineNanos * ((Batch) arguments[1]).rowCount());
              }
              return method.invoke(engine, arguments);
            });
  }
}
