package io.sealflow.controller;

import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.RecordKey;

/** Selects the committed records that the controllers pass on to other nodes. */
final class PublishedRecords {
  private PublishedRecords() {}

  static MetadataDelta filterDelta(MetadataDelta delta) {
    return new MetadataDelta(
        delta.puts().stream().filter(record -> isPublished(record.getKey())).toList(),
        delta.deletes().stream().filter(PublishedRecords::isPublished).toList(),
        delta.step(),
        delta.trimmedStep());
  }

  static MetadataSnapshot filterSnapshot(MetadataSnapshot snapshot) {
    return new MetadataSnapshot(
        snapshot.version(),
        snapshot.entries().stream().filter(entry -> isPublished(entry.record().getKey())).toList(),
        snapshot.lastStep(),
        snapshot.steps(),
        snapshot.closures());
  }

  private static boolean isPublished(RecordKey key) {
    return key.kind() != RecordKey.Kind.DIGEST_ARCHIVE
        && key.kind() != RecordKey.Kind.PRODUCER_OPENING
        && key.kind() != RecordKey.Kind.RESTORED_POSITION
        && key.kind() != RecordKey.Kind.SNAPSHOT_CHUNK
        && key.kind() != RecordKey.Kind.RELEASED_LOG_ENDS;
  }
}
