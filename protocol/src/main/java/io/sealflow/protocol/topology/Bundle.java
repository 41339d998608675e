package io.sealflow.protocol.topology;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything from which a node compiles a pipeline.
 *
 * @param tables the contents of lookup tables, by the path in the pipeline file
 * @param options the options with which it was planned, such as the shard count
 * @param plan the planner's decisions; null before planning, and in a bundle of release c5113af
 */
public record Bundle(
    String pipelineText,
    Map<String, byte[]> tables,
    List<byte[]> jars,
    Map<String, String> options,
    @Nullable String plan) {
  /** Creates a bundle without a plan. */
  public Bundle(
      String pipelineText,
      Map<String, byte[]> tables,
      List<byte[]> jars,
      Map<String, String> options) {
    this(pipelineText, tables, jars, options, null);
  }

  public Bundle withJars(List<byte[]> newJars) {
    return new Bundle(pipelineText, tables, newJars, options, plan);
  }

  public Bundle withPlan(String newPlan) {
    return new Bundle(pipelineText, tables, jars, options, newPlan);
  }
}
