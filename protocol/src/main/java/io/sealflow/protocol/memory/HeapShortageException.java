package io.sealflow.protocol.memory;

/** The state of one key needs more heap than is free. The engine that throws this is unusable. */
public final class HeapShortageException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  HeapShortageException(String message) {
    super(message);
  }
}
