package io.sealflow.protocol.engine;

/** A feed's rows from several entries exceed a share of the heap, so fewer must be evaluated. */
public final class SpanTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SpanTooLargeException(long characterLimit) {
    super("the rows of a feed from several entries exceed " + characterLimit + " characters");
  }
}
