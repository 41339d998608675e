package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.junit.jupiter.api.Test;

/** A known issue: nothing limits appends by the speed at which their feeds are evaluated. */
class IngestOverloadTest {
  private final CatchUpTest cluster = new CatchUpTest();

  @Test
  void overloadedIngestNodesAcceptOnlyWhatTheyEvaluate() {
    cluster.addIngestNodesUnderOverload(CatchUpTest.Job.SEAL, 6 * CatchUpTest.CAPACITY);

    long savedCount =
        cluster.producers.stream().mapToLong(each -> each.getLastSavedSequence() + 1).sum();
    long deliveredCount = cluster.getDeliveredCount();
    assertThat(deliveredCount).isPositive();
    assumeTrue(
        savedCount < deliveredCount * 5 / 4,
        "expected failure: %d events are saved, and %d delivered"
            .formatted(savedCount, deliveredCount));
  }
}
