package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.operators.guard.CodecGuard;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/**
 * The encoding of one stored object. Rows that arrive together share the strings of their batch's
 * dictionary, so restored state has the same size only if it shares equal strings too.
 */
final class StateInput extends DataInputStream {
  /**
   * Bounds the number of shared strings times the size of each added one, because they outlive
   * evicted state. Strings of decreasing size can take about ten times as much.
   */
  private static final int MAX_SHARED_BYTES = 1 << 20;

  private final Map<String, String> sharedStrings;
  private long newStringBytes;

  /** Reports the progress within a large encoding to the {@link CodecGuard}. */
  private static final class BlockInput extends FilterInputStream {
    private int blockBytes;

    BlockInput(InputStream bytes) {
      super(bytes);
    }

    @Override
    public int read() throws IOException {
      int value = in.read();
      addBytes(value < 0 ? 0 : 1);
      return value;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int byteCount = in.read(bytes, offset, length);
      addBytes(Math.max(0, byteCount));
      return byteCount;
    }

    private void addBytes(int byteCount) {
      blockBytes += byteCount;
      if (blockBytes >= CodecGuard.BLOCK_BYTES) {
        CodecGuard.endBlock(blockBytes);
        blockBytes = 0;
      }
    }
  }

  StateInput(InputStream bytes, Map<String, String> sharedStrings) throws IOException {
    super(bytes.available() < CodecGuard.BLOCK_BYTES ? bytes : new BlockInput(bytes));
    this.sharedStrings = sharedStrings;
  }

  /** Decodes all bytes with {@code codec}, which belongs to the field {@code fieldName}. */
  Object readObject(Codec<Object> codec, String fieldName) throws IOException {
    Object value;
    try {
      value = Codec.STRING.equals((Object) codec) ? readString(this) : codec.read(this);
    } catch (UncheckedIOException exception) {
      // Unchecked, it would pass for a disk error, which stops the node.
      throw new IOException("the codec of the " + fieldName + " threw " + exception, exception);
    }
    if (read() >= 0) {
      throw new IOException(
          "the codec of the %s wrote %d more bytes than it read"
              .formatted(fieldName, 1 + transferTo(OutputStream.nullOutputStream())));
    }
    return value;
  }

  /** Reads a value of {@link Codec#STRING}. A {@code StateInput} returns recent strings again. */
  static String readString(DataInput input) throws IOException {
    String text = Codec.STRING.read(input);
    if (!(input instanceof StateInput state)) {
      return text;
    }
    if (state.sharedStrings.size() * ObjectSizes.estimateBytes(text) > MAX_SHARED_BYTES
        && !state.sharedStrings.containsKey(text)) {
      state.sharedStrings.clear();
    }
    String known = state.sharedStrings.putIfAbsent(text, text);
    state.newStringBytes += known == null ? ObjectSizes.estimateBytes(text) : 0;
    return known == null ? text : known;
  }

  /** Returns the heap of the strings that were read and are not those of an earlier object. */
  long getNewStringBytes() {
    return newStringBytes;
  }
}
