package io.sealflow.store.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.memory.MemoryPool;
import org.junit.jupiter.api.Test;

class NodeBudgetTest {
  private static final long BUFFER_BYTES = 200;

  /** Counts bytes that it has no rows for, as after an exception in the middle of a change. */
  private static final class FailedBuffer implements MemoryBudget.Spillable {
    private int spillCount;

    @Override
    public long getMemoryBytes() {
      return BUFFER_BYTES;
    }

    @Override
    public Disk getSpillDirectory() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void releaseSpareMemory() {}

    @Override
    public void spill(long maxBytes) {
      assertThat(++spillCount).isEqualTo(1);
    }
  }

  @Test
  void limitOfRowsShrinksWithTheStatePool() {
    NodeBudget shrinking = new NodeBudget(1000);
    shrinking.addUsage(600);
    assertThat(shrinking.isExceeded()).isFalse();

    MemoryPool statePool = shrinking.getStatePool();
    statePool.setCapacityBytes(statePool.getCapacityBytes() / 2);
    assertThat(shrinking.isExceeded()).isTrue();
  }

  @Test
  void stopsSpillingWhenASpillReleasesNothing() {
    NodeBudget budget = new NodeBudget(BUFFER_BYTES / 2);
    FailedBuffer buffer = new FailedBuffer();
    budget.register(buffer);
    budget.addUsage(BUFFER_BYTES);

    budget.spillExcess();

    assertThat(buffer.spillCount).isEqualTo(1);
    assertThat(budget.isExceeded()).isTrue();
  }
}
