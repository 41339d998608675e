package io.sealflow.protocol.wire;

import java.util.Locale;

/**
 * An authenticated identity.
 *
 * @param name for a producer, {@code source/producer}, {@code source/*} or {@code *}
 */
public record Principal(Role role, String name) {
  /** What a principal may do. Nodes and administrators may also produce and consume. */
  public enum Role {
    NODE,
    ADMIN,
    PRODUCER,
    CONSUMER
  }

  @Override
  public String toString() {
    return "the " + role.name().toLowerCase(Locale.ROOT) + " credential '" + name + "'";
  }

  public boolean hasRole(Role requiredRole) {
    return role == requiredRole
        || role == Role.NODE
        || (role == Role.ADMIN && requiredRole != Role.NODE);
  }

  /** Returns whether this principal may write the log of {@code producer} in {@code source}. */
  public boolean canProduce(String source, String producer) {
    return hasRole(Role.ADMIN)
        || (role == Role.PRODUCER
            && (name.equals("*")
                || name.equals(source + "/*")
                || name.equals(source + "/" + producer)));
  }
}
