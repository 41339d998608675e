package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkReply;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkRequest;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestRequest;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import io.sealflow.worker.shard.ShardId;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads another node's checkpoint into the staged files of a store, whose own checkpoint stays
 * intact. It asks the nodes in turn until one offers a usable checkpoint, and keeps a bounded
 * window of chunks requested. The sizes of the staged files are its only progress, so it resumes
 * after silence and after a restart, and keeps the files that a later checkpoint shares.
 */
public final class CheckpointDownload {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointDownload.class);
  private static final long WINDOW_BYTES = 8L * CheckpointMessages.CHUNK_BYTES;

  /** The least silence after which another node is asked; about 2 s. */
  private static final int MIN_TIMEOUT_TICKS = 12;

  /** The longest wait after a failed download; about 10 s. */
  private static final int MAX_BACKOFF_TICKS = 64;

  /** The user of the checkpoint. */
  public interface Listener {
    /** Returns the nodes that may hold a usable checkpoint, the best first. */
    List<Integer> getSourceNodes();

    /** Returns whether to start or continue the download of {@code manifest}. */
    boolean isUsable(Manifest manifest);

    /** The staged files of {@code manifest} are complete, verified and durable. */
    void onDownloaded(Manifest manifest);

    default void onChunkReceived() {}

    /** Returns whether the user can also continue without the checkpoint. */
    default boolean isOptional() {
      return false;
    }

    /** The disk has no space for an offered checkpoint. */
    default void onDiskFull() {}
  }

  private final NodeContext node;
  private final ShardId shard;
  private final CheckpointStore store;
  private final Listener listener;
  private @Nullable Manifest manifest;
  private int sourceNode;
  private int requestCount;
  private int fileIndex;
  private long receivedPosition;
  private long requestedPosition;
  private int activeTickCount;
  private int silentTickCount;
  private int otherReplyCount;

  /** What the staged files lack of the last usable offer. */
  private long missingBytes;

  private int backoffTickCount;
  private int remainingBackoffTickCount;

  /** Starts to download a checkpoint of {@code shard} into {@code store}. */
  public CheckpointDownload(
      NodeContext node, ShardId shard, CheckpointStore store, Listener listener) {
    this.node = node;
    this.shard = shard;
    this.store = store;
    this.listener = listener;
    requestManifest();
  }

  public void onTick() {
    if (manifest != null && !isVerifying() && !listener.isUsable(manifest)) {
      manifest = null;
    }
    if (remainingBackoffTickCount > 0) {
      remainingBackoffTickCount--;
    } else if (manifest == null) {
      requestManifest();
    } else if (!isVerifying()) {
      if (silentTickCount++ == 0) {
        activeTickCount++;
        return;
      }
      requestedPosition = receivedPosition;
      requestChunks(manifest);
      if (hasTimedOut()) {
        requestManifest();
      }
    }
  }

  void onManifestReply(int nodeId, Manifest offered) {
    if (manifest != null) {
      if (isVerifying() || !isSourceLost(manifest, nodeId, offered)) {
        return;
      }
      manifest = nodeId == sourceNode ? null : manifest;
    }
    if (!listener.isUsable(offered)) {
      return;
    }
    manifest = null;
    missingBytes = store.stageFiles(offered.files());
    if (missingBytes >= getUsableBytes()) {
      listener.onDiskFull();
      return;
    }
    manifest = offered;
    sourceNode = nodeId;
    remainingBackoffTickCount = 0;
    activeTickCount = 0;
    otherReplyCount = 0;
    silentTickCount = 0;
    continueAtFile(offered, 0);
  }

  void onChunkReply(ChunkReply reply) {
    Manifest copied = manifest;
    if (copied == null
        || isVerifying()
        || !reply.file().equals(copied.files().get(fileIndex))
        || reply.position() != receivedPosition) {
      return;
    }
    if (reply.bytes().length == 0) {
      reportCorruption(copied, "the file " + reply.file().name() + " is too short");
      return;
    }
    if (reply.bytes().length > getUsableBytes()) {
      abandonManifest("the disk has no space for it");
      store.stageFiles(List.of());
      if (listener.isOptional()) {
        listener.onDiskFull();
      }
      return;
    }
    try (DiskFile file = store.openStagedFile(reply.file())) {
      CheckpointWrites.writeBytes(file, receivedPosition, ByteBuffer.wrap(reply.bytes()));
    }
    receivedPosition += reply.bytes().length;
    missingBytes -= reply.bytes().length;
    otherReplyCount = 0;
    silentTickCount = 0;
    listener.onChunkReceived();
    if (receivedPosition < reply.file().sizeBytes()) {
      requestChunks(copied);
    } else {
      continueAtFile(copied, fileIndex + 1);
    }
  }

  /** Returns the disk space that the download still needs, as far as it is known. */
  public long getMissingBytes() {
    return listener.isOptional() ? 0 : Math.max(0, missingBytes);
  }

  /** Returns the node whose checkpoint has last been chosen. */
  public int getSourceNode() {
    return sourceNode;
  }

  /** Returns whether a usable checkpoint has been chosen. */
  public boolean hasSource() {
    return manifest != null;
  }

  /** Returns whether a usable checkpoint has been chosen, and its source has not timed out. */
  public boolean isReceiving() {
    return hasSource() && !hasTimedOut();
  }

  /** Deletes the files. No operation of the store may be verifying them. */
  public void cancel() {
    store.stageFiles(List.of());
  }

  /** An optional copy must not take the space of the checkpoints that free the disk. */
  private long getUsableBytes() {
    DiskClaim claim = store.getDirectory().getClaims().getTotalClaim();
    return store.getUsableBytes() - (listener.isOptional() ? claim.checkpointBytes() : 0);
  }

  private boolean isVerifying() {
    return manifest != null && fileIndex == manifest.files().size();
  }

  /** Starting over costs the time spent so far, so the source is awaited for as long. */
  private boolean hasTimedOut() {
    return silentTickCount > Math.max(MIN_TIMEOUT_TICKS, activeTickCount);
  }

  /**
   * Returns whether the source has replaced {@code copied}, or is silent while another node keeps
   * answering. One answer proves nothing, because this node may be the one that was cut off.
   */
  private boolean isSourceLost(Manifest copied, int nodeId, Manifest offered) {
    if (nodeId == sourceNode) {
      otherReplyCount = 0;
      return !offered.getStateFile().equals(copied.getStateFile());
    }
    otherReplyCount = hasTimedOut() ? otherReplyCount + 1 : 0;
    return otherReplyCount > listener.getSourceNodes().size();
  }

  private void requestManifest() {
    List<Integer> nodes = listener.getSourceNodes();
    if (!nodes.isEmpty()) {
      int nodeId = nodes.get(Math.floorMod(requestCount++, nodes.size()));
      node.network().getPeer(nodeId).send(new ManifestRequest(shard));
    }
  }

  private void continueAtFile(Manifest copied, int firstIndex) {
    for (fileIndex = firstIndex; fileIndex < copied.files().size(); fileIndex++) {
      StoredFile expected = copied.files().get(fileIndex);
      try (DiskFile file = store.openStagedFile(expected)) {
        receivedPosition = file.getSize();
      }
      if (receivedPosition < expected.sizeBytes()) {
        requestedPosition = receivedPosition;
        requestChunks(copied);
        return;
      }
    }
    store.verifyStagedFiles(isIntact -> onVerified(copied, isIntact));
  }

  private void onVerified(Manifest copied, boolean isIntact) {
    if (!isIntact) {
      reportCorruption(copied, "a file is corrupt");
    } else if (listener.isUsable(copied)) {
      LOGGER.info("Copied the checkpoint of {} from node {}", shard, sourceNode);
      listener.onDownloaded(copied);
    } else {
      manifest = null;
    }
  }

  private void requestChunks(Manifest copied) {
    StoredFile file = copied.files().get(fileIndex);
    long endPosition = Math.min(file.sizeBytes(), receivedPosition + WINDOW_BYTES);
    for (; requestedPosition < endPosition; requestedPosition += CheckpointMessages.CHUNK_BYTES) {
      node.network().getPeer(sourceNode).send(new ChunkRequest(shard, file, requestedPosition));
    }
  }

  private void reportCorruption(Manifest copied, String reason) {
    node.network()
        .getPeer(sourceNode)
        .send(new CheckpointMessages.CorruptionReport(shard, copied.getStateFile()));
    abandonManifest(reason);
  }

  private void abandonManifest(String reason) {
    LOGGER.warn("Cannot copy the checkpoint of {} from node {}: {}", shard, sourceNode, reason);
    manifest = null;
    remainingBackoffTickCount = backoffTickCount;
    backoffTickCount = Math.min(MAX_BACKOFF_TICKS, 2 * backoffTickCount + 1);
  }
}
