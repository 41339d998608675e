package io.sealflow.operators.collection;

import io.sealflow.api.Codec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Objects;

/** Runs a component's codecs within its callback, which their exceptions therefore fail. */
final class Encodings {
  private Encodings() {}

  static <T> byte[] encodeValue(Codec<T> codec, T value) {
    Objects.requireNonNull(value, "a map or list slot cannot hold null");
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      codec.write(value, new DataOutputStream(bytes));
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          "the codec of a map or list slot threw " + exception, exception);
    }
    return bytes.toByteArray();
  }

  static <T> T decodeValue(Codec<T> codec, byte[] bytes) {
    ByteArrayInputStream input = new ByteArrayInputStream(bytes);
    try {
      T value = codec.read(new DataInputStream(input));
      if (input.available() > 0) {
        throw new IOException(input.available() + " bytes remain");
      }
      return value;
    } catch (IOException exception) {
      throw new IllegalStateException(
          "the codec of a map or list slot cannot read a stored value: " + exception, exception);
    }
  }
}
