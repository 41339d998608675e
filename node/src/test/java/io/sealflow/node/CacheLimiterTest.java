package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CacheLimiterTest {
  private static final long OLD_GENERATION_BYTES = 2000;
  private static final long CACHE_BYTES = 1024;

  private final CacheLimiter limiter = new CacheLimiter();
  private final MemoryPool pool = new MemoryPool(CACHE_BYTES);
  private final MemoryReservation state = pool.openReservation();

  CacheLimiterTest() {
    limiter.addCache(pool);
    state.setBytes(CACHE_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"1700, 0", "1800, 100", "2600, 512"})
  void stateYieldsTheExcessOfTheHeapUpToHalfOfItself(long liveBytes, long expectedBytes) {
    limiter.onFullCollection(liveBytes, OLD_GENERATION_BYTES);
    assertThat(state.getExcessBytes()).isEqualTo(expectedBytes);
  }

  @Test
  void capacityReturnsAfterTheHeapWasFullOfOtherData() {
    state.close();
    limiter.onFullCollection(OLD_GENERATION_BYTES, OLD_GENERATION_BYTES);
    assertThat(pool.getCapacityBytes()).isBetween(1L, CACHE_BYTES / 16);

    limiter.growCaches(Duration.ofMinutes(10));
    assertThat(pool.getCapacityBytes()).isEqualTo(CACHE_BYTES);
  }
}
