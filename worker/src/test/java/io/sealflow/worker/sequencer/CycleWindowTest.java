package io.sealflow.worker.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.sequencer.SequencerMessages.CycleCredit;
import io.sealflow.worker.shard.ShardId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CycleWindowTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  private static final CycleCredit CREDIT = new CycleCredit(new ShardId(0, 0), 0);

  private final ClusterMetadata metadata = new ClusterMetadata();

  @ParameterizedTest
  @CsvSource({"32, 3, 1, true", "32, 3, 2, false", "32, 1, 1, false", "31, 3, 1, false"})
  void reportsAShardWhoseLiveReplicasSendNoCredit(
      int chunkCount, int liveCount, int responsiveCount, boolean expected) {
    putRecord(new ShardPlacement(0, 0, NODE_IDS));
    for (int id : NODE_IDS) {
      putRecord(
          new NodeRecord(
              Simulation.createNodeSpec(id, NodeRole.WORKER), 1, id < liveCount, false, 0));
    }
    CycleWindow window = new CycleWindow(metadata, 0, () -> new IdRange(0, 1));
    for (int cutOffset = 0; cutOffset < chunkCount; cutOffset++) {
      window.addChunk(cutOffset);
    }
    NODE_IDS.forEach(id -> window.addCredit(id, CREDIT));
    assertThat(window.pollUnreachableShard()).isFalse();

    NODE_IDS.subList(0, responsiveCount).forEach(id -> window.addCredit(id, CREDIT));

    assertThat(window.pollUnreachableShard()).isEqualTo(expected);
  }

  private void putRecord(MetadataRecord record) {
    metadata.applyDelta(
        metadata.getVersion() + 1, new MetadataDelta(List.of(record), List.of(), null, 0));
  }
}
