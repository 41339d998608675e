package io.sealflow.api;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Serializes object state for checkpoints. A decoded value must behave like the original. */
public interface Codec<T> {
  /** The keys of a map slot with this codec are in ascending order. */
  Codec<Long> LONG =
      new Codec<>() {
        @Override
        public void write(Long value, DataOutput output) throws IOException {
          output.writeLong(value ^ Long.MIN_VALUE);
        }

        @Override
        public Long read(DataInput input) throws IOException {
          return input.readLong() ^ Long.MIN_VALUE;
        }
      };

  /** Keeps every string, also one that was cut within a surrogate pair. */
  Codec<String> STRING =
      new Codec<>() {
        @Override
        public void write(String value, DataOutput output) throws IOException {
          if (hasUnpairedSurrogate(value)) {
            // UTF-8 cannot encode it. A negative length announces UTF-16.
            output.writeInt(-value.length());
            output.writeChars(value);
            return;
          }
          byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
          output.writeInt(bytes.length);
          output.write(bytes);
        }

        @Override
        public String read(DataInput input) throws IOException {
          int length = input.readInt();
          byte[] bytes = new byte[length < 0 ? -length * Character.BYTES : length];
          input.readFully(bytes);
          return length < 0
              ? ByteBuffer.wrap(bytes).asCharBuffer().toString()
              : new String(bytes, StandardCharsets.UTF_8);
        }

        private static boolean hasUnpairedSurrogate(String value) {
          for (int index = 0; index < value.length(); index++) {
            if (Character.isSurrogate(value.charAt(index))
                && Character.isBmpCodePoint(value.codePointAt(index++))) {
              return true;
            }
          }
          return false;
        }
      };

  void write(T value, DataOutput output) throws IOException;

  T read(DataInput input) throws IOException;
}
