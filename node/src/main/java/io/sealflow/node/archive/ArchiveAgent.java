package io.sealflow.node.archive;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.archive.ArchiveMessages.CommittedState;
import io.sealflow.protocol.archive.ArchiveMessages.Failure;
import io.sealflow.protocol.archive.ArchiveMessages.QueryEnds;
import io.sealflow.protocol.archive.ArchiveMessages.QueryStates;
import io.sealflow.protocol.archive.ArchiveMessages.ReplicaEnd;
import io.sealflow.protocol.archive.ArchiveMessages.ReplicaEnds;
import io.sealflow.protocol.archive.ArchiveMessages.Upload;
import io.sealflow.protocol.archive.ArchiveMessages.UploadStatus;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.worker.WorkerRole;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The part of the archive that runs on each node that stores logs or checkpoints. */
public final class ArchiveAgent {
  private final ClusterMetadata metadata;
  private final StorageRoles roles;

  /** Starts the agent; {@code configuration} is null if the node has no archive. */
  public ArchiveAgent(
      NodeContext context,
      ClusterMetadata metadata,
      ControllerClient controllers,
      StorageRoles roles,
      @Nullable ArchiveConfiguration configuration) {
    this.metadata = metadata;
    this.roles = roles;
    context.network().setHandler(QueryEnds.class, this::reportEnds);
    context.network().setHandler(QueryStates.class, this::reportStates);
    if (configuration == null) {
      var failure = new Failure("its cluster file lacks the setting 'archive'");
      context
          .network()
          .setHandler(Upload.class, (peer, it) -> peer.send(new UploadStatus(it.id(), failure)));
    } else {
      new UploadServer(context, metadata, roles, configuration);
      for (NodeRole role : List.of(NodeRole.INGEST, NodeRole.WORKER)) {
        new RestoreDownload(context, metadata, controllers, roles, role, configuration);
      }
    }
  }

  private void reportEnds(Peer leader, QueryEnds query) {
    leader.send(
        new ReplicaEnds(
            query.queryId(),
            query.logs().stream().map(this::findEnd).filter(Objects::nonNull).toList()));
  }

  private @Nullable ReplicaEnd findEnd(LogId log) {
    Topology topology = metadata.getTopology();
    if (topology == null || !topology.containsGroup(log.group())) {
      return null;
    }
    if (!topology.hasComputedLogs(log.group())) {
      return roles.ingest() == null ? null : roles.ingest().findEnd(log);
    }
    WorkerRole worker = roles.worker();
    if (worker == null) {
      return null;
    }
    long committedOffset = worker.getCommittedOffset(log);
    if (!worker.isRecovering(log) && !worker.hasLostVotes(log)) {
      return new ReplicaEnd(log, 0, true, worker.getStoredOffset(log), committedOffset);
    }
    OptionalLong voteBound = worker.findVoteBound(log);
    long storedOffset = voteBound.orElse(roles.journal().getEndOffset(log));
    return new ReplicaEnd(log, 0, false, storedOffset, committedOffset, voteBound.isEmpty());
  }

  private void reportStates(Peer leader, QueryStates query) {
    for (LogId log : query.logs()) {
      var state = roles.ingest() == null ? null : roles.ingest().findCommittedState(log);
      if (state != null) {
        leader.send(new CommittedState(query.queryId(), log, state));
      }
    }
  }
}
