package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkReply;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkRequest;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestReply;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestRequest;
import io.sealflow.worker.shard.ShardScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Serves the checkpoint of one replica to other nodes. A requested checkpoint is not replaced while
 * requests keep arriving, so that its input stays retained. Its files are leased for longer, so
 * that an interrupted download can resume.
 */
public final class CheckpointServer {
  /** About 2 s. */
  private static final int PIN_TICKS = 12;

  /** About 30 s. */
  private static final int LEASE_TICKS = 188;

  private static final int MAX_QUEUED_REQUEST_COUNT = 256;

  private record QueuedRequest(int nodeId, ChunkRequest request) {}

  private record Lease(Manifest manifest, long endTick) {}

  private final NodeContext node;
  private final CheckpointStore store;
  private final SequencedSet<QueuedRequest> requests = new LinkedHashSet<>();
  private final Map<Integer, Lease> leasesByNode = new HashMap<>();
  private final ShardScheduler.Task task;
  private long tick;
  private long pinEndTick;

  /** Creates a server; {@code isBackground} unless output waits for its readers. */
  public CheckpointServer(
      NodeContext node, CheckpointStore store, ShardScheduler scheduler, boolean isBackground) {
    task = scheduler.createTask(this::serveChunk);
    task.setBackground(isBackground);
    this.node = node;
    this.store = store;
  }

  void onManifestRequest(Peer peer, ManifestRequest request) {
    Manifest manifest = store.getManifest();
    if (manifest != null) {
      peer.send(new ManifestReply(request.shard(), manifest));
    }
  }

  void onChunkRequest(Peer peer, ChunkRequest request) {
    if (requests.size() < MAX_QUEUED_REQUEST_COUNT) {
      requests.add(new QueuedRequest(peer.getNodeId(), request));
    }
    task.schedule();
  }

  /** Answers one request; returns whether more are queued. */
  private boolean serveChunk() {
    if (!requests.isEmpty()) {
      QueuedRequest next = requests.removeFirst();
      Peer peer = node.network().getPeer(next.nodeId);
      if (peer.isWritable()) {
        sendChunk(peer, next.request);
      }
    }
    return !requests.isEmpty();
  }

  /** Ends the leases that have timed out, and all of them if {@code isDiskShort}. */
  public void onTick(boolean isDiskShort) {
    tick++;
    leasesByNode.values().removeIf(lease -> isDiskShort || tick >= lease.endTick);
  }

  public void endLease(int nodeId) {
    leasesByNode.remove(nodeId);
  }

  /**
   * Ends all leases and requests, because the store's files are about to be replaced or deleted.
   */
  public void releaseFiles() {
    leasesByNode.clear();
    requests.clear();
    pinEndTick = 0;
  }

  boolean isPinned() {
    return tick < pinEndTick;
  }

  List<String> getLeasedFileNames() {
    List<String> names = new ArrayList<>();
    leasesByNode.values().forEach(lease -> names.addAll(lease.manifest.getFileNames()));
    return names;
  }

  private void sendChunk(Peer peer, ChunkRequest request) {
    Manifest current = store.getManifest();
    Lease lease = leasesByNode.get(peer.getNodeId());
    boolean isCurrent = current != null && request.belongsTo(current);
    Manifest served = isCurrent || lease == null ? current : lease.manifest;
    if (served == null || !request.belongsTo(served)) {
      onManifestRequest(peer, new ManifestRequest(request.shard()));
      return;
    }
    if (isCurrent) {
      pinEndTick = tick + PIN_TICKS;
    }
    leasesByNode.put(peer.getNodeId(), new Lease(served, tick + LEASE_TICKS));
    try (DiskFile file = store.getDirectory().openFile(request.file().name())) {
      byte[] bytes =
          new byte
              [Math.clamp(file.getSize() - request.position(), 0, CheckpointMessages.CHUNK_BYTES)];
      file.read(request.position(), ByteBuffer.wrap(bytes));
      peer.send(new ChunkReply(request.shard(), request.file(), request.position(), bytes));
    }
  }
}
