package io.sealflow.protocol.engine;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealStep;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Forwards every call to another engine. */
public abstract class ForwardingEngine implements StageEngine {
  protected final StageEngine engine;

  protected ForwardingEngine(StageEngine engine) {
    this.engine = engine;
  }

  @Override
  public void acceptRows(int feed, Batch rows) {
    engine.acceptRows(feed, rows);
  }

  @Override
  public void beginStep(SealStep step) {
    engine.beginStep(step);
  }

  @Override
  public void flush() {
    engine.flush();
  }

  @Override
  public boolean continueFlush() {
    return engine.continueFlush();
  }

  @Override
  public boolean applyQueuedRows() {
    return engine.applyQueuedRows();
  }

  @Override
  public boolean continueStep() {
    return engine.continueStep();
  }

  @Override
  public Settlement settleState(Set<String> components) {
    return engine.settleState(components);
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
  public boolean hasWaitingRows(String component) {
    return engine.hasWaitingRows(component);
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
  public boolean maintainState() {
    return engine.maintainState();
  }

  @Override
  public boolean isSortingOnDisk() {
    return engine.isSortingOnDisk();
  }

  @Override
  public boolean evictIntoReserve() {
    return engine.evictIntoReserve();
  }

  @Override
  public void setHandoverPending(boolean isPending) {
    engine.setHandoverPending(isPending);
  }

  @Override
  public RetainedState retainState() {
    return engine.retainState();
  }

  @Override
  public boolean isFlushing() {
    return engine.isFlushing();
  }

  @Override
  public long getDirtyBytes() {
    return engine.getDirtyBytes();
  }

  @Override
  public boolean awaitsDisk() {
    return engine.awaitsDisk();
  }

  @Override
  public List<KeyShare> findHotKeys(String component) {
    return engine.findHotKeys(component);
  }

  @Override
  public Map<String, StateStatistics> getStateStatistics() {
    return engine.getStateStatistics();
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
