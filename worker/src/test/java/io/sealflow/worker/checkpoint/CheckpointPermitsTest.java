package io.sealflow.worker.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.worker.checkpoint.CheckpointPermits.Permit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CheckpointPermitsTest {
  private final MemoryPool pool = new MemoryPool(4 << 20);
  private final CheckpointPermits permits = new CheckpointPermits(pool);

  private List<Permit> createPermits(int count) {
    return Stream.generate(permits::createPermit).limit(count).toList();
  }

  @Test
  void admitsEveryReplicaAlthoughTheFirstOnesAreDueAtEveryTick() {
    List<Permit> replicas = createPermits(20);
    int[] checkpointCounts = new int[replicas.size()];

    for (int tick = 0; tick < replicas.size(); tick++) {
      replicas.forEach(permit -> permit.onTick(true));
      List<Permit> admitted = replicas.stream().filter(Permit::tryAcquire).toList();
      assertThat(pool.getOwnFreeBytes()).isNotNegative();
      admitted.forEach(permit -> checkpointCounts[replicas.indexOf(permit)]++);
      admitted.forEach(Permit::release);
    }

    assertThat(checkpointCounts).doesNotContain(0);
  }

  @Test
  void stalledReplicasLeaveHalfOfThePool() {
    List<Permit> running = createPermits(4);
    running.forEach(Permit::acquire);
    assertThat(createPermits(10)).noneMatch(Permit::tryAcquire);
    running.forEach(Permit::release);

    assertThat(running.stream().filter(Permit::tryAcquire).count()).isEqualTo(2);
  }

  @Test
  void abandonedRequestKeepsNoBuffers() {
    List<Permit> running = createPermits(4);
    running.forEach(Permit::acquire);
    Permit suspended = permits.createPermit();
    assertThat(suspended.tryAcquire()).isFalse();
    running.forEach(Permit::release);

    suspended.onTick(false);
    suspended.onTick(false);

    assertThat(running).allMatch(Permit::tryAcquire);
  }
}
