package io.sealflow.protocol.id;

import io.sealflow.protocol.wire.SinceRevision;

/**
 * A record, timer or partition on which a callback of a custom component exceeded its limits.
 *
 * @param hash of the kind of the callback and the values that it receives; equal on all replicas
 * @param description the kind of the callback and those values, for operators
 * @param stateHash the part of {@code hash} that stems from the state, combined by XOR
 */
public record PoisonRecord(
    String component, long hash, String description, @SinceRevision(4) long stateHash) {
  public PoisonRecord(String component, long hash, String description) {
    this(component, hash, description, 0);
  }

  /** Returns false for other code of a component, such as a codec. */
  public boolean isCallback() {
    return hash != 0;
  }

  /** Returns the hash without the state. */
  public long getArgumentHash() {
    return hash ^ stateHash;
  }

  /** Returns the text by which an operator names the record. */
  public String getId() {
    return "%016x".formatted(hash);
  }

  /** Ignores the description, whose text may differ between releases. */
  public boolean hasSameIdentity(PoisonRecord other) {
    return hash == other.hash && component.equals(other.component);
  }
}
