package io.sealflow.protocol.id;

/**
 * A record, timer or partition on which a callback of a custom component exceeded its limits.
 *
 * @param hash of the kind of the callback and the values that it receives; equal on all replicas
 * @param description the kind of the callback and those values, for operators
 */
public record PoisonRecord(String component, long hash, String description) {
  /** Returns the text by which an operator names the record. */
  public String getId() {
    return "%016x".formatted(hash);
  }
}
