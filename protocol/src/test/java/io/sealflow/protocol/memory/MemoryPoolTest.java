package io.sealflow.protocol.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  @Test
  void refusesWhatExceedsTheChildOrItsParent() {
    MemoryPool root = new MemoryPool(100);
    MemoryReservation first = root.createChild(70).openReservation();
    MemoryReservation second = root.createChild(70).openReservation();

    assertThat(first.trySetBytes(71)).isFalse();
    assertThat(first.trySetBytes(70)).isTrue();
    assertThat(second.trySetBytes(31)).isFalse();
    assertThat(root.getReservedBytes()).isEqualTo(70);

    first.close();
    assertThat(second.trySetBytes(70)).isTrue();
    assertThat(root.getFreeBytes()).isEqualTo(30);
  }

  @Test
  void assignsAnOvercommitmentToTheLargestReservations() {
    MemoryPool pool = new MemoryPool(100);
    List<MemoryReservation> reservations =
        LongStream.of(10, 90, 50).mapToObj(byteCount -> reserveBytes(pool, byteCount)).toList();

    assertThat(reservations).map(MemoryReservation::getExcessBytes).containsExactly(0L, 45L, 5L);
    assertThat(reservations.get(1).trySetBytes(60)).isTrue();
    assertThat(reservations).map(MemoryReservation::getExcessBytes).containsExactly(0L, 15L, 5L);
    reservations.get(2).close();
    assertThat(reservations).map(MemoryReservation::getExcessBytes).containsOnly(0L);
  }

  @Test
  void grantsEachByteOnceToConcurrentThreads() {
    MemoryPool root = new MemoryPool(100_000);

    long grantedCount =
        IntStream.range(0, 200_000)
            .parallel()
            .filter(index -> root.createChild(1).openReservation().trySetBytes(1))
            .count();

    assertThat(grantedCount).isEqualTo(100_000);
  }

  private static MemoryReservation reserveBytes(MemoryPool pool, long byteCount) {
    MemoryReservation reservation = pool.openReservation();
    reservation.setBytes(byteCount);
    return reservation;
  }
}
