package io.sealflow.store;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.wire.Checksums;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** Writes one {@link RunFile} under a scratch name, from entries in ascending key order. */
final class RunFileWriter implements AutoCloseable {
  /** A lookup copies, verifies and searches one block. */
  static final int BLOCK_BYTES = 256;

  private static final int BUFFER_BYTES = 64 << 10;

  // These bound the heap of a file's index and filter to 2 and 1 MiB while it is written.
  static final int MAX_FILE_BYTES = 24 << 20;
  private static final int MAX_ENTRY_COUNT = 600_000;

  private static final int CONTENT_HASH_BYTES = 16;

  /** A finished file, with the keys from {@code firstKey} to before {@code endKey}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Result(RunFileName name, byte[] firstKey, byte[] endKey) {}

  private final long number;
  private final DiskFile file;
  private final int maxEntryCount;
  private final BloomFilter filter;
  private final WireWriter buffer = new WireWriter();
  private final WireWriter index = new WireWriter();
  private final MessageDigest digest;
  private final CRC32C checksum = new CRC32C();

  private int lastEntryStart;
  private byte[] firstKey = Keys.FIRST;
  private int writtenBytes;
  private int blockStart;
  private int blockCount;
  private int entryCount;
  private long maxExpiryTime = Entry.DELETED;

  /** The file is full at {@code expectedEntryCount} entries, for which its filter is sized. */
  RunFileWriter(Disk disk, long number, long expectedEntryCount) {
    this.number = number;
    maxEntryCount = Math.clamp(expectedEntryCount, 1, MAX_ENTRY_COUNT);
    filter = new BloomFilter(maxEntryCount);
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
    file = disk.openFile(RunDirectory.getScratchName(number));
  }

  boolean isEmpty() {
    return entryCount == 0;
  }

  boolean isFull() {
    return entryCount >= maxEntryCount || writtenBytes >= MAX_FILE_BYTES;
  }

  void addEntry(Entry entry) {
    if (buffer.size() == blockStart) {
      addIndexEntry(entry.firstWord, entry.secondWord);
      firstKey = entryCount == 0 ? entry.copyKey() : firstKey;
    }
    lastEntryStart = buffer.size();
    buffer.writeRaw(entry.bytes, entry.start, entry.end - entry.start);
    filter.addHash(entry.computeKeyHash());
    maxExpiryTime = Math.max(maxExpiryTime, entry.expiryTime);
    entryCount++;
    if (buffer.size() - blockStart >= BLOCK_BYTES) {
      endBlock();
    }
  }

  /** Completes the file, which must have an entry. */
  Result finishFile() {
    // Only a further entry would have overwritten the last one in the buffer.
    Entry lastEntry = new Entry();
    lastEntry.readEntry(buffer.getBuffer(), lastEntryStart);
    byte[] endKey = Keys.getSuccessor(lastEntry.copyKey());
    if (buffer.size() > blockStart) {
      endBlock();
    }
    addIndexEntry(0, 0);
    while ((writtenBytes + buffer.size()) % BloomFilter.LINE_BYTES != 0) {
      buffer.writeByte(0);
    }
    writeBuffer(buffer);
    ByteBuffer footer = ByteBuffer.allocate(RunFile.FOOTER_BYTES);
    footer.putInt(blockCount).putInt(writtenBytes).putInt(filter.getLineCount());
    footer.putInt(entryCount).putLong(maxExpiryTime);
    footer.putInt(Checksums.computeCrc32c(footer, 0, footer.position()));
    writeBytes(filter.encodeLines());
    writeBuffer(index);
    writeBytes(footer.flip());
    String hash = HexFormat.of().formatHex(digest.digest(), 0, CONTENT_HASH_BYTES);
    return new Result(new RunFileName(number, hash, (int) checksum.getValue()), firstKey, endKey);
  }

  @Override
  public void close() {
    file.close();
  }

  private void addIndexEntry(long firstWord, long secondWord) {
    int position = index.reserve(RunFile.INDEX_ENTRY_BYTES);
    ByteBuffer.wrap(index.getBuffer())
        .position(position)
        .putLong(firstWord)
        .putLong(secondWord)
        .putInt(writtenBytes + buffer.size());
  }

  private void endBlock() {
    int blockChecksum =
        Checksums.computeCrc32c(buffer.getBuffer(), blockStart, buffer.size() - blockStart);
    int trailer = blockChecksum + blockCount++;
    if (buffer.size() >= BUFFER_BYTES) {
      // Appending the trailer would double a buffer that one large entry has filled.
      writeBuffer(buffer);
      writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(0, trailer));
    } else {
      int position = buffer.reserve(Integer.BYTES);
      ByteBuffer.wrap(buffer.getBuffer()).putInt(position, trailer);
    }
    blockStart = buffer.size();
  }

  private void writeBuffer(WireWriter source) {
    writeBytes(ByteBuffer.wrap(source.getBuffer(), 0, source.size()));
    source.reset();
  }

  private void writeBytes(ByteBuffer source) {
    int position = writtenBytes;
    writtenBytes = Math.addExact(position, source.remaining());
    digest.update(source.duplicate());
    checksum.update(source.duplicate());
    file.write(position, source);
  }
}
