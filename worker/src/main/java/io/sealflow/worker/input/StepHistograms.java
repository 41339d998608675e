package io.sealflow.worker.input;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;

/** Records how long a replica takes for each seal step, and how late that makes its output. */
final class StepHistograms {
  private final EventLoop loop;
  private final List<Integer> sources;
  private final DoubleConsumer durations;
  private final DoubleConsumer delays;
  private long startNanos;
  private long sealedTime;

  StepHistograms(ShardContext context) {
    loop = context.node().loop();
    sources = context.getStage().stepSources();
    Map<String, String> labels = Map.of("stage", context.getStage().name());
    durations = context.node().metrics().getHistogram("sealflow_stage_step_seconds", labels);
    delays = context.node().metrics().getHistogram("sealflow_stage_output_delay_seconds", labels);
  }

  void beginStep(SealStep step) {
    startNanos = loop.getMonotonicNanos();
    sealedTime = SealMap.CLOSED;
    for (SealStep.SourceAdvance advance : step.advances()) {
      if (sources.contains(advance.source())) {
        sealedTime = Math.min(sealedTime, advance.region().getMaxTime());
      }
    }
  }

  void finishStep() {
    durations.accept((loop.getMonotonicNanos() - startNanos) / 1e9);
    if (sealedTime != SealMap.CLOSED && sealedTime != SealMap.OPEN) {
      delays.accept(Math.max(0, loop.getWallClockMillis() - (double) sealedTime) / 1e3);
    }
  }
}
