package io.sealflow.worker.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardId;
import io.sealflow.worker.shard.ShardScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointServerTest {
  /** The directory of a replica that has moved is deleted, and reading it would stop the node. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queuedRequestIsServedOnlyUntilTheFilesAreReleased(boolean isReleased) {
    Simulation simulation = new Simulation(1);
    NodeContext node = simulation.addNode(0, NodeRole.WORKER, _ -> {}).getContext();
    List<CheckpointMessages.ChunkReply> replies = new ArrayList<>();
    simulation.addNode(
        1,
        NodeRole.WORKER,
        peer ->
            peer.network()
                .setHandler(CheckpointMessages.ChunkReply.class, (_, reply) -> replies.add(reply)));
    CheckpointStore store = new CheckpointStore(node.loop(), "shard", node.disk(), 0);
    Manifest.StoredFile file = new Manifest.StoredFile("state", 0, 0);
    store.installManifest(
        new Manifest(
            "fingerprint",
            new Frontier(List.of(), 0, 0),
            List.of(),
            List.of(file),
            false,
            List.of(),
            List.of()),
        () -> {});
    simulation.runFor(Duration.ofSeconds(1));
    CheckpointServer server =
        new CheckpointServer(node, store, new ShardScheduler(node.loop()), true);

    server.onChunkRequest(
        node.network().getPeer(1), new CheckpointMessages.ChunkRequest(new ShardId(0, 0), file, 0));
    if (isReleased) {
      server.releaseFiles();
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(replies).hasSize(isReleased ? 0 : 1);
  }
}
