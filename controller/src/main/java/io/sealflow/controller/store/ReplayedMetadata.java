package io.sealflow.controller.store;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.HistorySummary;

/** The metadata that results from a controller's stored log. */
public final class ReplayedMetadata implements Consensus.ReplayedState {
  private final MetadataStateMachine stateMachine = new MetadataStateMachine();

  @Override
  public void applyCommand(byte[] command) {
    stateMachine.applyCommand(command);
  }

  @Override
  public byte[] createSnapshot() {
    return stateMachine.createSnapshot();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    stateMachine.restoreSnapshot(snapshot);
  }

  @Override
  public ControllerSet getControllerSet() {
    return ControllerSet.of(stateMachine.getMetadata());
  }

  @Override
  public HistorySummary getHistorySummary() {
    return HistorySummary.of(stateMachine.getMetadata());
  }
}
