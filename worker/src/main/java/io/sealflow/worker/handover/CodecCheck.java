package io.sealflow.worker.handover;

import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.store.budget.NodeBudget;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.shard.ShardContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether the jars of a replacement can read this replica's checkpoint at the barrier. After
 * a correction the shards of a stage run different jars, and one that reads the state of some may
 * not read that of the others.
 */
public final class CodecCheck {
  private static final CallbackPolicy CODEC_POLICY =
      new CallbackPolicy(CallbackPolicy.DEFAULT_TIMEOUT, List.of(), null, _ -> {});

  private final ShardContext context;
  private final CheckpointStore store;
  private final CompiledPipeline pipeline;
  private @Nullable SlicedIo slices;
  private boolean hasSucceeded;
  private @Nullable String failure;

  public CodecCheck(ShardContext context, CheckpointStore store, CompiledPipeline pipeline) {
    this.context = context;
    this.store = store;
    this.pipeline = pipeline;
  }

  /** Discards the result of an earlier replacement. */
  void reset() {
    slices = null;
    hasSucceeded = false;
    failure = null;
  }

  boolean hasPassed() {
    return hasSucceeded
        || context.getShards().getLatestShards().stream()
            .mapToObj(
                shard ->
                    PoisonDecisions.getDecisions(context.metadata(), context.id().stage(), shard))
            .flatMap(List::stream)
            .allMatch(decision -> decision.correction() == null);
  }

  @Nullable String getFailure() {
    return failure;
  }

  /** Runs a slice, or returns false if none remains. The store must hold the final checkpoint. */
  boolean runSlice(Deployment next, List<String> components) {
    if (failure != null || hasPassed()) {
      return false;
    }
    try {
      if (slices == null) {
        slices =
            FinalCheckpoint.readSnapshot(
                context,
                store,
                input -> createEngine(next).decodeState(input, Set.copyOf(components)));
      }
      hasSucceeded = components.isEmpty() || slices.proceed();
    } catch (UncheckedIOException | CorruptFileException e) {
      throw e;
    } catch (IOException
        | RuntimeException
        | LinkageError
        | AssertionError
        | StackOverflowError e) {
      failure =
          ("the new jars cannot read the state of %s: %s. Since a correction, the shards of that stage run different jars;"
                  + " deploy a jar whose codecs read what each of those has written")
              .formatted(context.getDescription(), e);
    }
    return true;
  }

  /** The engine has a budget of its own and gets no row, so it need not be closed. */
  private StageEngine createEngine(Deployment next) {
    return pipeline
        .withJars(context.metadata().decodeBundle(next).jars())
        .createEngine(
            context.id().stage(),
            context.getKeyRange().shard(),
            new StageEngine.Context(
                (_, _) -> {}, store.getDirectory(), new NodeBudget(Long.MAX_VALUE), CODEC_POLICY));
  }
}
