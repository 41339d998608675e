package io.sealflow.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.engine.TestDisks;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.ScratchStore;
import io.sealflow.operators.state.StateCache;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.StateExecutors;
import io.sealflow.store.budget.NodeBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CallbackQueueTest {
  private static final long OBJECT_BYTES = 500_000;

  private final ScratchStore store = new ScratchStore();
  private final List<Long> appliedIds = new ArrayList<>();

  @Test
  void eachCallUndoesFewCallbacksAndKeepsTheOrder() {
    CallbackQueue queue =
        new CallbackQueue(
            store,
            new StateCache(
                TestDisks.createDisk(), new NodeBudget(Long.MAX_VALUE), StateExecutors.INLINE));
    queue.enableQueueing();
    long[] reusedIds = new long[100];
    for (long firstId : new long[] {0, 100, 200}) {
      Arrays.setAll(reusedIds, row -> firstId + row);
      queue.submitRows(
          Rows.of(Batch.of(100, Column.of(FieldType.INT64, reusedIds))),
          new CallbackQueue.Target(this::failRows, () -> Integer.MAX_VALUE, true));
    }

    assertThat(appliedIds).hasSizeBetween(1, 10);
    for (boolean isComplete = false; !isComplete; ) {
      int previousCount = appliedIds.size();
      isComplete = queue.applySlice();
      assertThat(appliedIds.size() - previousCount).isBetween(1, 10);
    }
    assertThat(appliedIds).isEqualTo(LongStream.range(0, 300).boxed().toList());
  }

  private void failRows(Rows rows) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      store.recordSnapshot(OBJECT_BYTES);
      store.recordDecoding(OBJECT_BYTES);
      appliedIds.add(rows.getColumn(0).values()[row]);
    }
  }
}
