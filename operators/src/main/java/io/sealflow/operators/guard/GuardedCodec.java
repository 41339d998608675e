package io.sealflow.operators.guard;

import io.sealflow.api.Codec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * A component's codec, as the runtime calls it outside callbacks. Other JVM languages let a codec
 * throw anything; this one throws only what the contract of {@link Codec} lets a caller expect.
 */
public record GuardedCodec<T>(Codec<T> codec, CodecGuard guard) implements Codec<T> {
  /** Returns the built-in codecs themselves, because the runtime recognizes them. */
  public static <T> Codec<T> wrapCodec(Codec<T> codec, CodecGuard guard) {
    return codec.equals(Codec.LONG) || codec.equals(Codec.STRING)
        ? codec
        : new GuardedCodec<>(codec, guard);
  }

  @Override
  public void write(T value, DataOutput output) throws IOException {
    CallbackMonitor monitor = guard.beginCall();
    try {
      codec.write(value, output);
    } catch (Throwable failure) {
      guard.endCall(monitor);
      throw convertFailure(failure);
    }
    guard.endCall(monitor);
  }

  @Override
  public T read(DataInput input) throws IOException {
    CallbackMonitor monitor = guard.beginCall();
    T value;
    try {
      value = codec.read(input);
    } catch (Throwable failure) {
      guard.endCall(monitor);
      throw convertFailure(failure);
    }
    guard.endCall(monitor);
    return value;
  }

  /** A codec that misreads a length asks for an array that no heap could hold. */
  private IOException convertFailure(Throwable failure) {
    return switch (failure) {
      case IOException expected -> expected;
      case RuntimeException expected -> throw expected;
      case InternalError expected -> throw expected;
      // It depends on the process, so the callback's guard must recognize it.
      case StackOverflowError error -> throw error;
      case OutOfMemoryError error when CallbackMonitor.isHeapExhausted() -> throw error;
      default -> new IOException(codec.getClass().getName() + " threw " + failure, failure);
    };
  }
}
