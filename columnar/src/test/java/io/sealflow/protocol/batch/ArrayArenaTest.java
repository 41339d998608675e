package io.sealflow.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ArrayArenaTest {
  private final ArrayArena arena = new ArrayArena();

  @Test
  void returnsDistinctArraysOfSufficientLengthUntilReset() {
    Random random = new Random(1);
    for (int round = 0; round < 100; round++) {
      Set<long[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
      for (int remaining = random.nextInt(50); remaining > 0; remaining--) {
        int length = random.nextInt(1 << random.nextInt(18));
        long[] zeros = arena.allocateZeros(length);
        assertThat(Arrays.mismatch(zeros, 0, length, new long[length], 0, length)).isNegative();
        assertThat(arrays.add(zeros)).isTrue();
        Arrays.fill(zeros, -1);
      }
      arena.reset();
    }
  }

  @Test
  void retainsBoundedMemoryInTheSizesThatAreInUse() {
    Set<long[]> large = allocateAndReset(100, 65_000);
    large.retainAll(allocateAndReset(100, 65_000));
    assertThat(large.stream().mapToLong(array -> 8L * array.length).sum())
        .isBetween(16L << 20, 32L << 20);

    allocateAndReset(100, 8000);
    Set<long[]> small = allocateAndReset(100, 8000);
    assertThat(small.containsAll(allocateAndReset(100, 8000))).isTrue();
  }

  @Test
  void constantStaysValidAfterResetAndEviction() {
    long[] first = arena.getConstant(7, 100);
    for (int value = 0; value < 100; value++) {
      arena.reset();
      assertThat(arena.getConstant(value, 100 + value))
          .hasSizeGreaterThanOrEqualTo(100 + value)
          .containsOnly(value);
    }
    assertThat(first).containsOnly(7);
  }

  @Test
  void frequentConstantSurvivesOtherValuesAndLengths() {
    long[] frequent = arena.getConstant(-1, 5000);
    for (int value = 0; value < 100; value++) {
      arena.getConstant(value, 1 << (value % 12));
      assertThat(arena.getConstant(-1, 1 + 50 * value)).isSameAs(frequent);
    }
  }

  private Set<long[]> allocateAndReset(int count, int length) {
    Set<long[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
    for (int index = 0; index < count; index++) {
      arrays.add(arena.allocateLongs(length));
    }
    arena.reset();
    return arrays;
  }
}
