package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeapPrefaulterTest {
  private long usedBytes;
  private HeapPrefaulter prefaulter = createPrefaulter(0);

  @Test
  void mapsABoundedHeadroomOnceAndWithinTheCommittedHeap() {
    assertThat(takeBlockMebibytes(31)).isEmpty();
    assertThat(takeBlockMebibytes(41)).hasSize(21).startsWith(40L).endsWith(80L);
    assertThat(takeBlockMebibytes(42)).containsExactly(82L);
    assertThat(takeBlockMebibytes(400)).hasSize(32).startsWith(400L);
    assertThat(takeBlockMebibytes(100)).isEmpty();
    assertThat(takeBlockMebibytes(950)).endsWith(998L);
  }

  @Test
  void mapsTheHeapOfARestoreBeforeItIsUsed() {
    prefaulter = createPrefaulter(300L << 20);
    assertThat(takeBlockMebibytes(4)).startsWith(4L).endsWith(362L);
  }

  private HeapPrefaulter createPrefaulter(long expectedBytes) {
    return new HeapPrefaulter(
        () -> new MemoryUsage(0, usedBytes, 1000L << 20, 2000L << 20), expectedBytes);
  }

  private List<Long> takeBlockMebibytes(long usedMebibytes) {
    usedBytes = usedMebibytes << 20;
    return LongStream.generate(prefaulter::takeBlock)
        .takeWhile(offset -> offset >= 0)
        .mapToObj(offset -> offset >> 20)
        .toList();
  }
}
