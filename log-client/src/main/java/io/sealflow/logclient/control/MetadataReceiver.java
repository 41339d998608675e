package io.sealflow.logclient.control;

import io.sealflow.protocol.control.MetadataMessages.EncodedDelta;
import io.sealflow.protocol.control.MetadataMessages.FetchSnapshot;
import io.sealflow.protocol.control.MetadataMessages.Follow;
import io.sealflow.protocol.control.MetadataMessages.MetadataUpdate;
import io.sealflow.protocol.control.MetadataMessages.SnapshotChunk;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.SnapshotParts;
import io.sealflow.protocol.wire.RecordCodec;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/** Applies updates and snapshots, which may be lost, duplicated or reordered, to a local copy. */
final class MetadataReceiver {
  private final ClusterMetadata metadata = new ClusterMetadata();
  private final MetadataScope scope;
  private final ByteArrayOutputStream snapshotBytes = new ByteArrayOutputStream();
  private final List<MetadataSnapshot> snapshotParts = new ArrayList<>();
  private int snapshotOffset;
  private long snapshotVersion;
  private boolean isSnapshotAdvancing;
  // Above the metadata's version if the latest deltas were outside the scope.
  private long followedVersion;
  private long gapVersion = -1;
  private long unacknowledgedBytes;

  MetadataReceiver(MetadataScope scope) {
    this.scope = scope;
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Renews the subscription at {@code upstream} and resumes a stalled snapshot transfer. */
  void sendFollow(Peer upstream, boolean hasGap) {
    unacknowledgedBytes = 0;
    upstream.send(
        new Follow(
            metadata.getClusterId(),
            scope,
            HistoryPosition.getLatest(metadata).timeline(),
            getVersion(),
            hasGap));
    if (isReadingSnapshot() && !isSnapshotAdvancing) {
      upstream.send(new FetchSnapshot(scope, snapshotVersion, snapshotOffset));
    }
    isSnapshotAdvancing = false;
  }

  boolean isReadingSnapshot() {
    return snapshotVersion > getVersion();
  }

  void discardSnapshot() {
    snapshotVersion = 0;
    snapshotOffset = 0;
    snapshotParts.clear();
    snapshotBytes.reset();
  }

  void handleUpdate(Peer peer, MetadataUpdate update, boolean isUpstream) {
    if (update.fromVersion() > getVersion()) {
      if (isUpstream && gapVersion != getVersion()) {
        gapVersion = getVersion();
        sendFollow(peer, true);
      }
      return;
    }
    for (EncodedDelta delta : update.deltas()) {
      if (delta.version() > getVersion()) {
        unacknowledgedBytes += delta.bytes().length;
        metadata.applyDelta(
            delta.version(), RecordCodec.of(MetadataDelta.class).decodeWithLevel(delta.bytes()));
      }
    }
    followedVersion = Math.max(followedVersion, update.toVersion());
    if (isUpstream && unacknowledgedBytes >= MetadataFollower.ACKNOWLEDGEMENT_BYTES) {
      sendFollow(peer, false);
    }
  }

  void handleChunk(Peer upstream, SnapshotChunk chunk) {
    if (chunk.version() <= getVersion()) {
      return;
    }
    if (chunk.offset() == 0 && chunk.version() > snapshotVersion) {
      discardSnapshot();
      snapshotVersion = chunk.version();
    }
    if (chunk.version() != snapshotVersion || chunk.offset() != snapshotOffset) {
      return;
    }
    snapshotBytes.writeBytes(chunk.bytes());
    snapshotOffset += chunk.bytes().length;
    if (chunk.endsPart()) {
      snapshotParts.add(
          RecordCodec.of(MetadataSnapshot.class)
              .decode(snapshotBytes.toByteArray(), chunk.featureLevel()));
      snapshotBytes.reset();
    }
    isSnapshotAdvancing = true;
    if (!chunk.endsPart() || !chunk.isLastPart()) {
      upstream.send(new FetchSnapshot(scope, snapshotVersion, snapshotOffset));
      return;
    }
    MetadataSnapshot snapshot = SnapshotParts.joinParts(snapshotParts);
    discardSnapshot();
    metadata.installSnapshot(snapshot);
    sendFollow(upstream, true);
  }

  private long getVersion() {
    return Math.max(followedVersion, metadata.getVersion());
  }
}
