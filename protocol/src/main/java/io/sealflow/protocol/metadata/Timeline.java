package io.sealflow.protocol.metadata;

/**
 * The metadata versions that one leader commits. A cluster that is restored from older disks elects
 * a leader, so it continues with a timeline that its lost history does not have.
 *
 * @param number rises by one with each leader, from 1
 * @param id a random number
 */
public record Timeline(int number, long id) implements MetadataRecord {
  public static RecordKey getKey(int number) {
    return RecordKey.of(RecordKey.Kind.TIMELINE, 0, number);
  }

  @Override
  public RecordKey getKey() {
    return getKey(number);
  }
}
