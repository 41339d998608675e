package io.sealflow.protocol.metadata;

/**
 * An operator's statement that no consumer holds a cursor of release c5113af from a history that a
 * restore has abandoned. Such a cursor can have the bytes of a valid one, so no check can tell.
 */
public record LegacyCursorAcceptance() implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.RELEASED_CURSOR_ACCEPTANCE, 0, 0);

  /** Why a cursor of that release is refused while the cluster lacks this record. */
  public static final String REFUSAL =
      "is of release 0.1.0, which does not tell whether it was read before a restore from older"
          + " disks; it could then skip records. If the cluster has never been restored, or no"
          + " consumer keeps a cursor from before that, run 'sealflow cluster accept-cursors' once";

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
