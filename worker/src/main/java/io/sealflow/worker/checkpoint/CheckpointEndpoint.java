package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.env.Network;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkReply;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkRequest;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestReply;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestRequest;
import io.sealflow.worker.shard.ShardId;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves and downloads the checkpoints of one shard on this node. */
public interface CheckpointEndpoint {
  @Nullable CheckpointServer getServer();

  @Nullable CheckpointDownload getDownload();

  /** Returns whether {@code nodeId} learns of this node's checkpoint. */
  default boolean offersCheckpoint(int nodeId) {
    return true;
  }

  /** Handles a {@link CheckpointMessages.CorruptionReport}. */
  default void onCorruptionReport(Manifest.StoredFile stateFile) {}

  /** Passes each of {@link CheckpointMessages} to the endpoint of its shard, if there is one. */
  static void setHandlers(
      Network network, Function<ShardId, @Nullable CheckpointEndpoint> endpoints) {
    BiConsumer<ShardId, Consumer<CheckpointServer>> withServer =
        (shard, action) ->
            Optional.ofNullable(endpoints.apply(shard))
                .map(CheckpointEndpoint::getServer)
                .ifPresent(action);
    BiConsumer<ShardId, Consumer<CheckpointDownload>> withDownload =
        (shard, action) ->
            Optional.ofNullable(endpoints.apply(shard))
                .map(CheckpointEndpoint::getDownload)
                .ifPresent(action);
    network.setHandler(
        ManifestRequest.class,
        (peer, request) ->
            Optional.ofNullable(endpoints.apply(request.shard()))
                .filter(endpoint -> endpoint.offersCheckpoint(peer.getNodeId()))
                .map(CheckpointEndpoint::getServer)
                .ifPresent(server -> server.onManifestRequest(peer, request)));
    network.setHandler(
        ChunkRequest.class,
        (peer, request) ->
            withServer.accept(request.shard(), server -> server.onChunkRequest(peer, request)));
    network.setHandler(
        CheckpointMessages.CorruptionReport.class,
        (_, report) ->
            Optional.ofNullable(endpoints.apply(report.shard()))
                .ifPresent(endpoint -> endpoint.onCorruptionReport(report.stateFile())));
    network.setHandler(
        ManifestReply.class,
        (peer, reply) ->
            withDownload.accept(
                reply.shard(),
                download -> download.onManifestReply(peer.getNodeId(), reply.manifest())));
    network.setHandler(
        ChunkReply.class,
        (_, reply) -> withDownload.accept(reply.shard(), download -> download.onChunkReply(reply)));
  }
}
