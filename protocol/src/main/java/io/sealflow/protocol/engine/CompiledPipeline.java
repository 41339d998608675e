package io.sealflow.protocol.engine;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The code of a planned pipeline. The planner implements it and the runtime calls it. */
public interface CompiledPipeline {
  /** Compiles a deployed bundle. Custom classes are loaded only by {@link #createEngine}. */
  interface Compiler {
    CompiledPipeline compile(Bundle bundle);
  }

  Topology getTopology();

  /** Returns whether this pipeline evaluates {@code feed}, which another version's does not. */
  default boolean hasFeed(int feed) {
    return feed >= 0 && feed < getTopology().feeds().size();
  }

  /**
   * Returns this pipeline as it runs after a replacement's barrier, which fixes the first complete
   * window of each component that starts there.
   *
   * @param lastEventTimes by source name, a time that no event before the barrier exceeds, and that
   *     is not below the times that are closed for all keys; absent if there is no such time
   */
  default CompiledPipeline startAfter(Map<String, Long> lastEventTimes) {
    return this;
  }

  /**
   * Returns whether {@code output} belongs, in this or an earlier version, to a sink that {@code
   * reader} may read.
   */
  default boolean isSinkOutput(int output, Principal reader) {
    return getTopology().sinks().stream()
        .anyMatch(sink -> sink.outputs().contains(output) && reader.canReadSink(sink.name()));
  }

  /** Returns this plan with the custom classes of {@code jars}, which must read the same fields. */
  default CompiledPipeline withJars(List<byte[]> jars) {
    return this;
  }

  /**
   * Returns this plan as release 0.4.0 ran it, with the runtime's libraries in place of those in
   * the jars of an earlier deployment. Returns null if {@code stage} would run the same classes.
   */
  default @Nullable CompiledPipeline withRuntimeLibraries(int stage) {
    return null;
  }

  /** Returns this plan with its own copy of the jars' classes, and so of their static fields. */
  default CompiledPipeline withPrivateClasses() {
    return this;
  }

  /** Returns this plan for the engines of {@code stage} after a resharding. */
  default CompiledPipeline withShardCount(int stage, int shardCount) {
    throw new UnsupportedOperationException("this pipeline cannot be resharded");
  }

  /** As {@link #withJars(List)}, but only for {@code component}. */
  default CompiledPipeline withJars(String component, List<byte[]> jars) {
    return withJars(jars);
  }

  /**
   * Returns the component of each output of {@code stage}, in their order, if the stage has several
   * custom components that can run without each other. Otherwise returns an empty list.
   */
  default List<String> getIsolatedComponents(int stage) {
    return List.of();
  }

  /** Returns whether {@code component} runs a class of the jars. */
  default boolean isCustom(String component) {
    return false;
  }

  FeedEvaluator createEvaluator(LogGroup origin);

  StageEngine createEngine(int stage, int shard, StageEngine.Context context);

  /** Returns true only if the previous version sharded the component's rows by the same hash. */
  default boolean keepsSharding(String component) {
    return false;
  }
}
