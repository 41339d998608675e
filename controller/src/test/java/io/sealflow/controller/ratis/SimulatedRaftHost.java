package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.ratis.RatisMessages.DiskSummary;
import io.sealflow.controller.ratis.RatisMessages.Generation;
import io.sealflow.controller.ratis.SimulatedRaftServer.Log;
import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The stored logs and the {@link SimulatedRaftServer} of one start of a controller. */
final class SimulatedRaftHost implements RaftHost {
  private static final Duration STEP_PERIOD = Duration.ofMillis(20);

  private final EventLoop loop;
  private final Function<SessionId, SimulatedRaftServer> reachablePeers;
  private final List<Log> earlierLogs;
  private Consensus.Listener listener;
  private Runnable onRoleChange;
  private SimulatedRaftServer server;
  private int deliveredCount;

  SimulatedRaftHost(
      EventLoop loop, List<Log> logs, Function<SessionId, SimulatedRaftServer> reachablePeers) {
    this.loop = loop;
    this.reachablePeers = reachablePeers;
    earlierLogs = new ArrayList<>(logs);
  }

  SimulatedRaftServer getServer() {
    return server;
  }

  List<Log> copyDisk() {
    List<Log> logs = new ArrayList<>(earlierLogs);
    if (server != null) {
      logs.add(server.log);
    }
    return logs;
  }

  @Override
  public void start(Consensus.Listener newListener, ControllerLinks links, Runnable onChange) {
    listener = newListener;
    onRoleChange = onChange;
    loop.scheduleRepeating(STEP_PERIOD, this::runStep);
  }

  private void runStep() {
    if (server != null) {
      server.runStep();
      onRoleChange.run();
    }
  }

  private Log getBestLog() {
    return earlierLogs.stream().max(Comparator.comparing(Log::getPosition)).orElse(Log.EMPTY);
  }

  @Override
  public StoredLog getStoredLog() {
    Log best = getBestLog();
    ValueState state = new ValueState();
    best.getCommands(best.entries().size()).forEach(state::applyCommand);
    long highestGeneration = earlierLogs.stream().mapToLong(Log::generation).max().orElse(0);
    return new StoredLog(
        new DiskSummary(best.getPosition(), highestGeneration, false, state.getHistorySummary()),
        state.getControllerSet(),
        best.session());
  }

  @Override
  public void startServer(
      SessionId id,
      Generation generation,
      Consumer<RaftMember> onStarted,
      Runnable onAcknowledgement) {
    Log origin = generation.isFoundedBy(id) ? getBestLog() : Log.EMPTY;
    List<byte[]> commands = origin.getCommands(origin.entries().size());
    Log log = new Log(id.session(), generation.number(), origin.getPosition(), commands, List.of());
    runLater(
        () -> {
          server =
              new SimulatedRaftServer(
                  loop,
                  id,
                  generation,
                  log,
                  reachablePeers,
                  this::deliverCommands,
                  onAcknowledgement);
          onStarted.accept(server);
        });
  }

  private void deliverCommands(List<byte[]> commands) {
    while (deliveredCount < commands.size()) {
      listener.applyCommand(commands.get(deliveredCount++));
    }
  }

  @Override
  public void stopServer(Runnable onStopped) {
    server.isStopping = true;
    runLater(
        () -> {
          earlierLogs.add(server.log);
          server = null;
          onStopped.run();
        });
  }

  private void runLater(Runnable task) {
    loop.schedule(Duration.ofMillis(loop.getRandom().nextInt(150)), task);
  }

  @Override
  public void deleteEarlierLogs() {
    earlierLogs.clear();
  }

  @Override
  public void close() {}
}
