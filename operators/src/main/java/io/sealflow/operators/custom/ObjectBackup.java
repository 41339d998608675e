package io.sealflow.operators.custom;

import io.sealflow.api.Codec;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The encoding of a slot's object from before the running callback could change it in place. */
final class ObjectBackup {
  /**
   * Bounds the cost of a callback, which would make a growing object take quadratic time
   * (journal/bug-changed-object.md). Committed output depends on this value.
   */
  private static final int MAX_BYTES = 16 << 10;

  private final Codec<Object> codec;
  private final ByteBuffer buffer = ByteBuffer.allocate(MAX_BYTES);
  private final DataOutputStream output =
      new DataOutputStream(
          new OutputStream() {
            @Override
            public void write(int value) {
              buffer.put((byte) value);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
              buffer.put(bytes, offset, length);
            }
          });
  private @Nullable Object original;

  ObjectBackup(Codec<Object> codec) {
    this.codec = codec;
  }

  /** Saves the first object that a callback reads. Returns false if it cannot be saved. */
  boolean saveObject(Object value) {
    if (original == null && encodeObject(value)) {
      original = value;
    }
    return original != null;
  }

  /** Returns {@code stored} itself, or a copy of its saved state if it has changed since. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Object restoreObject(@Nullable Object stored) {
    if (stored == null || stored != original) {
      return stored;
    }
    byte[] saved = Arrays.copyOf(buffer.array(), buffer.position());
    if (encodeObject(stored) && buffer.flip().equals(ByteBuffer.wrap(saved))) {
      return stored;
    }
    try {
      return codec.read(new DataInputStream(new ByteArrayInputStream(saved)));
    } catch (IOException | RuntimeException exception) {
      throw new IllegalStateException("a codec cannot read what it wrote: " + exception, exception);
    }
  }

  boolean hasObject() {
    return original != null;
  }

  void discardObject() {
    original = null;
  }

  private boolean encodeObject(Object value) {
    buffer.clear();
    try {
      codec.write(value, output);
      return true;
    } catch (IOException | RuntimeException _) {
      // The buffer has overflowed, or the codec has a fault that the next checkpoint reports.
      return false;
    }
  }
}
