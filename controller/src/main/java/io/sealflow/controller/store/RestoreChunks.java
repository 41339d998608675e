package io.sealflow.controller.store;

import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.SnapshotChunk;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Replicates the snapshot of a restore, which can exceed one command, as {@link SnapshotChunk}s.
 */
public final class RestoreChunks {
  private static final int CHUNK_BYTES = 2 << 20;

  private RestoreChunks() {}

  /** {@code bytes} is a result of {@link Archive#encodeSnapshot}. */
  public static List<SnapshotChunk> splitSnapshot(byte[] bytes) {
    int count = Math.ceilDiv(bytes.length, CHUNK_BYTES);
    return IntStream.range(0, count)
        .mapToObj(
            index -> {
              int start = index * CHUNK_BYTES;
              int end = Math.min(bytes.length, start + CHUNK_BYTES);
              return new SnapshotChunk(index, count, Arrays.copyOfRange(bytes, start, end));
            })
        .toList();
  }

  /** Replaces {@code metadata} if the applied {@code delta} has completed a snapshot. */
  static void installIfComplete(ClusterMetadata metadata, MetadataDelta delta) {
    if (delta.puts().size() != 1
        || !(delta.puts().getFirst() instanceof SnapshotChunk last && last.isLast())) {
      return;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    metadata.getRecords(RecordKey.Kind.SNAPSHOT_CHUNK, SnapshotChunk.class).stream()
        .limit(last.chunkCount())
        .forEachOrdered(chunk -> bytes.writeBytes(chunk.bytes()));
    MetadataSnapshot snapshot = Archive.decodeSnapshot(bytes.toByteArray());
    // A copy of the metadata takes only the entries that are newer than itself.
    long minVersion = metadata.getVersion() + 1;
    metadata.installSnapshot(
        new MetadataSnapshot(
            Math.max(snapshot.version(), minVersion),
            snapshot.entries().stream()
                .map(
                    it ->
                        new MetadataSnapshot.Entry(Math.max(it.version(), minVersion), it.record()))
                .toList(),
            snapshot.lastStep(),
            snapshot.steps(),
            snapshot.closures()));
  }
}
