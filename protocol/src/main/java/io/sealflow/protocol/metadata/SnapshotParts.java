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
import org.jspecify.annotations.Nullable;

/**
 * A snapshot as a sequence of small ones, which are encoded on demand. The encoding of a whole
 * snapshot would take several times the memory of its closed regions.
 */
public final class SnapshotParts {
  private static final RecordCodec<MetadataSnapshot> CODEC = RecordCodec.of(MetadataSnapshot.class);
  private static final int PART_BYTES = 240 << 10;

  /** The encoding of one part, which starts at {@code offset} in that of all parts. */
  public record Part(int offset, byte[] bytes, boolean isLast) {
    public int getEndOffset() {
      return Math.addExact(offset, bytes.length);
    }
  }

  /** The first entry, step, closure and key of that closure that earlier parts lack. */
  private record Position(int entryIndex, int stepIndex, int closureIndex, @Nullable SealKey key) {}

  private final MetadataSnapshot snapshot;
  private final int featureLevel;
  private final NavigableMap<Integer, Position> positionsByOffset = new TreeMap<>();

  /** A part with a large record is fetched in many chunks. */
  private @Nullable Part latestPart;

  public SnapshotParts(MetadataSnapshot snapshot) {
    this.snapshot = snapshot;
    featureLevel =
        ClusterIdentity.getFeatureLevel(
            snapshot.entries().stream()
                .map(MetadataSnapshot.Entry::record)
                .filter(ClusterIdentity.class::isInstance)
                .map(ClusterIdentity.class::cast)
                .findFirst()
                .orElse(null));
    positionsByOffset.put(0, new Position(0, 0, 0, null));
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

  /** Returns the size of the parts before the last one that has been encoded. */
  public int getEncodedBytes() {
    return positionsByOffset.lastKey();
  }

  /** Returns the revision of all parts. */
  public int getFeatureLevel() {
    return featureLevel;
  }

  /** Returns the part that holds the byte at {@code offset}, or the last part if none does. */
  public Part encodePart(int offset) {
    while (true) {
      Map.Entry<Integer, Position> start =
          Objects.requireNonNull(positionsByOffset.floorEntry(offset));
      Part part =
          latestPart != null && latestPart.offset() == start.getKey()
              ? latestPart
              : encodeFrom(start.getKey(), start.getValue());
      latestPart = part;
      if (part.isLast() || offset < part.getEndOffset()) {
        return part;
      }
    }
  }

  private Part encodeFrom(int offset, Position start) {
    long byteCount = 0;
    int entryIndex = start.entryIndex();
    while (byteCount < PART_BYTES && entryIndex < snapshot.entries().size()) {
      byteCount +=
          RecordCodec.of(MetadataSnapshot.Entry.class)
              .encode(snapshot.entries().get(entryIndex++), featureLevel)
              .length;
    }
    int stepIndex = start.stepIndex();
    while (stepIndex < snapshot.steps().size()
        && (byteCount == 0
            || byteCount + snapshot.steps().get(stepIndex).bytes().length <= PART_BYTES)) {
      byteCount += snapshot.steps().get(stepIndex++).bytes().length;
    }
    int closureIndex = start.closureIndex();
    SealKey key = start.key();
    List<SourceClosure> closures = new ArrayList<>();
    while (byteCount < PART_BYTES && closureIndex < snapshot.closures().size()) {
      SourceClosure closure = snapshot.closures().get(closureIndex);
      SealMap.Page page = closure.region().getPage(key, PART_BYTES - byteCount);
      closures.add(closure.withRegion(page.region()));
      byteCount += page.region().getEncodedBytes();
      key = page.next();
      if (key != null) {
        break;
      }
      closureIndex++;
    }

    byte[] bytes =
        CODEC.encode(
            new MetadataSnapshot(
                snapshot.version(),
                snapshot.entries().subList(start.entryIndex(), entryIndex),
                snapshot.lastStep(),
                snapshot.steps().subList(start.stepIndex(), stepIndex),
                closures),
            featureLevel);
    Part part =
        new Part(
            offset,
            bytes,
            entryIndex == snapshot.entries().size()
                && stepIndex == snapshot.steps().size()
                && closureIndex == snapshot.closures().size());
    if (!part.isLast()) {
      positionsByOffset.put(
          part.getEndOffset(), new Position(entryIndex, stepIndex, closureIndex, key));
    }
    return part;
  }
}
