package io.sealflow.protocol.metadata;

import io.sealflow.protocol.wire.Principal;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/**
 * The credentials that nodes refuse. It only grows.
 *
 * @param serialNumbers of certificates, in hexadecimal
 * @param authorities the public keys, in Base64, of retired authorities
 */
public record Revocations(Set<String> serialNumbers, Set<Holder> holders, Set<String> authorities)
    implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.REVOCATIONS, 0, 0);
  public static final Revocations NONE = new Revocations(Set.of(), Set.of(), Set.of());

  /** Every credential of {@code principal} that was issued before {@code issuedBeforeMillis}. */
  public record Holder(Principal principal, long issuedBeforeMillis) {}

  public static Revocations getRecord(ClusterMetadata metadata) {
    return Objects.requireNonNullElse(metadata.getRecord(KEY, Revocations.class), NONE);
  }

  public Revocations union(Revocations other) {
    return new Revocations(
        unite(serialNumbers, other.serialNumbers),
        unite(holders, other.holders),
        unite(authorities, other.authorities));
  }

  @Override
  public RecordKey getKey() {
    return KEY;
  }

  private static <T> Set<T> unite(Set<T> first, Set<T> second) {
    Set<T> united = new LinkedHashSet<>(first);
    united.addAll(second);
    return united;
  }
}
