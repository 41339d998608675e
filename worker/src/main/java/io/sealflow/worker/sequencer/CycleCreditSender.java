package io.sealflow.worker.sequencer;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.worker.input.InputDriver;
import io.sealflow.worker.sequencer.SequencerMessages.CycleCredit;
import io.sealflow.worker.shard.Cycles;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;

/** Advances the {@link CycleWindow} for one replica, if it reads cuts and is on a cycle. */
public final class CycleCreditSender {
  private final ShardContext context;
  private final InputDriver driver;
  private final List<OutputLog> outputs;
  private final boolean isEnabled;
  private long sentOffset;

  public CycleCreditSender(ShardContext context, InputDriver driver, List<OutputLog> outputs) {
    this.context = context;
    this.driver = driver;
    this.outputs = outputs;
    isEnabled =
        context.getStage().mode().readsCuts()
            && context.getOutputLogs().stream()
                .anyMatch(log -> Cycles.containsOutput(context.topology(), log.group()));
  }

  public void onBoundary() {
    if (isEnabled && driver.getFrontier().cutOffset() > sentOffset && canAdvance()) {
      sendCredit();
    }
  }

  /**
   * Repeats the credit, which may have been lost or have preceded a takeover. The repetition also
   * shows the sequencer that this replica is reachable.
   */
  public void onTick() {
    if (isEnabled) {
      sendCredit();
    }
  }

  private boolean canAdvance() {
    return outputs.stream().noneMatch(OutputLog::isCycleFull);
  }

  private void sendCredit() {
    if (canAdvance()) {
      sentOffset = driver.getFrontier().cutOffset();
    }
    CycleCredit credit = new CycleCredit(context.id(), sentOffset);
    context.metadata().getNodes().stream()
        .filter(node -> node.hasRole(NodeRole.SEQUENCER))
        .forEach(node -> context.sendMessage(node.spec().id(), credit));
  }
}
