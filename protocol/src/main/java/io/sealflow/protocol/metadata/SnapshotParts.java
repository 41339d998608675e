package io.sealflow.protocol.metadata;

import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealMapInterner;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * A snapshot as a sequence of small ones, which are encoded on demand. The encoding of a whole
 * snapshot would take several times the memory of its closed regions.
 */
public final class SnapshotParts {
  private static final RecordCodec<MetadataSnapshot> CODEC = RecordCodec.of(MetadataSnapshot.class);
  private static final int PART_BYTES = 240 << 10;

  private final MetadataSnapshot snapshot;

  /** By offset in the encoding, the items of each part. */
  private final NavigableMap<Integer, List<Supplier<MetadataSnapshot>>> parts = new TreeMap<>();

  private List<Supplier<MetadataSnapshot>> pendingItems = new ArrayList<>();
  private long pendingBytes;
  private int totalBytes;

  public SnapshotParts(MetadataSnapshot snapshot) {
    this.snapshot = snapshot;
    snapshot
        .entries()
        .forEach(entry -> addItem(() -> createItem(List.of(entry), List.of(), List.of())));
    snapshot
        .steps()
        .forEach(step -> addItem(() -> createItem(List.of(), List.of(step), List.of())));
    snapshot.closures().forEach(this::addClosure);
    if (pendingItems.isEmpty()) {
      addItem(() -> snapshot);
    }
    finishPart();
  }

  /** Returns the snapshot that consists of {@code parts}, in their order. */
  public static MetadataSnapshot joinParts(List<MetadataSnapshot> parts) {
    Map<Integer, SourceClosure> closures = new TreeMap<>();
    for (MetadataSnapshot part : parts) {
      for (SourceClosure closure : part.closures()) {
        closures.merge(
            closure.source(),
            closure,
            (first, next) -> first.withRegion(first.region().union(next.region())));
      }
    }
    closures.replaceAll(
        (source, closure) -> closure.withRegion(SealMapInterner.internMap(closure.region())));

    return new MetadataSnapshot(
        parts.get(0).version(),
        parts.stream().flatMap(part -> part.entries().stream()).toList(),
        parts.get(0).lastStep(),
        parts.stream().flatMap(part -> part.steps().stream()).toList(),
        List.copyOf(closures.values()));
  }

  public long getVersion() {
    return snapshot.version();
  }

  public int getTotalBytes() {
    return totalBytes;
  }

  /** Returns the start of the part that holds the byte at {@code offset}. */
  public int findPartOffset(int offset) {
    return Objects.requireNonNull(parts.floorKey(offset));
  }

  public byte[] encodePart(int partOffset) {
    return CODEC.encode(
        joinParts(
            Objects.requireNonNull(parts.get(partOffset)).stream().map(Supplier::get).toList()));
  }

  private void addClosure(SourceClosure closure) {
    SealKey next = null;
    do {
      SealKey first = next;
      Supplier<SealMap.Page> page = () -> closure.region().getPage(first, PART_BYTES);
      addItem(
          () -> createItem(List.of(), List.of(), List.of(closure.withRegion(page.get().region()))));
      next = page.get().next();
    } while (next != null);
  }

  private MetadataSnapshot createItem(
      List<MetadataSnapshot.Entry> entries, List<byte[]> steps, List<SourceClosure> closures) {
    return new MetadataSnapshot(snapshot.version(), entries, snapshot.lastStep(), steps, closures);
  }

  private void addItem(Supplier<MetadataSnapshot> item) {
    int itemBytes = CODEC.encode(item.get()).length;
    if (!pendingItems.isEmpty() && pendingBytes + itemBytes > PART_BYTES) {
      finishPart();
    }
    pendingItems.add(item);
    pendingBytes += itemBytes;
  }

  private void finishPart() {
    parts.put(totalBytes, pendingItems);
    totalBytes = Math.addExact(totalBytes, encodePart(totalBytes).length);
    pendingItems = new ArrayList<>();
    pendingBytes = 0;
  }
}
