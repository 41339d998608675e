package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.NodeRecord;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 600 ingest nodes; a node's zone is its id modulo 3. Node 0 is down, and node 1 is overloaded. */
class NodeRankingTest {
  private final NodeRanking ranking = new NodeRanking();

  @BeforeEach
  void addNodes() {
    ranking.setNodes(IntStream.range(0, 600).mapToObj(this::createNode).toList(), Set.of(1));
  }

  @Test
  void offersTheUnavailableNodesAndTheLeastLoadedOneOfEachZone() {
    assertThat(findCandidateIds(_ -> true)).containsExactly(0, 3, 4, 2);

    ranking.addOpenSegments(3, 1);
    assertThat(findCandidateIds(_ -> true)).containsExactly(0, 6, 4, 2);

    ranking.addOpenSegments(3, -1);
    assertThat(findCandidateIds(_ -> true)).containsExactly(0, 3, 4, 2);
  }

  @Test
  void continuesInAZoneUpToItsFirstSuitableNode() {
    assertThat(findCandidateIds(id -> id != 2 && id != 5)).containsExactly(0, 3, 4, 2, 5, 8);
  }

  private List<Integer> findCandidateIds(IntPredicate isSuitable) {
    return ranking.findCandidates(node -> isSuitable.test(node.spec().id())).stream()
        .map(node -> node.spec().id())
        .toList();
  }

  private NodeRecord createNode(int id) {
    NodeSpec spec =
        new NodeSpec(
            id, "node-" + id, "zone-" + id % 3, "127.0.0.1", 0, 0, Set.of(NodeRole.INGEST));
    return new NodeRecord(spec, 1, id != 0, false, 0);
  }
}
