package io.sealflow.operators.state;

import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.wire.Checksums;
import java.nio.ByteBuffer;

/** Checksummed blocks that no checkpoint refers to. */
final class ScratchFile {
  /** The location of a block. */
  record Block(long position, int byteCount, int checksum) {}

  private final Disk directory;
  private final String name;
  private long sizeBytes;

  ScratchFile(Disk directory, String name) {
    this.directory = directory;
    this.name = name;
  }

  Block appendBlock(byte[] bytes) {
    Block block = new Block(sizeBytes, bytes.length, Checksums.computeCrc32c(bytes));
    try (DiskFile file = directory.openFile(name)) {
      file.write(sizeBytes, ByteBuffer.wrap(bytes));
    }
    sizeBytes += bytes.length;
    return block;
  }

  byte[] readBlock(Block block) {
    byte[] bytes = new byte[block.byteCount];
    try (DiskFile file = directory.openFile(name)) {
      int readCount = file.read(block.position, ByteBuffer.wrap(bytes));
      if (readCount != bytes.length || Checksums.computeCrc32c(bytes) != block.checksum) {
        throw new CorruptFileException(name, block.position);
      }
    }
    return bytes;
  }

  void delete() {
    directory.delete(name);
    sizeBytes = 0;
  }
}
