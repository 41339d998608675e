package io.sealflow.operators.aggregate;

import io.sealflow.api.Codec;
import io.sealflow.operators.state.LongArrayCodec;
import java.util.Arrays;

/**
 * Growable arrays for sketches, whose heap the state store counts exactly. Element 0 is the number
 * of used elements, itself included.
 */
final class SketchArrays {
  static final Codec<long[]> CODEC = new LongArrayCodec(SketchArrays::getEnd);

  private SketchArrays() {}

  static int getEnd(long[] array) {
    return (int) array[0];
  }

  /** Returns {@code array} or a larger copy, with {@code count} new elements at {@code index}. */
  static long[] insertElements(long[] array, int index, int count) {
    int end = getEnd(array);
    long[] result =
        end + count <= array.length ? array : Arrays.copyOf(array, end + end / 4 + 2 * count);
    System.arraycopy(result, index, result, index + count, end - index);
    result[0] = (long) end + count;
    return result;
  }

  /** Returns {@code array} or a smaller copy, without {@code count} elements at {@code index}. */
  static long[] removeElements(long[] array, int index, int count) {
    int end = getEnd(array) - count;
    System.arraycopy(array, index + count, array, index, end - index);
    array[0] = end;
    return end < array.length / 4 ? Arrays.copyOf(array, 2 * end) : array;
  }
}
