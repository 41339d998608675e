package io.sealflow.client;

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

  public ConsumerException(Code code, String message) {
    super(code + ": " + message);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
