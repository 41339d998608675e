package io.sealflow.controller.log;

import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedProcess;
import java.util.Map;
import java.util.TreeMap;

/** A log writer in a process of its own, which remembers the entries that it saw committed. */
final class RecordingWriter implements LogWriter.Listener {
  final SimulatedProcess process;
  final LogWriter writer;
  final Map<Long, LogEntry> committedEntries = new TreeMap<>();
  private final TreeMap<Long, LogEntry> pendingEntries = new TreeMap<>();
  boolean opened;
  String fencingReason;

  RecordingWriter(LogCluster cluster) {
    SimulatedClient client =
        cluster.simulation.addClient(new Principal(Principal.Role.NODE, "sequencer"));
    process = client;
    writer = LogCluster.createWriters(client).openWriter(LogCluster.CUT_LOG, this);
  }

  /** Opens the writer on an ingest node, which reports to the leader as a sequencer does. */
  RecordingWriter(LogCluster cluster, int nodeId) {
    process = cluster.simulation.getNode(nodeId);
    writer = cluster.createWritersOnNode(nodeId).openWriter(LogCluster.CUT_LOG, this);
  }

  /** Appends an entry that no other writer has, if the writer is open. */
  void appendEntry() {
    if (opened && fencingReason == null) {
      appendEntry(new LogEntry.StepComplete(process.getLoop().getRandom().nextLong()));
    }
  }

  void appendEntry(LogEntry entry) {
    if (opened && fencingReason == null) {
      pendingEntries.put(writer.append(entry), entry);
    }
  }

  @Override
  public void onOpened(long endOffset) {
    opened = true;
  }

  @Override
  public void onCommitted(long endOffset) {
    committedEntries.putAll(pendingEntries.headMap(endOffset));
    pendingEntries.headMap(endOffset).clear();
  }

  @Override
  public void onFenced(String reason) {
    fencingReason = reason;
  }
}
