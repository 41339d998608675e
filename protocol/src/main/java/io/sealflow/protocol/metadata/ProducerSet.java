package io.sealflow.protocol.metadata;

/**
 * The version of a source's producer set, which rises whenever a {@link ProducerRecord} changes.
 *
 * @param producerCount the number of the source's logs
 */
public record ProducerSet(int source, long membershipVersion, int producerCount)
    implements MetadataRecord {
  @Override
  public RecordKey getKey() {
    return RecordKey.ofProducerSet(source);
  }
}
