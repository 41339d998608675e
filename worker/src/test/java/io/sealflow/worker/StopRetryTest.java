package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sealflow.protocol.memory.HeapSpace;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StopRetryTest {
  @Test
  void onlyAHeapShortageIsRetriedAndItsDelayDoubles() {
    Throwable shortage = catchThrowable(() -> HeapSpace.requireFreeBytes(1L << 60, "to grow"));

    assertThat(findRetryTicks(new IOException(shortage))).containsExactly(190, 570, 1330);
    assertThat(findRetryTicks(new IllegalStateException())).isEmpty();
  }

  private static List<Integer> findRetryTicks(Throwable stopCause) {
    StopRetry retry = new StopRetry();
    retry.onStop(stopCause);
    return IntStream.rangeClosed(1, 2000).filter(_ -> retry.onTick()).boxed().toList();
  }
}
