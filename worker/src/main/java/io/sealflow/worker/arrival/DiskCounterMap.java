package io.sealflow.worker.arrival;

import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.wire.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Positive counts by row hash, in a scratch file with extendible hashing. One page is cached. The
 * heap holds a page directory and a checksum for each page, which is below 1 byte for each hash.
 * Each access may throw {@link CorruptFileException}, after which only {@link #close} is valid.
 *
 * <pre>
 * page: entryCount(4) localDepth(4) unused(8) (hash(8) count(8))...
 * </pre>
 */
final class DiskCounterMap implements AutoCloseable {
  private static final int PAGE_BYTES = 1024;
  private static final int ENTRY_BYTES = 2 * Long.BYTES;
  private static final int LOCAL_DEPTH_POSITION = Integer.BYTES;

  interface CountVisitor {
    void visitCount(long hash, long count) throws IOException;
  }

  private final Disk directory;
  private final String name;
  private final DiskFile file;
  private final ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES);

  /** By the low bits of a hash. */
  private int[] pageNumbers = {0};

  private int[] checksums = {0};
  private int pageCount = 1;
  private int cachedPageNumber;
  private boolean isDirty;
  private long size;

  DiskCounterMap(Disk directory, String name) {
    this.directory = directory;
    this.name = name;
    file = directory.openFile(name);
  }

  /** Returns the number of distinct hashes. */
  long getSize() {
    return size;
  }

  long getCount(long hash) {
    int position = findPosition(hash);
    return position < getEndPosition() ? page.getLong(position + Long.BYTES) : 0;
  }

  /** Adds a positive {@code count}. */
  void addCount(long hash, long count) {
    int position = findPosition(hash);
    while (position == PAGE_BYTES) {
      splitPage(hash);
      position = findPosition(hash);
    }
    if (position == getEndPosition()) {
      appendEntry(hash, count);
      size++;
    } else {
      page.putLong(position + Long.BYTES, page.getLong(position + Long.BYTES) + count);
    }
    isDirty = true;
  }

  /** Subtracts 1 from the count of {@code hash}; returns false if it is absent. */
  boolean decrementCount(long hash) {
    int position = findPosition(hash);
    if (position == getEndPosition()) {
      return false;
    }
    long count = page.getLong(position + Long.BYTES) - 1;
    page.putLong(position + Long.BYTES, count);
    if (count == 0) {
      page.putInt(0, page.getInt(0) - 1);
      System.arraycopy(page.array(), getEndPosition(), page.array(), position, ENTRY_BYTES);
      size--;
    }
    isDirty = true;
    return true;
  }

  /** Passes each hash and its count to {@code visitor}, which must not access this map. */
  void visitCounts(CountVisitor visitor) throws IOException {
    for (int number = 0; number < pageCount; number++) {
      loadPage(number);
      for (int position = ENTRY_BYTES; position < getEndPosition(); position += ENTRY_BYTES) {
        visitor.visitCount(page.getLong(position), page.getLong(position + Long.BYTES));
      }
    }
  }

  /** Deletes the file. */
  @Override
  public void close() {
    file.close();
    directory.delete(name);
  }

  /** Loads the page of {@code hash}, and returns its entry's position or the end position. */
  private int findPosition(long hash) {
    loadPage(pageNumbers[(int) hash & (pageNumbers.length - 1)]);
    int endPosition = getEndPosition();
    int position = ENTRY_BYTES;
    while (position < endPosition && page.getLong(position) != hash) {
      position += ENTRY_BYTES;
    }
    return position;
  }

  private int getEndPosition() {
    return ENTRY_BYTES * (1 + page.getInt(0));
  }

  private void appendEntry(long hash, long count) {
    int position = getEndPosition();
    page.putLong(position, hash).putLong(position + Long.BYTES, count);
    page.putInt(0, page.getInt(0) + 1);
  }

  /** Divides the cached page, which is full and is that of {@code hash}, by one further bit. */
  private void splitPage(long hash) {
    ByteBuffer fullPage = ByteBuffer.wrap(page.array().clone());
    int bit = 1 << page.getInt(LOCAL_DEPTH_POSITION);
    if (bit == pageNumbers.length) {
      pageNumbers = Arrays.copyOf(pageNumbers, 2 * bit);
      System.arraycopy(pageNumbers, 0, pageNumbers, bit, bit);
    }
    if (pageCount == checksums.length) {
      checksums = Arrays.copyOf(checksums, 2 * pageCount);
    }
    copyEntries(fullPage, 0);
    flushPage();
    cachedPageNumber = pageCount++;
    copyEntries(fullPage, 1);
    for (int index = ((int) hash & (bit - 1)) | bit; index < pageNumbers.length; index += 2 * bit) {
      pageNumbers[index] = cachedPageNumber;
    }
  }

  /**
   * Fills the cached page with the entries of {@code fullPage} whose next bit is {@code bitValue}.
   */
  private void copyEntries(ByteBuffer fullPage, int bitValue) {
    int depth = fullPage.getInt(LOCAL_DEPTH_POSITION);
    page.putInt(0, 0).putInt(LOCAL_DEPTH_POSITION, depth + 1);
    for (int position = ENTRY_BYTES; position < PAGE_BYTES; position += ENTRY_BYTES) {
      if (((fullPage.getLong(position) >>> depth) & 1) == bitValue) {
        appendEntry(fullPage.getLong(position), fullPage.getLong(position + Long.BYTES));
      }
    }
    isDirty = true;
  }

  private void loadPage(int number) {
    if (number != cachedPageNumber) {
      flushPage();
      cachedPageNumber = number;
      long position = (long) number * PAGE_BYTES;
      if (file.read(position, ByteBuffer.wrap(page.array())) != PAGE_BYTES
          || Checksums.computeCrc32c(page.array()) != checksums[number]) {
        throw new CorruptFileException(name, position);
      }
    }
  }

  private void flushPage() {
    if (isDirty) {
      checksums[cachedPageNumber] = Checksums.computeCrc32c(page.array());
      file.write((long) cachedPageNumber * PAGE_BYTES, ByteBuffer.wrap(page.array()));
      isDirty = false;
    }
  }
}
