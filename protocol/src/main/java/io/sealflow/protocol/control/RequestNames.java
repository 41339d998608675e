package io.sealflow.protocol.control;

/** The rule for the names that clients choose. */
public final class RequestNames {
  private static final int MAX_NAME_LENGTH = 200;

  private RequestNames() {}

  /** Checks the name of a new producer or subscription. */
  public static void validateName(String kind, String name) {
    if (name.isEmpty()
        || name.length() > MAX_NAME_LENGTH
        || name.chars().anyMatch(Character::isISOControl)) {
      throw new ControlException(
          ControlException.Code.INVALID_REQUEST,
          "a %s name must have 1 to %d characters and no control character"
              .formatted(kind, MAX_NAME_LENGTH));
    }
  }
}
