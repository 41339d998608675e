package io.sealflow.worker.arrival;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.shard.OutputPosition;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UnmatchedLogRowsTest {
  private static final int MAX_HEAP_SIZE = 100;

  private final SimulatedNode node = new Simulation(0).addNode(1, NodeRole.WORKER, _ -> {});
  private final Random random = new Random(1);
  private final UnmatchedLogRows rows = createRows(0);

  private UnmatchedLogRows createRows(int outputIndex) {
    return new UnmatchedLogRows(node.getContext().disk(), outputIndex, MAX_HEAP_SIZE, () -> true);
  }

  private static Map<Long, Long> readCounts(UnmatchedLogRows source) throws IOException {
    Map<Long, Long> counts = new HashMap<>();
    source.visitCounts((hash, count) -> counts.merge(hash, count, Long::sum));
    return counts;
  }

  @Test
  void countsEqualThoseOfAMapInTheHeap() throws IOException {
    long[] hashes = random.longs(5000).toArray();
    hashes[0] = 0;
    Map<Long, Long> expected = new HashMap<>();
    for (int index = 0; index < 50_000; index++) {
      long hash = hashes[random.nextInt(hashes.length)];
      if (random.nextBoolean()) {
        rows.addRows(hash, 1);
        expected.merge(hash, 1L, Long::sum);
      } else {
        assertThat(rows.removeRow(hash)).isEqualTo(expected.containsKey(hash));
        expected.computeIfPresent(hash, (_, count) -> count == 1 ? null : count - 1);
      }
      assertThat(rows.getCount(hash)).isEqualTo(expected.getOrDefault(hash, 0L));
    }
    assertThat(readCounts(rows)).isEqualTo(expected);
    assertThat(node.getDisk().getUsedBytes())
        .isGreaterThan(16L * (expected.size() - MAX_HEAP_SIZE));

    expected.forEach(
        (hash, count) -> {
          for (long copy = 0; copy < count; copy++) {
            assertThat(rows.removeRow(hash)).isTrue();
          }
        });
    assertThat(rows.getSize()).isZero();
    assertThat(rows.getHashSum()).isZero();
    assertThat(node.getDisk().getFileSizes()).isEmpty();
  }

  @Test
  void corruptFileLetsNoRowPassAsAbsent() {
    long[] hashes = random.longs(1000).toArray();
    Arrays.stream(hashes).forEach(hash -> rows.addRows(hash, 1));

    node.getDisk()
        .getFileSizes()
        .forEach(
            (path, size) -> {
              for (long position = 16; position < size; position += 512) {
                node.getDisk().corrupt(path, position);
              }
            });

    assertThat(Arrays.stream(hashes).map(rows::getCount)).doesNotContain(0L);
    assertThat(new OutputDifference(OutputPosition.START, rows).mayHaveSurplus(1)).isTrue();
    assertThatThrownBy(rows::throwIfCorrupt).isInstanceOf(CorruptFileException.class);
    assertThatThrownBy(() -> readCounts(rows)).isInstanceOf(CorruptFileException.class);
  }

  @Test
  void checkpointHoldsMoreHashesThanOneRecord() throws IOException {
    random.longs(140_000).forEach(hash -> rows.addRows(hash, 1 + (hash & 1)));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (int copy = 0; copy < 2; copy++) {
      new OutputDifference(OutputPosition.START, rows).writeState(new DataOutputStream(bytes));
    }
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    UnmatchedLogRows restored = createRows(1);

    OutputDifference.skipState(input);
    new OutputDifference(OutputPosition.START, restored).readState(input);

    assertThat(input.available()).isZero();
    assertThat(readCounts(restored).equals(readCounts(rows))).isTrue();
    assertThat(restored.getHashSum()).isEqualTo(rows.getHashSum());
    assertThat(restored.isLimitLifted()).isTrue();
  }
}
