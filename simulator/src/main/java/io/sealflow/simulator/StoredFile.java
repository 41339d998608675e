package io.sealflow.simulator;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The cached and the durable content of a file. Pages are immutable; an absent page is zero. */
final class StoredFile implements StoredEntry {
  /** The changes that one sync makes durable. */
  record SyncPoint(Map<Long, byte[]> pages, long size) {}

  private static final int PAGE_BYTES = 4096;
  private static final int SECTOR_BYTES = 512;
  private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

  private final Map<Long, byte[]> durablePages = new HashMap<>();
  private final TreeMap<Long, byte[]> dirtyPages = new TreeMap<>();
  private long size;
  private long durableSize;

  /** Equal for the hard links of one file, which take its space once. */
  Object inode = new Object();

  @Override
  public long getSize() {
    return size;
  }

  void write(long position, ByteBuffer source) {
    long next = position;
    while (source.hasRemaining()) {
      int offset = (int) (next % PAGE_BYTES);
      int count = Math.min(source.remaining(), PAGE_BYTES - offset);
      byte[] page = getPage(next / PAGE_BYTES).clone();
      source.get(page, offset, count);
      dirtyPages.put(next / PAGE_BYTES, Arrays.equals(page, ZERO_PAGE) ? ZERO_PAGE : page);
      next += count;
      size = Math.max(size, next);
    }
  }

  int read(long position, ByteBuffer target) {
    long end = Math.min(size, position + target.remaining());
    for (long next = position; next < end; ) {
      int offset = (int) (next % PAGE_BYTES);
      int count = (int) Math.min(end - next, PAGE_BYTES - offset);
      target.put(getPage(next / PAGE_BYTES), offset, count);
      next += count;
    }
    return (int) Math.max(0, end - position);
  }

  void truncate(long newSize) {
    for (long index = newSize / PAGE_BYTES; newSize < size && index * PAGE_BYTES < size; index++) {
      dirtyPages.put(index, clearAfter(getPage(index), newSize - index * PAGE_BYTES));
    }
    size = Math.min(size, newSize);
  }

  SyncPoint beginSync() {
    return new SyncPoint(new HashMap<>(dirtyPages), size);
  }

  void completeSync(SyncPoint point) {
    durablePages.putAll(point.pages());
    point.pages().forEach(dirtyPages::remove);
    durableSize = point.size();
  }

  /** Inverts one bit, in the cache and on the medium. */
  void corrupt(long position) {
    for (Map<Long, byte[]> pages : List.of(durablePages, dirtyPages)) {
      byte[] page = pages.getOrDefault(position / PAGE_BYTES, ZERO_PAGE).clone();
      page[(int) (position % PAGE_BYTES)] ^= 0x10;
      pages.replace(position / PAGE_BYTES, page);
    }
  }

  @Override
  public void losePower(BooleanSupplier survives) {
    long newSize = survives.getAsBoolean() ? size : durableSize;
    dirtyPages.forEach(
        (index, dirtyPage) -> {
          byte[] page = durablePages.getOrDefault(index, ZERO_PAGE).clone();
          for (int offset = 0; offset < PAGE_BYTES; offset += SECTOR_BYTES) {
            if (survives.getAsBoolean()) {
              System.arraycopy(dirtyPage, offset, page, offset, SECTOR_BYTES);
            }
          }
          durablePages.put(index, page);
        });
    dirtyPages.clear();
    durablePages.replaceAll((index, page) -> clearAfter(page, newSize - index * PAGE_BYTES));
    size = newSize;
    durableSize = newSize;
  }

  @Override
  public StoredFile copy() {
    StoredFile copy = new StoredFile();
    copy.durablePages.putAll(durablePages);
    copy.durablePages.putAll(dirtyPages);
    copy.size = size;
    copy.durableSize = size;
    copy.inode = inode;
    return copy;
  }

  private byte[] getPage(long index) {
    byte[] page = dirtyPages.get(index);
    return page != null ? page : durablePages.getOrDefault(index, ZERO_PAGE);
  }

  private static byte[] clearAfter(byte[] page, long retainedBytes) {
    if (retainedBytes >= PAGE_BYTES) {
      return page;
    }
    return retainedBytes <= 0
        ? ZERO_PAGE
        : Arrays.copyOf(Arrays.copyOf(page, (int) retainedBytes), PAGE_BYTES);
  }
}
