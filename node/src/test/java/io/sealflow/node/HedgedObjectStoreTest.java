package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.archive.BufferPool;
import io.sealflow.protocol.archive.HedgedObjectStore;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.simulator.SimulatedObjectStore;
import io.sealflow.simulator.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HedgedObjectStoreTest {
  private static final int MAX_REPEATED_BYTES = 1000;
  private static final Duration TIMEOUT = ObjectStore.IDLE_TIMEOUT.dividedBy(4);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedObjectStore store = new SimulatedObjectStore(simulation);
  private final HedgedObjectStore hedged =
      new HedgedObjectStore(store, simulation.addClient().getLoop(), MAX_REPEATED_BYTES);

  @Test
  void bufferOfAStalledWriteIsNotLentAgain() {
    BufferPool pool = new BufferPool(1, hedged::isReading);
    WireWriter first = pool.runWithBuffer(CompletableFuture::completedFuture).join();
    assertThat(pool.runWithBuffer(CompletableFuture::completedFuture).join()).isSameAs(first);

    var write = pool.runWithBuffer(buffer -> startStalledWrite("key", buffer.getBuffer()));
    simulation.runUntil(write::isDone, TIMEOUT);

    assertThat(write).isCompleted();
    assertThat(pool.runWithBuffer(CompletableFuture::completedFuture).join()).isNotSameAs(first);
    simulation.runFor(ObjectStore.IDLE_TIMEOUT);
    assertThat(hedged.isReading(first.getBuffer())).isFalse();
  }

  @Test
  void stalledWritesHoldBoundedMemory() {
    var first = startStalledWrite("first", new byte[MAX_REPEATED_BYTES]);
    simulation.runUntil(first::isDone, TIMEOUT);

    var second = startStalledWrite("second", new byte[MAX_REPEATED_BYTES]);
    simulation.runFor(TIMEOUT);

    assertThat(second).isNotDone();
  }

  @Test
  void storeThatIsAlwaysSlowGetsEachLaterRequestOnce() {
    store.setLatency(Duration.ofSeconds(2), Duration.ofSeconds(3));
    simulation.runUntil(hedged.list("")::isDone, TIMEOUT);
    int[] writeCount = {0};
    store.setChangeListener(() -> writeCount[0]++);

    for (int index = 0; index < 20; index++) {
      simulation.runUntil(hedged.put("key-" + index, ByteBuffer.allocate(1))::isDone, TIMEOUT);
    }

    assertThat(writeCount[0]).isEqualTo(20);
  }

  private CompletableFuture<Void> startStalledWrite(String key, byte[] contents) {
    store.setStallProbability(1);
    CompletableFuture<Void> write = hedged.put(key, ByteBuffer.wrap(contents));
    store.setStallProbability(0);
    return write;
  }
}
