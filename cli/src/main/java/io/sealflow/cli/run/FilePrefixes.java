package io.sealflow.cli.run;

import io.sealflow.protocol.metadata.KnownFiles.Contents;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds the prefixes of a file that were sent before, in one pass however many are known. */
final class FilePrefixes {
  /** Excludes most prefixes without hashing them. */
  private interface EndFilter {
    /** {@code nextByte} is a line feed at the end of a part. */
    boolean mayEndAt(long size, int lastByte, int nextByte);
  }

  private final EndFilter endFilter;
  private final Predicate<Long> mayEndInPart;
  private final Predicate<FileSummary> isKnown;

  /** {@code mayEndInPart} gets the offset of a part. */
  private FilePrefixes(
      Predicate<Long> mayEndInPart, EndFilter endFilter, Predicate<FileSummary> isKnown) {
    this.mayEndInPart = mayEndInPart;
    this.endFilter = endFilter;
    this.isKnown = isKnown;
  }

  /** Finds the prefixes that have one of {@code contents}. */
  static FilePrefixes ofContents(Collection<Contents> contents) {
    NavigableSet<Long> sizes = new TreeSet<>(contents.stream().map(Contents::size).toList());
    BitSet lastBytes = new BitSet();
    contents.forEach(each -> lastBytes.set(each.lastByte() & 0xff));
    Set<Contents> known = Set.copyOf(contents);
    return new FilePrefixes(
        start ->
            Objects.requireNonNullElse(sizes.higher(start), Long.MAX_VALUE)
                <= start + FileSummary.PART_BYTES,
        (size, lastByte, _) -> lastBytes.get(lastByte & 0xff) && sizes.contains(size),
        prefix -> known.contains(prefix.getContents()));
  }

  /** Finds the prefixes of {@code file} that end a line and have one of {@code fingerprints}. */
  static FilePrefixes ofFingerprints(FileSummary file, Set<Long> fingerprints) {
    byte[] path = file.encodePath();
    return new FilePrefixes(
        _ -> !fingerprints.isEmpty(),
        (_, lastByte, nextByte) -> Contents.isLineBreak(lastByte) || Contents.isLineBreak(nextByte),
        prefix -> fingerprints.contains(FileSummary.hashFiles(List.of(prefix), _ -> path)));
  }

  /** Returns the known prefixes of {@code file}, itself included, the longest first. */
  List<FileSummary> findPrefixes(FileSummary file) throws IOException {
    try (FileChannel channel = FileChannel.open(file.path())) {
      return IntStream.range(0, file.partHashes().size())
          .parallel()
          .filter(part -> mayEndInPart.test((long) part * FileSummary.PART_BYTES))
          .mapToObj(part -> new PartScan(file, part).scanPart(channel))
          .flatMap(List::stream)
          .toList()
          .reversed();
    }
  }

  /** Counts line feeds, carriage returns and pairs of both, as the parsers do. */
  static long countLineBreaks(FileSummary file) throws IOException {
    var counter =
        new Consumer<ByteBuffer>() {
          long count;
          byte previous;

          @Override
          public void accept(ByteBuffer bytes) {
            while (bytes.hasRemaining()) {
              byte next = bytes.get();
              count += next == '\r' || (next == '\n' && previous != '\r') ? 1 : 0;
              previous = next;
            }
          }
        };
    try (FileChannel channel = FileChannel.open(file.path())) {
      FileSummary.readRange(channel, 0, file.size(), counter);
    }
    return counter.count;
  }

  /** Returns whether the file continues the last line of {@code prefix}. */
  static boolean endsWithinLine(FileSummary prefix) throws IOException {
    try (FileChannel channel = FileChannel.open(prefix.path())) {
      return !Contents.isLineBreak(prefix.lastByte())
          && prefix.size() < channel.size()
          && !Contents.isLineBreak(FileSummary.readByte(channel, prefix.size()));
    }
  }

  private final class PartScan {
    private final FileSummary file;
    private final int part;
    private final MessageDigest digest = FileSummary.createDigest();
    private final List<FileSummary> prefixes = new ArrayList<>();
    private long size;
    private int lastByte;

    PartScan(FileSummary file, int part) {
      this.file = file;
      this.part = part;
      size = (long) part * FileSummary.PART_BYTES;
    }

    List<FileSummary> scanPart(FileChannel channel) {
      FileSummary.readRange(
          channel, size, Math.min(file.size(), size + FileSummary.PART_BYTES), this::scanBytes);
      if (endFilter.mayEndAt(size, lastByte, '\n')) {
        checkPrefix();
      }
      return prefixes;
    }

    private void scanBytes(ByteBuffer bytes) {
      ByteBuffer unhashed = bytes.duplicate();
      for (int index = 0; index < bytes.limit(); index++) {
        int nextByte = bytes.get(index);
        if (endFilter.mayEndAt(size, lastByte, nextByte) && size % FileSummary.PART_BYTES > 0) {
          digest.update(unhashed.limit(index));
          checkPrefix();
        }
        lastByte = nextByte;
        size++;
      }
      digest.update(unhashed.limit(bytes.limit()));
    }

    private void checkPrefix() {
      List<ByteBuffer> hashes = new ArrayList<>(file.partHashes().subList(0, part));
      try {
        hashes.add(ByteBuffer.wrap(((MessageDigest) digest.clone()).digest()));
      } catch (CloneNotSupportedException exception) {
        throw new IllegalStateException(exception);
      }
      var prefix =
          new FileSummary(
              file.path(),
              file.realPath(),
              file.fileKey(),
              file.identity(),
              size,
              lastByte,
              hashes);
      if (isKnown.test(prefix)) {
        prefixes.add(prefix);
      }
    }
  }
}
