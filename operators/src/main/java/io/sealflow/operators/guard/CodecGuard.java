package io.sealflow.operators.guard;

import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.id.PoisonRecord;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the limits of a callback to the codecs of one operator, where the runtime calls them
 * outside callbacks. An object may have any size, so the limits start again after each of its
 * blocks.
 */
public final class CodecGuard implements GuardedCode {
  /** The limits apply to at most this many bytes of an encoding. */
  public static final int BLOCK_BYTES = 1 << 20;

  /** A restore holds the encoding beside the object, so it could not read a larger one. */
  private static final long MAX_ENCODED_BYTES = Runtime.getRuntime().maxMemory() / 2;

  private final CallbackPolicy policy;
  private final PoisonRecord record;

  /** Of the running call. */
  private long encodedBytes;

  /** Callers that only measure or back up an object ignore a failure, and would wait again. */
  private @Nullable PoisonRecordException failure;

  public CodecGuard(CallbackPolicy policy, String component) {
    this.policy = policy;
    record = PoisonRecord.ofCodec(component);
  }

  /** Reports that the running codec has written or read {@code byteCount} further bytes. */
  public static void endBlock(int byteCount) {
    transferBlock(byteCount, () -> true);
  }

  /** As {@link #endBlock}, and runs {@code transfer} without limits, since a disk may be slow. */
  public static <T> T transferBlock(int byteCount, Supplier<T> transfer) {
    CallbackMonitor monitor = CallbackMonitor.getCurrent();
    if (!monitor.isInCallback() || !(monitor.getCode() instanceof CodecGuard guard)) {
      return transfer.get();
    }
    guard.encodedBytes += byteCount;
    if (guard.encodedBytes > MAX_ENCODED_BYTES) {
      throw monitor.abortOwnCallback(
          "encoded one object in more than half of the heap (%d MiB)"
              .formatted(MAX_ENCODED_BYTES >> 20));
    }
    return monitor.callBetweenCallbacks(transfer);
  }

  /** Returns the monitor for {@link #endCall}, or null if the call needs no limits of its own. */
  @Nullable CallbackMonitor beginCall() {
    CallbackMonitor monitor = policy.timeout() == null ? null : CallbackMonitor.getCurrent();
    if (monitor == null || monitor.isInCallback()) {
      return null;
    }
    throwIfFailed();
    encodedBytes = 0;
    monitor.beginCallback(this);
    return monitor;
  }

  void endCall(@Nullable CallbackMonitor monitor) {
    if (monitor != null) {
      try {
        monitor.endCallback(null);
      } catch (PoisonRecordException exception) {
        failure = exception;
      }
      throwIfFailed();
    }
  }

  /** No record is the cause, so a corrected jar must take over at the checkpoint. */
  private void throwIfFailed() {
    if (failure != null) {
      throw new IllegalStateException(PoisonRecord.describeCodecStop(failure.getMessage()));
    }
  }

  @Override
  public CallbackPolicy getPolicy() {
    return policy;
  }

  @Override
  public @Nullable ProcessDefaults getDefaults() {
    return null;
  }

  @Override
  public PoisonRecord describeCallback() {
    return record;
  }
}
