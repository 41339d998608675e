package io.sealflow.client;

/** The failure of an event, a seal or a producer session. */
public final class ProducerException extends RuntimeException {
  /** The cause, and what it implies for the event. */
  public enum Code {
    /** Not saved: the event's partition is sealed. */
    WINDOW_SEALED,
    /** Not saved: the event violates the source's schema. */
    INVALID_EVENT,
    /**
     * The session was replaced by a successor, or the producer was removed. A successor's last
     * saved sequence number tells which outstanding events were saved.
     */
    PRODUCER_FENCED,
    /**
     * The event may or may not be saved. Send it again with the same sequence number, unless the
     * message says that this cannot resolve it.
     */
    OUTCOME_UNKNOWN,
    /** Not saved: the producer's buffer stayed full for the whole timeout. */
    BUFFER_FULL,
    /** The session could not be opened. */
    OPEN_FAILED,
    /** The seal is too far in the future, or its keys exceed a limit. The session continues. */
    SEAL_REFUSED,
    /** Not saved: the sequence number was used for a different event. */
    SEQUENCE_CONFLICT
  }

  private final Code code;

  public ProducerException(Code code, String message) {
    super(code + ": " + message);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
