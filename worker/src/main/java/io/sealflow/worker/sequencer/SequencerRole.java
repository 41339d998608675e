package io.sealflow.worker.sequencer;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.archive.ArchiveMessages.PauseCuts;
import io.sealflow.protocol.control.ReplacementMessages.PausedCuts;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.worker.election.WriterElection;
import io.sealflow.worker.election.WriterElections;
import io.sealflow.worker.sequencer.SequencerMessages.SequencerHeartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Writes the cut log of every active stage in mode ORDER, or stands by to take it over. */
public final class SequencerRole {
  private static final Duration CONNECT_PERIOD = Duration.ofMillis(50);

  /** For this long, a sequencer that was deposed with an unreachable input has the last rank. */
  private static final Duration DEMOTION_PERIOD = Duration.ofMinutes(2);

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Feeds feeds;
  private final WriterElections elections;
  private final Map<Integer, CutWriter> activeWriters = new TreeMap<>();
  private final List<WriterElection> joinedElections = new ArrayList<>();
  private List<Integer> sequencerNodes = List.of();
  private List<Integer> serverNodes = List.of();
  private int nextServerIndex;
  private int joinedVersion;

  /** Starts the role. */
  public SequencerRole(
      NodeContext node, ClusterMetadata metadata, Feeds feeds, LogWriter.Factory writers) {
    this.node = node;
    this.metadata = metadata;
    this.feeds = feeds;
    elections = new WriterElections(node, metadata, writers, SequencerHeartbeat::new);
    node.network().setHandler(SequencerHeartbeat.class, this::onHeartbeat);
    node.network()
        .setHandler(
            SequencerMessages.CycleCredit.class,
            (peer, credit) -> {
              CutWriter writer = activeWriters.get(credit.shard().stage());
              if (writer != null) {
                writer.onCycleCredit(peer.getNodeId(), credit);
              }
            });
    node.network().setHandler(PauseCuts.class, (_, request) -> pauseCuts(request));
    node.metrics().addCollector(this::collectMetrics);
    node.loop().scheduleRepeating(CONNECT_PERIOD, this::connectToNextServer);
    node.loop()
        .scheduleRepeating(
            CutWriter.INPUT_CHECK_PERIOD,
            () -> activeWriters.values().forEach(CutWriter::checkInputs));
    node.loop()
        .scheduleRepeating(
            CutWriter.CREDIT_REQUEST_PERIOD,
            () -> activeWriters.values().forEach(CutWriter::repeatCreditRequest));
    metadata.addListener(this::onMetadataChange);
    updateNodes();
    joinElections();
  }

  /** Returns the position of each cut log that this node writes; for a replacement's barrier. */
  public List<PausedCuts> getPausedCuts() {
    return activeWriters.values().stream()
        .map(CutWriter::findPosition)
        .filter(Objects::nonNull)
        .toList();
  }

  /** A live standby ignores a sequencer that is down, which gets no new logs or seal steps. */
  private void onHeartbeat(Peer peer, SequencerHeartbeat heartbeat) {
    if (metadata.isLive(peer.getNodeId()) || !metadata.isLive(node.node().id())) {
      elections.onHeartbeat(peer, heartbeat.logs());
    }
  }

  private void pauseCuts(PauseCuts request) {
    request.stages().stream()
        .map(activeWriters::get)
        .filter(Objects::nonNull)
        .forEach(writer -> writer.pauseCuts(Duration.ofMillis(request.durationMillis())));
  }

  private void onMetadataChange(MetadataChange change) {
    if (change.affects(RecordKey.Kind.NODE)) {
      updateNodes();
    }
    joinElections();
    if (change.affects(RecordKey.Kind.REPLACEMENT)) {
      activeWriters.values().forEach(CutWriter::updateLimits);
    }
    if (change.hasNewSteps()) {
      activeWriters.values().forEach(CutWriter::scheduleCut);
    }
  }

  /** A takeover needs many of the servers at once, and their handshakes would double its time. */
  private void connectToNextServer() {
    if (!joinedElections.isEmpty() && !serverNodes.isEmpty()) {
      nextServerIndex = (nextServerIndex + 1) % serverNodes.size();
      node.network().getPeer(serverNodes.get(nextServerIndex)).connect();
    }
  }

  private void updateNodes() {
    serverNodes =
        metadata.getNodes().stream()
            .filter(record -> record.live() && record.spec().id() != node.node().id())
            .map(record -> record.spec().id())
            .toList();
    sequencerNodes =
        metadata.getNodes().stream()
            .filter(record -> record.hasRole(NodeRole.SEQUENCER))
            .sorted(
                // A process that has just started would take over several times as slowly.
                Comparator.comparing(NodeRecord::draining)
                    .thenComparingLong(record -> metadata.getRecordVersion(record.getKey())))
            .map(record -> record.spec().id())
            .toList();
  }

  private void joinElections() {
    Topology topology = metadata.getTopology();
    if (topology == null || metadata.getVersions().getActive().number() == joinedVersion) {
      return;
    }
    PipelineVersion version = metadata.getVersions().getActive();
    joinedVersion = version.number();
    joinedElections.forEach(WriterElection::close);
    joinedElections.clear();
    activeWriters.values().forEach(CutWriter::close);
    activeWriters.clear();
    for (int stage = version.stages().start(); stage < version.stages().end(); stage++) {
      if (topology.stages().get(stage).mode().readsCuts()) {
        joinedElections.add(
            elections.joinElection(
                CutWriter.getCutLog(stage), () -> sequencerNodes, new StageListener(stage)));
      }
    }
  }

  private void collectMetrics(Metrics.Samples samples) {
    samples.add("sealflow_sequencer_active_stages", Map.of(), activeWriters.size());
    samples.add("sealflow_sequencer_takeovers_total", Map.of(), (double) elections.getOpenCount());
  }

  private final class StageListener implements WriterElection.Listener {
    private final int stage;
    private long demotionEndNanos = Long.MIN_VALUE;

    StageListener(int stage) {
      this.stage = stage;
    }

    @Override
    public void onElected(LogWriter writer) {
      activeWriters.put(stage, new CutWriter(node, metadata, feeds, stage, writer));
    }

    @Override
    public void onProgress() {
      CutWriter writer = activeWriters.get(stage);
      if (writer != null) {
        writer.readInputs();
      }
    }

    @Override
    public void onDeposed() {
      if (isInputUnreachable()) {
        demotionEndNanos = node.loop().getMonotonicNanos() + DEMOTION_PERIOD.toNanos();
      }
      Objects.requireNonNull(activeWriters.remove(stage)).close();
    }

    @Override
    public boolean isInputUnreachable() {
      CutWriter writer = activeWriters.get(stage);
      return writer != null && writer.isInputUnreachable();
    }

    @Override
    public boolean isLagging() {
      return node.loop().getMonotonicNanos() < demotionEndNanos;
    }
  }
}
