package io.sealflow.protocol.id;

import io.sealflow.protocol.wire.SinceRevision;
import org.jspecify.annotations.Nullable;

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

  /** Stands for any call of a codec of {@code component} outside its callbacks. */
  public static PoisonRecord ofCodec(String component) {
    return new PoisonRecord(component, 0, "a codec");
  }

  /** Adds the remedies to the {@code message} of a failure of {@link #ofCodec}. */
  public static String describeCodecStop(@Nullable String message) {
    return message
        + ". The state and the input are kept; deploy a corrected jar with --replace, or raise the"
        + " setting callback_timeout or memory and restart the workers";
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
