package io.sealflow.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LookupMemoryTest {
  private static final int POOL_BYTES = 4 << 20;
  private static final int RECORD_BYTES = 10_000;

  private final MemorySemaphore pool = new MemorySemaphore(POOL_BYTES, 1 << 16);
  private final AtomicLong heldBytes = new AtomicLong();

  @Test
  void concurrentLookupsCompleteWithinThePool() throws Exception {
    List<Callable<Integer>> lookups =
        IntStream.rangeClosed(1, 64)
            .<Callable<Integer>>mapToObj(index -> () -> lookUpRecords(2 * index).length)
            .toList();
    try (var executor = Executors.newFixedThreadPool(lookups.size())) {
      List<Future<Integer>> lengths = executor.invokeAll(lookups);
      for (int index = 1; index <= lengths.size(); index++) {
        assertThat(lengths.get(index - 1).get()).isEqualTo(2 * index * RECORD_BYTES);
      }
    }
    assertThat(pool.tryReserveBytes(POOL_BYTES)).isNotNull();
  }

  @Test
  void lookupThatExceedsThePoolIsRefused() {
    assertThatThrownBy(() -> lookUpRecords(200)).hasMessageContaining("look up fewer keys");
    assertThat(pool.tryReserveBytes(POOL_BYTES)).isNotNull();
  }

  private byte[] lookUpRecords(int recordCount) throws IOException {
    LookupMemory memory = new LookupMemory(pool, 0);
    List<MemorySemaphore.Reservation> reservations = new ArrayList<>();
    try {
      return memory.createText(
          output -> {
            long ownBytes = 0;
            try {
              for (int index = 1; index <= recordCount; index++) {
                memory.reserveRecords((long) index * RECORD_BYTES);
                output.write(new byte[RECORD_BYTES]);
                ownBytes += 3 * RECORD_BYTES;
                assertThat(heldBytes.addAndGet(3 * RECORD_BYTES))
                    .isLessThan(POOL_BYTES + POOL_BYTES / 16);
                Thread.yield();
              }
            } finally {
              heldBytes.addAndGet(-ownBytes);
            }
          },
          reservations::add);
    } finally {
      reservations.forEach(reservation -> reservation.shrinkTo(0));
    }
  }
}
