package io.sealflow.protocol.archive;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.SnapshotParts;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * Reads and writes the objects of an archive, whose names {@link ArchiveKeys} defines. A future
 * fails with an {@link ObjectStoreException} or an {@link ArchiveException} that names the object.
 *
 * <pre>object: version(1) feature level(1) payload checksum(4), which also covers the key</pre>
 */
public final class Archive {
  public static final int FORMAT_VERSION = 1;

  private static final int HEADER_BYTES = 2;
  private static final int CONCURRENT_LISTING_COUNT = 8;

  private final ObjectStore store;

  private final IntSupplier featureLevel;

  public Archive(ObjectStore store) {
    this(store, () -> WireWriter.BASE_REVISION);
  }

  /** Writes records at the present value of {@code featureLevel}. */
  public Archive(ObjectStore store, IntSupplier featureLevel) {
    this.store = store;
    this.featureLevel = featureLevel;
  }

  public int getFeatureLevel() {
    return featureLevel.getAsInt();
  }

  public ObjectStore getStore() {
    return store;
  }

  /** Returns the URL of the object {@code key}, for messages. */
  public String getUrl(String key) {
    return store.getUrl() + "/" + key;
  }

  /** Lists the keys of the restore points, the latest first. */
  public CompletableFuture<List<String>> listRestorePoints() {
    return store
        .list(ArchiveKeys.RESTORE_POINTS)
        .thenApply(
            objects ->
                objects.stream()
                    .map(ObjectStore.ObjectInfo::key)
                    .filter(key -> UploadId.parseKey(key) != null)
                    .sorted(Comparator.reverseOrder())
                    .toList());
  }

  /** Returns those of {@code keys} that the store does not list, in order. */
  public CompletableFuture<SortedSet<String>> findMissingKeys(Collection<String> keys) {
    SortedSet<String> missingKeys = new ConcurrentSkipListSet<>(keys);
    List<String> prefixes = missingKeys.stream().map(ArchiveKeys::getPrefix).distinct().toList();
    return Futures.runForEach(
            prefixes.iterator(),
            CONCURRENT_LISTING_COUNT,
            prefix ->
                store
                    .list(prefix)
                    .thenAccept(objects -> objects.forEach(each -> missingKeys.remove(each.key()))))
        .thenApply(done -> missingKeys);
  }

  /** Reads the latest restore point. A running cluster may delete it within a few seconds. */
  public CompletableFuture<RestorePoint> readLatestRestorePoint() {
    return listRestorePoints()
        .thenCompose(
            keys -> {
              if (keys.isEmpty()) {
                throw new ArchiveException(
                    "the archive " + store.getUrl() + " has no restore point");
              }
              return readRecord(keys.get(0), RestorePoint.class);
            });
  }

  /** Reads the metadata of {@code point}, with its bundles. */
  public CompletableFuture<ClusterMetadata> readMetadata(RestorePoint point) {
    return readSnapshot(point.metadata())
        .thenCombine(
            readSnapshot(point.bundles()),
            (main, bundles) -> {
              ClusterMetadata metadata = new ClusterMetadata();
              metadata.installSnapshot(SnapshotParts.joinParts(List.of(main, bundles)));
              return metadata;
            });
  }

  public CompletableFuture<List<EntryObject.Entry>> readEntries(EntryObject object) {
    return readPayload(object.key()).thenApply(object::decodeEntries);
  }

  public <T> CompletableFuture<T> readRecord(String key, Class<T> type) {
    return readPayload(key).thenApply(payload -> RecordCodec.of(type).decode(payload));
  }

  public <T> CompletableFuture<Void> writeRecord(String key, Class<T> type, T value) {
    return store.put(key, encodeRecord(key, type, value));
  }

  /** Writes a record unless {@code key} exists; returns whether the object holds {@code value}. */
  public <T> CompletableFuture<Boolean> createRecord(String key, Class<T> type, T value) {
    return store.create(key, encodeRecord(key, type, value));
  }

  /** Reads one part of {@code blob}. */
  public CompletableFuture<ByteBuffer> readPart(Blob blob, int index) {
    String key = blob.getPartKey(index);
    return store.get(key).thenApply(object -> verifyObject(key, object));
  }

  /** Empties {@code buffer} and starts an object in it, whose payload the caller appends. */
  public static WireWriter beginObject(WireWriter buffer) {
    buffer.reset();
    buffer.writeByte(FORMAT_VERSION);
    buffer.writeByte(buffer.getRevision());
    return buffer;
  }

  /** Writes a result of {@link #beginObject}, which must not change until the future is done. */
  public CompletableFuture<Void> writeObject(String key, WireWriter object) {
    return store.put(key, endObject(key, object));
  }

  /** Returns the contents of a blob that holds {@code snapshot}. */
  public static byte[] encodeSnapshot(MetadataSnapshot snapshot) {
    return encodeSnapshot(snapshot, () -> CompletableFuture.completedFuture(null)).join();
  }

  /** As the other method, but awaits {@code pause} before each part of about 240 KiB. */
  public static CompletableFuture<byte[]> encodeSnapshot(
      MetadataSnapshot snapshot, Supplier<CompletableFuture<Void>> pause) {
    SnapshotParts parts = new SnapshotParts(snapshot);
    WireWriter output = new WireWriter();
    output.writeByte(parts.getFeatureLevel());
    AtomicBoolean isComplete = new AtomicBoolean();
    Runnable encodeNextPart =
        () -> {
          SnapshotParts.Part part = parts.encodePart(output.size() - 1);
          output.writeRaw(part.bytes(), 0, part.bytes().length);
          isComplete.set(part.isLast());
        };
    return Futures.repeatWhile(() -> !isComplete.get(), () -> pause.get().thenRun(encodeNextPart))
        .thenApply(done -> output.toByteArray());
  }

  /** Decodes a result of {@link #encodeSnapshot}. */
  public static MetadataSnapshot decodeSnapshot(byte[] contents) {
    WireReader reader = new WireReader(contents);
    reader.setRevision(requireKnownLevel(reader.readByte()));
    List<MetadataSnapshot> parts = new ArrayList<>();
    while (reader.hasRemaining()) {
      parts.add(RecordCodec.of(MetadataSnapshot.class).decode(reader));
    }
    return SnapshotParts.joinParts(parts);
  }

  /** Writes {@code contents}, one part at a time. */
  public CompletableFuture<Blob> writeBlob(String keyPrefix, byte[] contents) {
    Blob blob = new Blob(keyPrefix, contents.length);
    CompletableFuture<Void> written = CompletableFuture.completedFuture(null);
    for (int next = 0; next < blob.getPartCount(); next++) {
      int index = next;
      written =
          written.thenCompose(
              done -> {
                WireWriter part = beginObject(new WireWriter(blob.getPartBytes(index) + Long.SIZE));
                part.writeRaw(contents, index * Blob.PART_BYTES, blob.getPartBytes(index));
                return writeObject(blob.getPartKey(index), part);
              });
    }
    return written.thenApply(done -> blob);
  }

  private CompletableFuture<MetadataSnapshot> readSnapshot(Blob blob) {
    byte[] bytes = new byte[Math.toIntExact(blob.sizeBytes())];
    CompletableFuture<ByteBuffer> contents =
        CompletableFuture.completedFuture(ByteBuffer.wrap(bytes));
    for (int next = 0; next < blob.getPartCount(); next++) {
      int index = next;
      contents = contents.thenCompose(buffer -> readPart(blob, index).thenApply(buffer::put));
    }
    return contents.thenApply(buffer -> decodeSnapshot(bytes));
  }

  private CompletableFuture<WireReader> readPayload(String key) {
    return store
        .get(key)
        .thenApply(object -> createReader(verifyObject(key, object), object.slice().get(1)));
  }

  private static WireReader createReader(ByteBuffer payload, int level) {
    WireReader reader =
        new WireReader(
            payload.array(), payload.arrayOffset() + payload.position(), payload.remaining());
    reader.setRevision(level);
    return reader;
  }

  /** Returns the payload of {@code object}. */
  private ByteBuffer verifyObject(String key, ByteBuffer object) {
    int length = object.remaining() - Integer.BYTES;
    ByteBuffer bytes = object.slice();
    if (length < HEADER_BYTES
        || bytes.getInt(length) != computeChecksum(key, bytes.slice(0, length))) {
      throw new ArchiveException("the object " + getUrl(key) + " is corrupt");
    }
    if (bytes.get(0) != FORMAT_VERSION) {
      throw new WireFormatException(
          "the object %s has format version %d, but this release reads only version %d"
              .formatted(getUrl(key), bytes.get(0), FORMAT_VERSION));
    }
    requireKnownLevel(bytes.get(1));
    return bytes.slice(HEADER_BYTES, length - HEADER_BYTES);
  }

  private static int requireKnownLevel(int level) {
    if (level > SoftwareRelease.CURRENT.maxLevel()) {
      throw new WireFormatException(
          "the archive has the feature level %d, which is too new for release %s"
              .formatted(level, SoftwareRelease.CURRENT));
    }
    return level;
  }

  private <T> ByteBuffer encodeRecord(String key, Class<T> type, T value) {
    WireWriter object = beginObject(new WireWriter().setRevision(getFeatureLevel()));
    RecordCodec.of(type).encode(value, object);
    return endObject(key, object);
  }

  private static ByteBuffer endObject(String key, WireWriter object) {
    int length = object.reserve(Integer.BYTES);
    ByteBuffer bytes = ByteBuffer.wrap(object.getBuffer(), 0, object.size());
    return bytes.putInt(length, computeChecksum(key, bytes.slice(0, length)));
  }

  private static int computeChecksum(String key, ByteBuffer contents) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.getBytes(StandardCharsets.UTF_8));
    checksum.update(contents);
    return (int) checksum.getValue();
  }
}
