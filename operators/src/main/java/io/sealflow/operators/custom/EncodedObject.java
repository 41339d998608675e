package io.sealflow.operators.custom;

import io.sealflow.api.Codec;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.operators.guard.CodecGuard;
import io.sealflow.operators.state.ScratchStore;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** The encoding of a stored object. The blocks of a large one are in a {@link ScratchStore}. */
record EncodedObject(List<Supplier<byte[]>> blocks, long byteCount) {
  private static final int MAX_SMALL_BYTES = 2 << 10;
  private static final int BLOCK_BYTES = 128 << 10;

  boolean isLarge() {
    return byteCount > MAX_SMALL_BYTES;
  }

  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes an Enumeration.
  Object decodeObject(Codec<Object> codec) throws IOException {
    Iterator<Supplier<byte[]>> remaining = blocks.iterator();
    Enumeration<InputStream> streams =
        new Enumeration<>() {
          @Override
          public boolean hasMoreElements() {
            return remaining.hasNext();
          }

          @Override
          public InputStream nextElement() {
            return new ByteArrayInputStream(
                CodecGuard.transferBlock(BLOCK_BYTES, remaining.next()));
          }
        };
    return codec.read(new DataInputStream(new SequenceInputStream(streams)));
  }

  /** Encodes objects through one reused buffer. */
  static final class Encoder extends OutputStream {
    private final ScratchStore store;
    private final WireWriter buffer = new WireWriter();
    private final DataOutputStream output = new DataOutputStream(this);
    private final List<Supplier<byte[]>> blocks = new ArrayList<>();

    Encoder(ScratchStore store) {
      this.store = store;
    }

    EncodedObject encodeObject(Codec<Object> codec, Object value) throws IOException {
      try {
        codec.write(value, output);
        long byteCount = (long) blocks.size() * BLOCK_BYTES + buffer.size();
        byte[] tail = buffer.toByteArray();
        blocks.add(tail.length > MAX_SMALL_BYTES ? store.storeBlock(tail) : () -> tail);
        return new EncodedObject(List.copyOf(blocks), byteCount);
      } finally {
        buffer.reset();
        blocks.clear();
      }
    }

    @Override
    public void write(int value) {
      buffer.writeByte(value);
      storeFullBlock();
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int written = 0; written < length; ) {
        int count = Math.min(length - written, BLOCK_BYTES - buffer.size());
        buffer.writeRaw(bytes, offset + written, count);
        written += count;
        storeFullBlock();
      }
    }

    private void storeFullBlock() {
      if (buffer.size() == BLOCK_BYTES) {
        blocks.add(
            CodecGuard.transferBlock(BLOCK_BYTES, () -> store.storeBlock(buffer.toByteArray())));
        buffer.reset();
      }
    }
  }
}
