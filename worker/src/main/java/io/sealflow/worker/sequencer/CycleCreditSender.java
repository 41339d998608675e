package io.sealflow.worker.sequencer;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.worker.input.InputDriver;
import io.sealflow.worker.sequencer.SequencerMessages.CycleCredit;
import io.sealflow.worker.sequencer.SequencerMessages.CycleCreditRequest;
import io.sealflow.worker.shard.Cycles;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.ShardContext;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Advances the {@link CycleWindow} for one replica, if it reads cuts and is on a cycle. */
public final class CycleCreditSender {
  /** Outlasts the interval at which a sequencer with a full window repeats its request. */
  private static final int REPORTING_TICKS = 3;

  private final ShardContext context;
  private final InputDriver driver;
  private final List<OutputLog> outputs;
  private final boolean isEnabled;
  private final Consumer<CycleCreditSender> onClosed;

  /** By sequencer node, the ticks for which it still gets every credit. */
  private final Map<Integer, Integer> remainingTicks = new TreeMap<>();

  private long creditOffset;

  CycleCreditSender(
      ShardContext context,
      InputDriver driver,
      List<OutputLog> outputs,
      Consumer<CycleCreditSender> onClosed) {
    this.onClosed = onClosed;
    this.context = context;
    this.driver = driver;
    this.outputs = outputs;
    isEnabled =
        context.getStage().mode().readsCuts()
            && context.getOutputLogs().stream()
                .anyMatch(log -> Cycles.containsOutput(context.topology(), log.group()));
  }

  public void onBoundary() {
    if (isEnabled && driver.getFrontier().cutOffset() > creditOffset && canAdvance()) {
      creditOffset = driver.getFrontier().cutOffset();
      getReceivers().forEach(this::sendCredit);
    }
  }

  /** Repeats the credit, which may have been lost or have waited for journal space. */
  public void onTick() {
    if (isEnabled) {
      updateCredit();
      getReceivers().forEach(this::sendCredit);
      remainingTicks.replaceAll((_, ticks) -> ticks - 1);
      remainingTicks.values().removeIf(ticks -> ticks == 0);
    }
  }

  public void close() {
    onClosed.accept(this);
  }

  /** The answer also shows the sequencer that this replica is reachable. */
  void onRequest(int nodeId, CycleCreditRequest request) {
    if (isEnabled && request.stage() == context.id().stage()) {
      if (request.isWindowFull()) {
        remainingTicks.put(nodeId, REPORTING_TICKS);
      }
      updateCredit();
      sendCredit(nodeId);
    }
  }

  private boolean canAdvance() {
    return outputs.stream().noneMatch(OutputLog::isCycleFull);
  }

  private void updateCredit() {
    if (canAdvance()) {
      creditOffset = driver.getFrontier().cutOffset();
    }
  }

  private Collection<Integer> getReceivers() {
    return context.node().network().getFeatureLevel() >= CycleCreditRequest.FEATURE_LEVEL
        ? remainingTicks.keySet()
        : context.metadata().getNodes().stream()
            .filter(node -> node.hasRole(NodeRole.SEQUENCER))
            .map(node -> node.spec().id())
            .toList();
  }

  private void sendCredit(int nodeId) {
    context.sendMessage(nodeId, new CycleCredit(context.id(), creditOffset));
  }
}
