package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.ToIntFunction;

/**
 * Encodes the used part of an array.
 *
 * @param getLength returns the number of leading elements that are used
 */
public record LongArrayCodec(ToIntFunction<long[]> getLength) implements Codec<long[]> {
  @Override
  public void write(long[] array, DataOutput output) throws IOException {
    int length = getLength.applyAsInt(array);
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * length);
    bytes.asLongBuffer().put(array, 0, length);
    output.writeInt(length);
    output.write(bytes.array());
  }

  @Override
  public long[] read(DataInput input) throws IOException {
    long[] array = new long[input.readInt()];
    byte[] bytes = new byte[Long.BYTES * array.length];
    input.readFully(bytes);
    ByteBuffer.wrap(bytes).asLongBuffer().get(array);
    return array;
  }
}
