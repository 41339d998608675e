package io.sealflow.logclient.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.memory.MemoryPool;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamWindowTest {
  private static final int SHARE_BYTES = 16 << 10;
  private static final int STREAM_COUNT = 100;

  private final MemoryPool pool = new MemoryPool(8 << 20);
  private final List<StreamWindow> windows =
      Stream.generate(() -> new StreamWindow(pool)).limit(STREAM_COUNT).toList();

  @Test
  void busyStreamsTogetherStayWithinSharesAndPool() {
    for (int round = 0; round < 20; round++) {
      windows.forEach(StreamWindowTest::pollAfterQuarter);
      assertThat(windows.stream().mapToLong(window -> window.getBytes(SHARE_BYTES)).sum())
          .isLessThanOrEqualTo(STREAM_COUNT * SHARE_BYTES + pool.getCapacityBytes());
    }
    windows.forEach(StreamWindow::close);
    assertThat(pool.getReservedBytes()).isZero();
  }

  @Test
  void busyStreamGetsCreditOfIdleOnes() {
    windows.forEach(StreamWindowTest::pollAfterQuarter);
    for (int round = 0; round < 20; round++) {
      windows.subList(0, STREAM_COUNT - 1).forEach(idle -> idle.resizeWindow(SHARE_BYTES, 0, 0));
      pollAfterQuarter(windows.get(STREAM_COUNT - 1));
    }
    assertThat(windows.get(STREAM_COUNT - 1).getBytes(SHARE_BYTES)).isEqualTo(2 << 20);
  }

  private static void pollAfterQuarter(StreamWindow window) {
    window.resizeWindow(SHARE_BYTES, window.getBytes(SHARE_BYTES) / 4, 0);
  }
}
