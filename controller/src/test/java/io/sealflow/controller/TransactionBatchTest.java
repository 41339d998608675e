package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.Truncation;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A transaction in a batch has the outcome that it would have alone. */
class TransactionBatchTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);
  private final Map<String, Boolean> outcomes = new TreeMap<>();

  @Test
  void aConflictWithAnotherCommandFailsOnlyItsOwnTransaction() {
    cluster.leader.getStore().commit(createTransaction(1, 10), _ -> {});
    commitInBatch("before", createTransaction(0, 20));
    commitInBatch("conflicting", createTransaction(1, 20));
    commitInBatch("after", createTransaction(2, 20));

    cluster.waitUntil(() -> outcomes.size() == 3);

    assertThat(outcomes).isEqualTo(Map.of("before", true, "conflicting", false, "after", true));
    assertThat(getOffset(1)).isEqualTo(10);
    assertThat(getOffset(2)).isEqualTo(20);
  }

  @Test
  void onlyTheFirstOfTwoTransactionsOnOneRecordSucceeds() {
    commitInBatch("first", createTransaction(0, 10));
    commitInBatch("second", createTransaction(0, 20));

    cluster.waitUntil(() -> outcomes.size() == 2);

    assertThat(outcomes).isEqualTo(Map.of("first", true, "second", false));
    assertThat(getOffset(0)).isEqualTo(10);
  }

  private void commitInBatch(String name, Transaction transaction) {
    cluster.leader.getBatcher().commit(transaction, 0, isApplied -> outcomes.put(name, isApplied));
  }

  private Transaction createTransaction(int output, long offset) {
    return cluster
        .leader
        .getStore()
        .beginTransaction()
        .put(new Truncation(new LogGroup(LogGroup.Kind.OUTPUT, output), new long[] {offset}));
  }

  private long getOffset(int output) {
    return cluster
        .getMetadata()
        .getTruncationOffset(new LogGroup(LogGroup.Kind.OUTPUT, output).getLog(0));
  }
}
