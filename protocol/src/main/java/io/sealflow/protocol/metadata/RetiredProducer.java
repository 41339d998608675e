package io.sealflow.protocol.metadata;

import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.wire.SinceRevision;

/**
 * A former member whose log another name has taken over.
 *
 * @param membershipVersion that of the producer set at the retirement
 * @param state its sequence numbers, so that its retries are still recognized; no marks
 * @param isExpired whether its session timeout has removed it
 */
public record RetiredProducer(
    int source,
    String name,
    long membershipVersion,
    ProducerState state,
    @SinceRevision(4) boolean isExpired)
    implements MetadataRecord {
  public static RecordKey getKey(int source, String name) {
    return new RecordKey(RecordKey.Kind.RETIRED_PRODUCER, source, 0, name);
  }

  @Override
  public RecordKey getKey() {
    return getKey(source, name);
  }
}
