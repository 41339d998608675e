package io.sealflow.protocol.metadata;

import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.SinceRevision;

/**
 * An entry of the history of a producer set.
 *
 * @param membershipVersion the version that the change created
 * @param closedBefore the region that earlier versions had closed
 * @param omitsKeys whether {@code closedBefore} has only the time that was closed for all keys
 */
public record MembershipChange(
    int source,
    long membershipVersion,
    int producerIndex,
    boolean wasMember,
    SealMap closedBefore,
    long wallClockMillis,
    @SinceRevision(3) boolean omitsKeys)
    implements MetadataRecord {
  public static RecordKey getKey(int source, long membershipVersion) {
    return RecordKey.of(
        RecordKey.Kind.MEMBERSHIP_CHANGE, source, Math.toIntExact(membershipVersion));
  }

  @Override
  public RecordKey getKey() {
    return getKey(source, membershipVersion);
  }

  public MembershipChange withoutKeys() {
    return new MembershipChange(
        source,
        membershipVersion,
        producerIndex,
        wasMember,
        SealMap.ofAllKeys(closedBefore.getMinTime()),
        wallClockMillis,
        true);
  }
}
