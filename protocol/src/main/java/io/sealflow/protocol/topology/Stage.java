package io.sealflow.protocol.topology;

import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;

/**
 * Fused components, split into shards with three active replicas each.
 *
 * @param shardCount the planned one; {@code StageShards} has the shards of a running cluster
 * @param feeds the inputs, as indexes into {@link Topology#feeds}
 * @param outputs indexes into {@link Topology#outputs}
 * @param stepSources the sources whose seal steps the stage needs; if empty it reads no steps
 * @param isPrompt whether seals that are less than a second apart can release its output, or that
 *     of a stage that awaits it. It then also applies {@link SealStep#isMinor minor} steps
 */
public record Stage(
    String name,
    Mode mode,
    int shardCount,
    List<String> components,
    List<Integer> feeds,
    List<Integer> outputs,
    List<Integer> stepSources,
    @SinceRevision(4) boolean isPrompt) {
  public static final int MAX_SHARD_COUNT = 4096;

  public Stage(
      String name,
      Mode mode,
      int shardCount,
      List<String> components,
      List<Integer> feeds,
      List<Integer> outputs,
      List<Integer> stepSources) {
    this(name, mode, shardCount, components, feeds, outputs, stepSources, false);
  }

  public Stage toPrompt() {
    return new Stage(name, mode, shardCount, components, feeds, outputs, stepSources, true);
  }

  public Stage withShardCount(int count) {
    return new Stage(name, mode, count, components, feeds, outputs, stepSources, isPrompt);
  }

  /** Returns whether {@code shard} reads log {@code logIndex} of the origins of the feeds. */
  public boolean readsLog(int shard, int logIndex) {
    return !mode.readsOneLog() || logIndex == shard;
  }

  /** Returns whether {@code step} advances one of the step sources, and is not skipped. */
  public boolean needsStep(SealStep step) {
    return !skipsStep(step)
        && step.advances().stream().anyMatch(advance -> stepSources.contains(advance.source()));
  }

  /** Returns whether the stage neither waits for the positions of {@code step} nor applies it. */
  public boolean skipsStep(SealStep step) {
    return step.isMinor() && !isPrompt;
  }

  /** How replicas agree on their output. */
  public enum Mode {
    /** Rows are processed on arrival. Replicas emit equal multisets, into written logs. */
    ARRIVAL,
    /** Output is emitted only by seal steps. Replicas emit equal bytes, into computed logs. */
    SEAL,
    /** Rows and steps are applied in the order of the cut log. Outputs are computed logs. */
    ORDER,
    /**
     * The only feed comes from an ordered stage with the same shard count, and shard i reads only
     * log i, in offset order, with steps applied at their markers. Outputs are computed logs.
     */
    INHERITED_ORDER,
    /**
     * The table of a sink with a {@link SinkKey}. Every shard reads the stored entries of all the
     * sink's logs and keeps its own keys. It has no output, and no engine of the pipeline.
     */
    TABLE;

    /** Returns whether the servers of the feeds compute and shard their rows. */
    public boolean readsRows() {
      return this != TABLE;
    }

    /** Returns whether outputs are written logs with one writer; otherwise they are computed. */
    public boolean hasWrittenOutputs() {
      return this == ARRIVAL;
    }

    /** Returns whether all replicas apply rows in one order, so that entry boundaries matter. */
    public boolean isOrdered() {
      return this == ORDER || this == INHERITED_ORDER;
    }

    /** Returns whether the stage has a cut log. */
    public boolean readsCuts() {
      return this == ORDER;
    }

    /** Returns whether shard i reads only log i of its feed; otherwise it reads every log. */
    public boolean readsOneLog() {
      return this == INHERITED_ORDER;
    }

    /** Returns whether rows cause output only when a step closes them. */
    public boolean emitsOnlyAtSteps() {
      return this == SEAL;
    }
  }
}
