package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.ratis.RatisMessages.Position;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.HistorySummary;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/** Applies the stored log of one session entry by entry, so that only the state is in memory. */
final class LogReplay {
  private final Consensus.ReplayedState state;
  private final long generation;
  private final Position origin;
  private final long originCommandCount;
  private long commandCount;
  private TermIndex lastEntry;

  LogReplay(
      Consensus.ReplayedState state, long generation, History snapshot, TermIndex snapshotEnd) {
    this.state = state;
    this.generation = generation;
    origin = snapshot.origin();
    originCommandCount = snapshot.originCommandCount();
    commandCount = snapshot.getCommandCount();
    lastEntry = snapshotEnd;
    if (snapshot.stateCommandCount() > 0) {
      state.restoreSnapshot(snapshot.state());
    }
    snapshot.commands().forEach(state::applyCommand);
  }

  /** Ignores {@code entry} unless it continues the log. */
  void applyEntry(LogEntryProto entry) {
    if (entry.getIndex() != lastEntry.getIndex() + 1 || entry.getTerm() < lastEntry.getTerm()) {
      return;
    }
    lastEntry = TermIndex.valueOf(entry);
    byte[] command = RatisServer.getCommand(entry);
    if (command != null) {
      commandCount++;
      state.applyCommand(command);
    }
  }

  /** A generation without a command may never have formed, so it ranks as its founding log. */
  Position getPosition() {
    return commandCount == originCommandCount
        ? origin
        : new Position(generation, lastEntry.getTerm(), lastEntry.getIndex());
  }

  ControllerSet getControllerSet() {
    return state.getControllerSet();
  }

  HistorySummary getHistorySummary() {
    return state.getHistorySummary();
  }

  /** Returns the first snapshot of a generation that is founded from this log. */
  History createFoundingHistory() {
    byte[] snapshot = commandCount == 0 ? new byte[0] : state.createSnapshot();
    return new History(getPosition(), commandCount, commandCount, snapshot, List.of());
  }
}
