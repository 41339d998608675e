package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.ReplacementWarmUp;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.topology.Bundle;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplacementWarmUpTest {
  @Test
  void warmUpRehearsesAReplacementWithoutFailing() {
    Bundle bundle = Bundles.create(HourlyTotalsJob.PIPELINE, Map.of());
    CompiledPipeline compiled = new PipelineCompiler().compile(bundle);

    assertThatCode(() -> ReplacementWarmUp.linkReplacementCode(compiled))
        .doesNotThrowAnyException();
  }
}
