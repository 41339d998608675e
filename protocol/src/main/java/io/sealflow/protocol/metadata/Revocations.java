package io.sealflow.protocol.metadata;

import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/**
 * The credentials that nodes refuse. It only grows.
 *
 * @param serialNumbers of certificates, in hexadecimal
 * @param authorities the public keys, in Base64, of retired authorities
 * @param serverChains certificate chains, as PkiPath in Base64, for nodes whose credentials a
 *     {@code ca.pem} without the authority does not cover. Such a node presents, over HTTPS, the
 *     last issued chain that has its key
 */
public record Revocations(
    Set<String> serialNumbers,
    Set<Holder> holders,
    Set<String> authorities,
    @SinceRevision(3) Set<String> serverChains)
    implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.REVOCATIONS, 0, 0);
  public static final Revocations NONE = new Revocations(Set.of(), Set.of(), Set.of());

  /** Every credential of a role and name that was issued before {@code issuedBeforeMillis}. */
  public record Holder(Principal.Role role, String name, long issuedBeforeMillis) {
    public Holder(Principal principal, long issuedBeforeMillis) {
      this(principal.role(), principal.name(), issuedBeforeMillis);
    }
  }

  public Revocations(Set<String> serialNumbers, Set<Holder> holders, Set<String> authorities) {
    this(serialNumbers, holders, authorities, Set.of());
  }

  public static Revocations getRecord(ClusterMetadata metadata) {
    return Objects.requireNonNullElse(metadata.getRecord(KEY, Revocations.class), NONE);
  }

  /** Returns whether {@code metadata} has a revocation that is later than {@code version}. */
  public static boolean hasChangedSince(ClusterMetadata metadata, long version) {
    return metadata.getRecordVersion(KEY) > version;
  }

  public Revocations union(Revocations other) {
    return new Revocations(
        unite(serialNumbers, other.serialNumbers),
        unite(holders, other.holders),
        unite(authorities, other.authorities),
        unite(serverChains, other.serverChains));
  }

  /** Returns the greatest {@code issuedBeforeMillis} of {@code principal}, or 0. */
  public long getIssuedBeforeMillis(Principal principal) {
    return holders.stream()
        .filter(holder -> holder.role == principal.role() && holder.name.equals(principal.name()))
        .mapToLong(Holder::issuedBeforeMillis)
        .reduce(0, Math::max);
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
