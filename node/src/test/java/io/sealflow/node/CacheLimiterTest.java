package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;
import java.time.Duration;
import java.util.stream.IntStream;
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

  @ParameterizedTest
  @CsvSource({"1800, 0", "1950, 8"})
  void underestimatedStateYieldsBeforeTheHeapIsExhausted(long liveBytes, long expectedBytes) {
    state.setBytes(16);

    limiter.onFullCollection(liveBytes, OLD_GENERATION_BYTES);
    assertThat(state.getExcessBytes()).isEqualTo(expectedBytes);

    IntStream.range(0, 60).forEach(_ -> limiter.growCaches(Duration.ofSeconds(1)));
    assertThat(pool.getCapacityBytes()).isBetween(CACHE_BYTES / 32, CACHE_BYTES / 16);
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
