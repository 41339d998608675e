package io.sealflow.client;

import org.jspecify.annotations.Nullable;

/** The failure of a sink consumer, or of a lookup. */
public final class ConsumerException extends RuntimeException {
  /** The cause. */
  public enum Code {
    UNKNOWN_SINK,
    /** The cursor is damaged, or belongs to another sink, cluster or history. */
    INVALID_CURSOR,
    /** Records after the cursor have been deleted. */
    CURSOR_EXPIRED,
    /** Another consumer commits to the same subscription. */
    SUBSCRIPTION_CONFLICT,
    /** The cluster did not answer, or has no deployed pipeline. */
    UNAVAILABLE,
    /** The sink has no key, so it has no table. */
    NO_KEY,
    /** The values of a lookup do not fit the sink's key. */
    INVALID_KEY
  }

  private final Code code;
  private final transient @Nullable Cursor restoredCursor;

  public ConsumerException(Code code, String message) {
    this(code, message, null);
  }

  ConsumerException(Code code, String message, @Nullable Cursor restoredCursor) {
    super(code + ": " + message);
    this.code = code;
    this.restoredCursor = restoredCursor;
  }

  /**
   * If the cursor is beyond the point from which the cluster was restored, returns the latest valid
   * one that skips no record. Records after it may repeat. Otherwise returns null.
   */
  public @Nullable Cursor getRestoredCursor() {
    return restoredCursor;
  }

  public Code getCode() {
    return code;
  }
}
