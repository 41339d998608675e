package io.sealflow.node;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Topology;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A pipeline whose rows cost simulated CPU time on the node that evaluates or applies them.
 *
 * @param snapshotMillis the CPU time of writing the tables of one shard
 */
record CostlyPipeline(
    CompiledPipeline delegate,
    LongConsumer cpu,
    long evaluationNanos,
    long engineNanos,
    int snapshotMillis)
    implements CompiledPipeline {
  @Override
  public Topology getTopology() {
    return delegate.getTopology();
  }

  @Override
  public CompiledPipeline withShardCount(int stage, int shardCount) {
    return new CostlyPipeline(
        delegate.withShardCount(stage, shardCount),
        cpu,
        evaluationNanos,
        engineNanos,
        snapshotMillis);
  }

  @Override
  public FeedEvaluator createEvaluator(LogGroup origin) {
    FeedEvaluator evaluator = delegate.createEvaluator(origin);
    return new FeedEvaluator() {
      @Override
      public Evaluation evaluate(List<byte[]> batches) {
        consumeEvaluationTime(batches);
        return evaluator.evaluate(batches);
      }

      @Override
      public Evaluation evaluateUncombined(List<byte[]> batches) {
        consumeEvaluationTime(batches);
        return evaluator.evaluateUncombined(batches);
      }
    };
  }

  private void consumeEvaluationTime(List<byte[]> batches) {
    cpu.accept(evaluationNanos * batches.stream().mapToLong(EncodedBatch::readRowCount).sum());
  }

  /** A proxy, so that only the methods that have a cost are named. */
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
              Object result = method.invoke(engine, arguments);
              return result instanceof SnapshotWriter writer ? addCost(writer) : result;
            });
  }

  private SnapshotWriter addCost(SnapshotWriter writer) {
    return new SnapshotWriter() {
      private int remainingMillis = snapshotMillis;

      @Override
      public boolean isBlocking() {
        return writer.isBlocking();
      }

      @Override
      public boolean proceed() throws IOException {
        if (isBlocking() || remainingMillis == 0) {
          return writer.proceed();
        }
        remainingMillis--;
        cpu.accept(1_000_000);
        return false;
      }
    };
  }
}
