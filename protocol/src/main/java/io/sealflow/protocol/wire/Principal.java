package io.sealflow.protocol.wire;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * An authenticated identity.
 *
 * @param name for a producer, {@code source/producer}, {@code source/*} or {@code *}
 * @param sinks unless empty, the only sinks that a consumer may read
 */
public record Principal(Role role, String name, List<String> sinks) {
  /** What a principal may do. Nodes and administrators may also produce and consume. */
  public enum Role {
    NODE,
    ADMIN,
    PRODUCER,
    CONSUMER
  }

  public Principal(Role role, String name) {
    this(role, name, List.of());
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

  public boolean isLimitedToSinks() {
    return !sinks.isEmpty();
  }

  /** Returns whether this principal may read the records and the keys of {@code sink}. */
  public boolean canReadSink(String sink) {
    return hasRole(Role.CONSUMER) && (sinks.isEmpty() || sinks.contains(sink));
  }

  /** Status, problems and explanations quote records, keys and the failures of components. */
  public boolean canReadStatus() {
    return hasRole(Role.CONSUMER) && sinks.isEmpty();
  }

  /** The parameters are those of a {@link MessageType}. */
  public boolean canSend(Role[] senders, boolean allowsSinkReaders) {
    for (Role sender : senders) {
      if (hasRole(sender)) {
        return sinks.isEmpty()
            || allowsSinkReaders
            || Arrays.asList(senders).contains(Role.PRODUCER);
      }
    }
    return false;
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
