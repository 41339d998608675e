package io.sealflow.operators.guard;

import io.sealflow.api.Codec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * A component's codec, as the runtime calls it outside callbacks. Other JVM languages let a codec
 * throw anything; this one throws only what the contract of {@link Codec} lets a caller expect.
 */
public record GuardedCodec<T>(Codec<T> codec) implements Codec<T> {
  /** Returns the built-in codecs themselves, because the runtime recognizes them. */
  public static <T> Codec<T> wrapCodec(Codec<T> codec) {
    return codec.equals(Codec.LONG) || codec.equals(Codec.STRING)
        ? codec
        : new GuardedCodec<>(codec);
  }

  @Override
  public void write(T value, DataOutput output) throws IOException {
    try {
      codec.write(value, output);
    } catch (IOException | RuntimeException | InternalError expected) {
      throw expected;
    } catch (Throwable failure) {
      throw convertFailure(failure);
    }
  }

  @Override
  public T read(DataInput input) throws IOException {
    try {
      return codec.read(input);
    } catch (IOException | RuntimeException | InternalError expected) {
      throw expected;
    } catch (Throwable failure) {
      throw convertFailure(failure);
    }
  }

  /** A codec that misreads a length asks for an array that no heap could hold. */
  private IOException convertFailure(Throwable failure) {
    if (failure instanceof StackOverflowError error) {
      // It depends on the process, so the callback's guard must recognize it.
      throw error;
    } else if (failure instanceof OutOfMemoryError error && CallbackMonitor.isHeapExhausted()) {
      throw error;
    }
    return new IOException(codec.getClass().getName() + " threw " + failure, failure);
  }
}
