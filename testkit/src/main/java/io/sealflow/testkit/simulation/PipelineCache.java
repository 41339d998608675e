package io.sealflow.testkit.simulation;

import static java.util.Objects.requireNonNull;

import io.sealflow.engine.PipelineCompiler;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.topology.Bundle;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Plans and compiles each simulated pipeline once for many seeds. It belongs to one thread. */
final class PipelineCache implements CompiledPipeline.Compiler {
  private final Map<SimulatedPipeline.Variant, SimulatedPipeline> pipelines = new HashMap<>();
  private final Map<List<Object>, CompiledPipeline> compiled = new HashMap<>();

  SimulatedPipeline getPipeline(SimulatedPipeline.Variant variant) {
    return pipelines.computeIfAbsent(variant, SimulatedPipeline::compile);
  }

  @Override
  public CompiledPipeline compile(Bundle bundle) {
    return compiled.computeIfAbsent(
        List.of(
            bundle.pipelineText(),
            requireNonNull(bundle.plan()),
            bundle.jars().stream().map(ByteBuffer::wrap).toList()),
        _ -> new PipelineCompiler().compile(bundle));
  }
}
