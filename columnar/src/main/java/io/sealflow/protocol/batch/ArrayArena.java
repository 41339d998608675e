package io.sealflow.protocol.batch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Allocates the arrays for the work on one batch, and reuses them for the next one. A new array has
 * to be fetched from main memory and cleared, which costs more than most loops over a column
 * (journal/feed-speed.md). Not thread-safe, except for {@link #HEAP}.
 */
public final class ArrayArena {
  /** Allocates ordinary arrays of exactly the requested length, which stay valid. */
  public static final ArrayArena HEAP = new ArrayArena(0);

  private static final int SIZE_CLASS_COUNT = 17;

  /** No memory pool counts an arena, so it shrinks with a small heap. */
  private static final long MAX_RETAINED_LONG_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final long MAX_RETAINED_INT_BYTES = MAX_RETAINED_LONG_BYTES / 4;
  private static final int CACHED_CONSTANT_COUNT = 16;

  private final int maxLength;
  private final Pool<long[]> longs = new Pool<>(long[]::new, MAX_RETAINED_LONG_BYTES / Long.BYTES);
  private final Pool<int[]> ints = new Pool<>(int[]::new, MAX_RETAINED_INT_BYTES / Integer.BYTES);

  // The most recently used constants, each in one array of the greatest length that it has needed.
  private final long[][] constants = new long[CACHED_CONSTANT_COUNT][];
  private final long[] constantValues = new long[CACHED_CONSTANT_COUNT];
  private final long[] constantUseTimes = new long[CACHED_CONSTANT_COUNT];
  private long constantUseCount;

  /** 0 if computed strings are not counted. */
  private long characterLimit;

  private long characterCount;

  public ArrayArena() {
    this(getCapacity(SIZE_CLASS_COUNT - 1));
  }

  private ArrayArena(int maxLength) {
    this.maxLength = maxLength;
  }

  /** Returns at least {@code length} elements with arbitrary values, valid until {@link #reset}. */
  public long[] allocateLongs(int length) {
    return isPooled(length) ? longs.allocate(getSizeClass(length)) : new long[length];
  }

  /** As {@link #allocateLongs}, but the first {@code length} elements are 0. */
  public long[] allocateZeros(int length) {
    long[] values = allocateLongs(length);
    if (isPooled(length)) {
      Arrays.fill(values, 0, length, 0);
    }
    return values;
  }

  /** Returns at least {@code length} elements with arbitrary values, valid until {@link #reset}. */
  public int[] allocateInts(int length) {
    return isPooled(length) ? ints.allocate(getSizeClass(length)) : new int[length];
  }

  /**
   * Returns at least {@code length} elements that all equal {@code value}. The array is shared,
   * must not be modified, and stays valid after {@link #reset}.
   */
  public long[] getConstant(long value, int length) {
    if (!isPooled(length)) {
      return createConstant(value, length);
    }
    int index = 0;
    while (index < CACHED_CONSTANT_COUNT && constantValues[index] != value) {
      index++;
    }
    index = index < CACHED_CONSTANT_COUNT ? index : findOldestConstant();
    constantUseTimes[index] = ++constantUseCount;
    if (constantValues[index] != value
        || constants[index] == null
        || constants[index].length < length) {
      constantValues[index] = value;
      constants[index] = createConstant(value, getCapacity(getSizeClass(length)));
    }
    return constants[index];
  }

  private int findOldestConstant() {
    int oldest = 0;
    for (int index = 1; index < CACHED_CONSTANT_COUNT; index++) {
      oldest = constantUseTimes[index] < constantUseTimes[oldest] ? index : oldest;
    }
    return oldest;
  }

  /** Sets the positive limit of {@link #countString}. Not for {@link #HEAP}. */
  public void setCharacterLimit(long limit) {
    characterLimit = limit;
  }

  /**
   * Counts a string that was computed for the batch, if this arena has a limit.
   *
   * @throws CharacterLimitException if the strings since the last {@link #reset} exceed the limit
   */
  public void countString(String text) {
    if (characterLimit > 0) {
      characterCount += text.length();
      if (characterCount > characterLimit) {
        throw new CharacterLimitException(characterLimit);
      }
    }
  }

  public long getCharacterCount() {
    return characterCount;
  }

  /** Makes all allocated arrays available again. */
  public void reset() {
    characterCount = 0;
    longs.reset();
    ints.reset();
  }

  private boolean isPooled(int length) {
    return length > 0 && length <= maxLength;
  }

  private static long[] createConstant(long value, int length) {
    long[] values = new long[length];
    if (value != 0) {
      Arrays.fill(values, value);
    }
    return values;
  }

  /**
   * Somewhat more than a power of two, so that a batch that ends just beyond a round row limit
   * fits, and so that consecutive arrays do not map to the same cache sets.
   */
  private static int getCapacity(int sizeClass) {
    return (1 << sizeClass) + (1 << sizeClass >> 3) + 40;
  }

  private static int getSizeClass(int length) {
    int sizeClass = Math.max(4, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length));
    return length <= getCapacity(sizeClass) ? sizeClass : sizeClass + 1;
  }

  private static final class Pool<T> {
    private final IntFunction<T> factory;
    private final List<List<T>> arraysByClass = new ArrayList<>();
    private final int[] usedCounts = new int[SIZE_CLASS_COUNT];
    private long freeCapacity;
    private boolean hasOverflowed;

    /** Creates a pool that retains arrays with at most {@code capacity} elements in total. */
    Pool(IntFunction<T> factory, long capacity) {
      this.factory = factory;
      freeCapacity = capacity;
      for (int sizeClass = 0; sizeClass < SIZE_CLASS_COUNT; sizeClass++) {
        arraysByClass.add(new ArrayList<>());
      }
    }

    T allocate(int sizeClass) {
      List<T> arrays = arraysByClass.get(sizeClass);
      if (usedCounts[sizeClass] == arrays.size()) {
        T array = factory.apply(getCapacity(sizeClass));
        if (getCapacity(sizeClass) > freeCapacity) {
          hasOverflowed = true;
          return array;
        }
        freeCapacity -= getCapacity(sizeClass);
        arrays.add(array);
      }
      return arrays.get(usedCounts[sizeClass]++);
    }

    /** After an overflow, the arrays that were not used make room for those of other sizes. */
    void reset() {
      for (int sizeClass = 0; hasOverflowed && sizeClass < SIZE_CLASS_COUNT; sizeClass++) {
        List<T> arrays = arraysByClass.get(sizeClass);
        List<T> unused = arrays.subList(usedCounts[sizeClass], arrays.size());
        freeCapacity += (long) unused.size() * getCapacity(sizeClass);
        unused.clear();
      }
      hasOverflowed = false;
      Arrays.fill(usedCounts, 0);
    }
  }
}
