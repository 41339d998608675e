package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.operators.guard.CodecGuard;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Receives the encoding of the objects of one block. The leading part of a large one goes to the
 * sink in fragments, which precede the object's block, so that it is never in memory as a whole.
 */
final class ObjectFragments extends OutputStream {
  /** Starts a fragment, where a block has its window's partition count. */
  private static final int MARKER = -1;

  static final int FRAGMENT_BYTES = 1 << 20;

  private final ByteArrayOutputStream remainder = new ByteArrayOutputStream();
  private final TableSnapshot.BlockSink sink;
  private int fragmentCount;
  private @Nullable Exception sinkFailure;

  ObjectFragments(TableSnapshot.BlockSink sink) {
    this.sink = sink;
  }

  static boolean isFragment(byte[] block) {
    return ByteBuffer.wrap(block).getInt() == MARKER;
  }

  static InputStream openFragment(byte[] block) {
    return new ByteArrayInputStream(block, Integer.BYTES, block.length - Integer.BYTES);
  }

  /** Writes {@code value} as an object of {@link BlockEncoder} to {@code output}. */
  void writeObject(Codec<Object> codec, Object value, DataOutputStream output) throws IOException {
    int firstFragment = fragmentCount;
    try {
      codec.write(value, new DataOutputStream(this));
    } catch (UncheckedIOException exception) {
      // Unchecked, it would pass for a disk error, which stops the node.
      throw new IOException("a codec threw " + exception, exception);
    }
    TableSnapshot.throwFailure(sinkFailure);
    if (fragmentCount > firstFragment) {
      output.writeInt(firstFragment - fragmentCount);
      output.writeInt(firstFragment);
    }
    output.writeInt(remainder.size());
    remainder.writeTo(output);
    remainder.reset();
  }

  @Override
  public void write(int value) {
    remainder.write(value);
    writeFullFragment();
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int written = 0; written < length; ) {
      int count = Math.min(length - written, FRAGMENT_BYTES - remainder.size());
      remainder.write(bytes, offset + written, count);
      written += count;
      writeFullFragment();
    }
  }

  private void writeFullFragment() {
    if (remainder.size() == FRAGMENT_BYTES) {
      fragmentCount = CodecGuard.transferBlock(FRAGMENT_BYTES, this::writeFragment);
    }
  }

  /**
   * Returns the new number of fragments. The codec must not see a failure of the sink, because it
   * could wrap or ignore it.
   */
  private int writeFragment() {
    try {
      if (sinkFailure == null) {
        sink.writeBlock(
            ByteBuffer.allocate(Integer.BYTES + FRAGMENT_BYTES)
                .putInt(MARKER)
                .put(remainder.toByteArray())
                .array());
      }
    } catch (IOException | RuntimeException exception) {
      sinkFailure = exception;
    }
    remainder.reset();
    return fragmentCount + 1;
  }
}
