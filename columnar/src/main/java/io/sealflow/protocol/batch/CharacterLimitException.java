package io.sealflow.protocol.batch;

/** The strings that were computed for one batch exceed the limit of its {@link ArrayArena}. */
public final class CharacterLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CharacterLimitException(long characterLimit) {
    super("the computed strings of a batch exceed " + characterLimit + " characters");
  }
}
