package io.sealflow.node.archive;

import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.ArchiveMessages.CheckpointResult;
import io.sealflow.protocol.archive.ArchiveMessages.CheckpointTask;
import io.sealflow.protocol.archive.ArchiveMessages.EntriesResult;
import io.sealflow.protocol.archive.ArchiveMessages.EntriesTask;
import io.sealflow.protocol.archive.ArchiveMessages.Failure;
import io.sealflow.protocol.archive.ArchiveMessages.Result;
import io.sealflow.protocol.archive.ArchiveMessages.Upload;
import io.sealflow.protocol.archive.ArchiveMessages.UploadStatus;
import io.sealflow.protocol.archive.ArchiveOwner;
import io.sealflow.protocol.archive.BufferPool;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.HedgedObjectStore;
import io.sealflow.protocol.archive.UploadContext;
import io.sealflow.protocol.archive.UploadId;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.ObjectStoreException;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.worker.checkpoint.CheckpointUpload;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the uploads that the controller leader asks of this node. */
final class UploadServer {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** The leader repeats its request several times a second. */
  private static final int ABANDONED_TICK_COUNT = 10;

  private static final class RunningUpload {
    Peer leader;
    int idleTickCount;
    @Nullable Result result;

    RunningUpload(Peer leader) {
      this.leader = leader;
    }
  }

  private final NodeContext context;
  private final ClusterMetadata metadata;
  private final StorageRoles roles;
  private final Archive archive;
  private final BufferPool entryBuffers;
  private final BufferPool checkpointBuffers;
  private final Map<UploadId, RunningUpload> uploads = new HashMap<>();

  /** A second run of a forgotten upload would overwrite its objects with other contents. */
  private UploadId lastForgottenId = new UploadId(0, 0, 0);

  UploadServer(
      NodeContext context,
      ClusterMetadata metadata,
      StorageRoles roles,
      ArchiveConfiguration configuration) {
    this.context = context;
    this.metadata = metadata;
    this.roles = roles;
    HedgedObjectStore store = configuration.createHedgedStore(context.loop());
    archive = ArchiveConfiguration.createArchive(store, metadata);
    entryBuffers = new BufferPool(configuration.transferCount(), store::isReading);
    checkpointBuffers = new BufferPool(configuration.transferCount(), store::isReading);
    context.disk().delete(CheckpointUpload.DIRECTORY_NAME);
    context.network().setHandler(Upload.class, this::handleUpload);
    context.loop().scheduleRepeating(TICK, this::forgetAbandonedUploads);
  }

  private void handleUpload(Peer leader, Upload request) {
    UploadId id = request.id();
    RunningUpload running = uploads.get(id);
    if (running != null) {
      running.leader = leader;
      running.idleTickCount = 0;
      leader.send(new UploadStatus(id, running.result));
    } else if (request.incarnation() != context.incarnation()
        || id.compareTo(lastForgottenId) <= 0) {
      leader.send(new UploadStatus(id, new Failure("the upload " + id + " is outdated")));
    } else {
      RunningUpload started = new RunningUpload(leader);
      uploads.put(id, started);
      Consumer<Result> finish =
          result -> {
            started.result = result;
            started.leader.send(new UploadStatus(id, result));
          };
      Futures.consumeOutcome(
          requireSharedArchive(id).thenCompose(_ -> runTask(request)),
          context.loop(),
          finish,
          failure -> finish.accept(new Failure(String.valueOf(failure.getMessage()))));
    }
  }

  /** Runs before each upload, because a share can be unmounted at any time. */
  private CompletableFuture<Void> requireSharedArchive(UploadId id) {

    return ArchiveOwner.readOwner(archive, id.generation())
        .exceptionallyCompose(
            failure ->
                ObjectStoreException.isMissing(failure)
                    ? CompletableFuture.completedFuture(new ArchiveOwner(0))
                    : CompletableFuture.failedFuture(failure))
        .thenAccept(
            owner -> {
              if (owner.clusterId() == 0 || owner.clusterId() != metadata.getClusterId()) {
                throw new ArchiveException(
                    "its archive %s is not the one that the leader sees; every node needs the same directory or bucket"
                        .formatted(archive.getStore().getUrl()));
              }
            });
  }

  private CompletableFuture<Result> runTask(Upload request) {
    return switch (request.task()) {
      case EntriesTask task -> uploadEntries(createContext(request.id(), entryBuffers), task);
      case CheckpointTask task ->
          requireRole(roles.worker())
              .uploadCheckpoint(createContext(request.id(), checkpointBuffers), task)
              .thenApply(CheckpointResult::new);
    };
  }

  private CompletableFuture<Result> uploadEntries(UploadContext upload, EntriesTask task) {
    Topology topology = metadata.getTopology();
    LogGroup group = task.group();
    if (topology == null || !topology.containsGroup(group)) {
      return CompletableFuture.completedFuture(new EntriesResult(List.of()));
    }
    boolean isComputed = topology.hasComputedLogs(group);
    return new EntryUpload(
            upload,
            task,
            isComputed ? requireRole(roles.worker()) : requireRole(roles.ingest()),
            (log, offset) -> isComputed ? roles.journal().getTag(log, offset, 0) : 0,
            group.kind() == LogGroup.Kind.SOURCE
                ? topology.sources().get(group.index()).seal()
                : null)
        .uploadEntries()
        .thenApply(EntriesResult::new);
  }

  private static <T> T requireRole(@Nullable T role) {
    if (role == null) {
      throw new ArchiveException("the node lacks the role that stores the data");
    }
    return role;
  }

  private UploadContext createContext(UploadId id, BufferPool buffers) {
    return new UploadContext(id, context.loop(), archive, buffers, () -> !uploads.containsKey(id));
  }

  private void forgetAbandonedUploads() {
    for (var entry : List.copyOf(uploads.entrySet())) {
      if (++entry.getValue().idleTickCount > ABANDONED_TICK_COUNT) {
        lastForgottenId = Collections.max(List.of(lastForgottenId, entry.getKey()));
        uploads.remove(entry.getKey());
      }
    }
  }
}
