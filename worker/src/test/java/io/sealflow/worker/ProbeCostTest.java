package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sealflow.protocol.id.LogId;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Every reader that lags probes the next entry of each of its logs, several times a second. */
class ProbeCostTest {
  @Test
  void probeOfAComputedLogDoesNotReadTheEntry() {
    WorkerCluster cluster = new WorkerCluster(4);
    cluster.runLoad(Duration.ofSeconds(2));
    WorkerRole worker = cluster.getWorker(cluster.getShardNodes(FakePipeline.SEALED).getFirst());
    LogId log = FakePipeline.getOutput(FakePipeline.SEALED).getLog(0);
    long offset = worker.getCommittedOffset(log) - 1;
    assertThat(worker.containsCommitted(log, offset)).isTrue();
    assertThat(worker.containsCommitted(log, offset + 1)).isFalse();

    assertThat(measureAllocatedBytes(() -> worker.containsCommitted(log, offset)))
        .isLessThan(measureAllocatedBytes(() -> worker.readCommitted(log, offset)) * 3 / 4);
  }

  private static long measureAllocatedBytes(Runnable call) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    call.run();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    call.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
