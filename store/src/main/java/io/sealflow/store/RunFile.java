package io.sealflow.store;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.env.FileMapping;
import io.sealflow.protocol.wire.Checksums;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * An immutable file of entries in key order. Its filter and its index stay in the page cache, so an
 * open file takes no heap, and opening reads only the footer.
 *
 * <pre>
 * file:   block... padding filter index footer
 * block:  entry... checksum(4)                  CRC-32C, plus the block's index
 * index:  (keyPrefix(16) position(4))...        of each block's first entry, then of the padding
 * footer: blockCount(4) filterPosition(4) filterLineCount(4) entryCount(4) maxExpiryTime(8) checksum(4)
 * </pre>
 *
 * <p>The index has no checksum, because {@link FileCursor} confirms each search by the blocks.
 */
final class RunFile {
  static final int INDEX_ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;
  static final int FOOTER_BYTES = 5 * Integer.BYTES + Long.BYTES;

  final String name;
  final int sizeBytes;
  final int blockCount;
  final int entryCount;
  final long maxExpiryTime;

  /** The extents that refer to this file. */
  int referenceCount;

  /** Whether a manifest has listed the file, so that a checkpoint may need it. */
  boolean isPublished;

  /** 0 until {@link #getMaxBlockBytes} has read the index. */
  private int maxBlockBytes;

  private final FileMapping mapping;
  private final ByteBuffer bytes;
  private final LongBuffer words;
  private final int filterPosition;
  private final int filterLineCount;
  private final int indexPosition;

  /** Converts the distance of two keys into blocks, if the keys are spread evenly. */
  private final double blocksPerDistance;

  /** Takes over {@code mapping}. */
  RunFile(String name, FileMapping mapping) {
    this.name = name;
    this.mapping = mapping;
    bytes = mapping.getBytes();
    words = bytes.duplicate().order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    sizeBytes = bytes.capacity();
    int footerPosition = sizeBytes - FOOTER_BYTES;
    if (footerPosition < 0
        || bytes.getInt(sizeBytes - Integer.BYTES)
            != Checksums.computeCrc32c(bytes, footerPosition, FOOTER_BYTES - Integer.BYTES)) {
      mapping.close();
      throw new CorruptFileException(name, Math.max(0, footerPosition));
    }
    ByteBuffer footer = bytes.slice(footerPosition, FOOTER_BYTES);
    blockCount = footer.getInt();
    filterPosition = footer.getInt();
    filterLineCount = footer.getInt();
    entryCount = footer.getInt();
    maxExpiryTime = footer.getLong();
    indexPosition = filterPosition + filterLineCount * BloomFilter.LINE_BYTES;
    int last = getIndexPosition(blockCount - 1);
    blocksPerDistance =
        (blockCount - 1)
            / computeDistance(0, bytes.getLong(last), bytes.getLong(last + Long.BYTES));
  }

  int getIndexPosition(int block) {
    return indexPosition + block * INDEX_ENTRY_BYTES;
  }

  /** Interpolates the block of {@code key} from its distance to {@code knownBlock}. */
  int estimateBlock(Entry key, int knownBlock) {
    double distance = computeDistance(knownBlock, key.firstWord, key.secondWord);
    return Math.max(0, Math.min(blockCount - 1, (int) (knownBlock + distance * blocksPerDistance)));
  }

  private double computeDistance(int block, long firstWord, long secondWord) {
    int position = getIndexPosition(block);
    return Keys.computeDistance(
        bytes.getLong(position), bytes.getLong(position + Long.BYTES), firstWord, secondWord);
  }

  /** Starts to read {@code byteCount} bytes from the device. */
  void prefetchPages(int position, int byteCount) {
    mapping.prefetchPages(position, Math.min(byteCount, sizeBytes - position));
  }

  int getFilterPosition(long hash) {
    return filterPosition + BloomFilter.getLine(hash, filterLineCount) * BloomFilter.LINE_BYTES;
  }

  /** Returns the byte at {@code position}, or the last one, which loads its cache line. */
  byte loadByte(int position) {
    return bytes.get(Math.min(position, sizeBytes - 1));
  }

  /** Overwrites {@code lineWords}: one copy costs less than a checked read of each word. */
  boolean mayContain(long hash, long[] lineWords) {
    int line = BloomFilter.getLine(hash, filterLineCount);
    words.get(filterPosition / Long.BYTES + line * BloomFilter.LINE_WORD_COUNT, lineWords);
    return BloomFilter.mayContain(lineWords, line, hash);
  }

  /** Compares the first 16 bytes of {@code key} with those of the first key of {@code block}. */
  int compareWithBlock(Entry key, int block) {
    int position = getIndexPosition(block);
    return key.compareWords(bytes.getLong(position), bytes.getLong(position + Long.BYTES));
  }

  /** Returns the part of the file's size for the blocks that may have keys in the given range. */
  long estimateRangeBytes(Entry from, Entry to) {
    int firstBlock =
        Keys.searchFrom(
            estimateBlock(from, 0), blockCount, block -> compareWithBlock(from, block) > 0);
    int lastBlock =
        Keys.searchFrom(
            estimateBlock(to, 0), blockCount, block -> compareWithBlock(to, block) >= 0);
    return (long) sizeBytes * Math.max(1, lastBlock - firstBlock + 1) / blockCount;
  }

  int getBlockPosition(int block) {
    int entryPosition = getIndexPosition(block);
    int position = bytes.getInt(entryPosition + 2 * Long.BYTES);
    if (position < 0 || position > filterPosition) {
      throw new CorruptFileException(name, entryPosition);
    }
    return position;
  }

  /** Returns a bound of the size of each entry. The first call reads the whole index. */
  int getMaxBlockBytes() {
    if (maxBlockBytes == 0) {
      for (int block = 1, start = 0; block <= blockCount; block++) {
        // Only a lookup reports a damaged index, once it needs that position.
        int end = bytes.getInt(getIndexPosition(block) + 2 * Long.BYTES);
        maxBlockBytes = Math.clamp((long) end - start, maxBlockBytes, sizeBytes);
        start = end;
      }
    }
    return maxBlockBytes;
  }

  boolean isMeasured() {
    return maxBlockBytes > 0;
  }

  /** Replaces the contents of {@code target} by the verified entries of {@code block}. */
  void readBlock(int block, WireWriter target) {
    int position = getBlockPosition(block);
    int length = getBlockPosition(block + 1) - position - Integer.BYTES;
    target.reset();
    if (length > 0) {
      target.reserve(length);
      bytes.get(position, target.getBuffer(), 0, length);
    }
    if (length <= 0
        || bytes.getInt(position + length)
            != Checksums.computeCrc32c(target.getBuffer(), 0, length) + block) {
      throw new CorruptFileException(name, position);
    }
  }

  FileMapping getMapping() {
    return mapping;
  }
}
