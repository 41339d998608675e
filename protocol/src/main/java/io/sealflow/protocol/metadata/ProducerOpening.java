package io.sealflow.protocol.metadata;

import io.sealflow.protocol.log.SessionToken;

/** The latest opening of a producer name. It outlasts the name's membership and its log. */
public record ProducerOpening(int source, String producer, SessionToken token)
    implements MetadataRecord {
  /** Returns the token that the requests of {@code producer} need. */
  public static SessionToken getToken(ClusterMetadata metadata, int source, String producer) {
    ProducerOpening stored = metadata.getRecord(getKey(source, producer), ProducerOpening.class);
    return stored == null
        ? SessionToken.createUnopened(metadata.getVersions().topology().sources().get(source))
        : stored.token;
  }

  public static RecordKey getKey(int source, String producer) {
    return new RecordKey(RecordKey.Kind.PRODUCER_OPENING, source, 0, producer);
  }

  @Override
  public RecordKey getKey() {
    return getKey(source, producer);
  }
}
