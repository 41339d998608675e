package io.sealflow.worker.shard;

import io.sealflow.protocol.batch.Batch;
import java.util.function.BooleanSupplier;

/** The output of a run that neither writes nor votes. */
public class DiscardingLog implements OutputLog {
  private final OutputPosition start;

  public DiscardingLog(OutputPosition start) {
    this.start = start;
  }

  @Override
  public void appendRows(Batch rows) {}

  @Override
  public void appendMarker(long step) {}

  @Override
  public boolean hasCredit() {
    return true;
  }

  @Override
  public boolean hasReserve() {
    return true;
  }

  @Override
  public BooleanSupplier createCommitBarrier() {
    return () -> false;
  }

  @Override
  public long getCommittedOffset() {
    return start.offset();
  }

  @Override
  public OutputPosition getPosition() {
    return start;
  }

  @Override
  public boolean hasUnresolvedMismatch() {
    return false;
  }

  @Override
  public void stop() {}

  @Override
  public void close() {
    stop();
  }
}
