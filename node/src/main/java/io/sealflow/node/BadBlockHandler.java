package io.sealflow.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes a file whose unreadable blocks count as zeros. All stored data has checksums, so
 * a bad sector is then repaired like any other corruption.
 */
final class BadBlockHandler {
  static final int BLOCK_BYTES = 4096;

  /** More unreadable blocks in a row are a failure of the device, which may be temporary. */
  static final int MAX_BAD_BLOCK_COUNT = 64;

  private static final Logger LOGGER = LoggerFactory.getLogger(BadBlockHandler.class);

  /** A positional read or write of a {@link java.nio.channels.FileChannel}. */
  interface Transfer {
    int transferBytes(ByteBuffer buffer, long position) throws IOException;
  }

  private final Path path;
  private final Transfer reader;
  private final Transfer writer;

  BadBlockHandler(Path path, Transfer reader, Transfer writer) {
    this.path = path;
    this.reader = reader;
    this.writer = writer;
  }

  /** Returns the count of the bytes that were read, or -1 at the end of the file. */
  int readBytes(ByteBuffer target, long position) throws IOException {
    try {
      return reader.transferBytes(target, position);

    } catch (IOException failure) {
      long block = position / BLOCK_BYTES;
      if (LongStream.rangeClosed(block, block + MAX_BAD_BLOCK_COUNT).noneMatch(this::isReadable)) {
        throw new IOException(
            "cannot read %s at position %d: %s".formatted(path, position, failure.getMessage()),
            failure);
      }
      ByteBuffer bytes =
          ByteBuffer.allocate(Math.min(target.remaining(), getBytesToBlockEnd(position)));
      if (isReadable(block)) {
        reader.transferBytes(bytes, position);
        bytes.flip();
      } else {
        LOGGER.warn("Block {} of {} counts as corrupt: {}", block, path, failure.getMessage());
      }
      target.put(bytes);
      return bytes.limit() == 0 ? -1 : bytes.limit();
    }
  }

  /**
   * Returns the count of the bytes that were written. The kernel reads a block before it changes a
   * part of it, so an unreadable one is first overwritten as a whole.
   */
  int writeBytes(ByteBuffer source, long position) throws IOException {
    try {
      return writer.transferBytes(source, position);
    } catch (IOException failure) {
      long block = position / BLOCK_BYTES;
      if (isReadable(block)) {
        throw failure;
      }
      long blockPosition = block * BLOCK_BYTES;
      writer.transferBytes(ByteBuffer.allocate(getBytesToBlockEnd(blockPosition)), blockPosition);
      return writer.transferBytes(source, position);
    }
  }

  private int getBytesToBlockEnd(long position) throws IOException {
    return Math.clamp(Files.size(path) - position, 0, BLOCK_BYTES - (int) (position % BLOCK_BYTES));
  }

  private boolean isReadable(long block) {
    try {
      reader.transferBytes(ByteBuffer.allocate(BLOCK_BYTES), block * BLOCK_BYTES);
      return true;
    } catch (IOException failure) {
      return false;
    }
  }
}
