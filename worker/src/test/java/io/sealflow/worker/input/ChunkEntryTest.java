package io.sealflow.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.shard.InputBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChunkEntryTest {
  @Test
  void entryCountsAndRetainsOnlyItsOwnStrings() {
    String[] texts = {"x".repeat(100_000), "y"};
    Batch rows = Batch.of(2, Column.ofStrings(new long[] {0, 1}, texts));
    List<FeedChunk.Range> ranges =
        List.of(new FeedChunk.Range(0, 0, 1, 0, 1), new FeedChunk.Range(0, 1, 2, 0, 1));

    MemoryPool pool = new MemoryPool(1 << 20);
    Disk disk = new Simulation(1).addNode(1, NodeRole.WORKER, _ -> {}).getContext().disk();
    InputBuffer buffer = new InputBuffer(pool, pool, pool::getCapacityBytes, disk, () -> 0);

    List<ChunkEntry> entries =
        ChunkEntry.splitChunk(new FeedChunk(ranges, BatchCodec.encode(rows), List.of()), buffer);

    assertThat(entries.getFirst().sizeBytes()).isBetween(100_000L, 101_000L);
    assertThat(entries.getLast().sizeBytes()).isLessThan(1000);
    assertThat(entries.getLast().rows().take().getColumn(0).dictionary()).containsExactly("y");
  }
}
