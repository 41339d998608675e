package io.sealflow.node.pipeline;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.ForwardingEngine;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.seal.SealStep;
import java.util.ArrayList;
import java.util.List;

/** Gives an engine the feeds and the sources of its plan instead of the cluster's ids. */
final class VersionedEngine extends ForwardingEngine {
  private final PipelineVersion version;

  VersionedEngine(StageEngine engine, PipelineVersion version) {
    super(engine);
    this.version = version;
  }

  @Override
  public void acceptRows(int feed, Batch rows) {
    engine.acceptRows(feed - version.feeds().start(), rows);
  }

  @Override
  public void beginStep(SealStep step) {
    List<SealStep.SourceAdvance> advances = new ArrayList<>();
    for (SealStep.SourceAdvance advance : step.advances()) {
      int index = version.sources().indexOf(advance.source());
      if (index >= 0) {
        advances.add(
            new SealStep.SourceAdvance(
                index, advance.region(), advance.membershipVersion(), advance.positions()));
      }
    }
    engine.beginStep(new SealStep(step.number(), advances));
  }
}
