package io.sealflow.columnar.bytes;

/** Bytes from a peer or a file are not a valid encoding. */
public final class WireFormatException extends RuntimeException {
  public WireFormatException(String message) {
    super(message);
  }

  public WireFormatException(String message, Throwable cause) {
    super(message, cause);
  }
}
