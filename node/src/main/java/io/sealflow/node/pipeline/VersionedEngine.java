package io.sealflow.node.pipeline;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.InheritedState;
import io.sealflow.protocol.engine.Settlement;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.SnapshotWriter;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.seal.SealStep;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;

/** Gives an engine the feeds and the sources of its plan instead of the cluster's ids. */
final class VersionedEngine implements StageEngine {
  private final StageEngine engine;
  private final PipelineVersion version;

  VersionedEngine(StageEngine engine, PipelineVersion version) {
    this.engine = engine;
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

  @Override
  public void flush() {
    engine.flush();
  }

  @Override
  public boolean continueStep() {
    return engine.continueStep();
  }

  @Override
  public Settlement settleState(Set<String> components, LongPredicate isMemoryFull) {
    return engine.settleState(components, isMemoryFull);
  }

  @Override
  public SnapshotWriter writeSnapshot(DataOutput output) throws IOException {
    return engine.writeSnapshot(output);
  }

  @Override
  public SlicedIo readSnapshot(DataInput input) throws IOException {
    return engine.readSnapshot(input);
  }

  @Override
  public SlicedIo restoreSections(InheritedState inherited) throws IOException {
    return engine.restoreSections(inherited);
  }

  @Override
  public boolean hasUnboundedFanOut() {
    return engine.hasUnboundedFanOut();
  }

  @Override
  public long getWindowStateBytes() {
    return engine.getWindowStateBytes();
  }

  @Override
  public SlicedIo decodeState(DataInput input, Set<String> components) throws IOException {
    return engine.decodeState(input, components);
  }

  @Override
  public List<String> getSpillFiles() {
    return engine.getSpillFiles();
  }

  @Override
  public long getPartitionCount() {
    return engine.getPartitionCount();
  }

  @Override
  public void close() {
    engine.close();
  }
}
