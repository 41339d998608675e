package io.sealflow.operators.state;

import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.wire.Checksums;
import java.nio.ByteBuffer;

/** Checksummed blocks that no checkpoint refers to. The file is deleted with its last reference. */
final class ScratchFile {
  /** The location of a block. */
  record Block(long position, int byteCount, int checksum) {}

  private final Disk directory;
  private final String name;
  private long sizeBytes;
  private int referenceCount;

  ScratchFile(Disk directory, String name) {
    this.directory = directory;
    this.name = name;
  }

  String getName() {
    return name;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  DiskFile openFile() {
    return directory.openFile(name);
  }

  Block appendBlock(byte[] bytes) {
    Block block = new Block(sizeBytes, bytes.length, Checksums.computeCrc32c(bytes));
    appendBytes(bytes);
    return block;
  }

  void appendBytes(byte[] bytes) {
    try (DiskFile file = openFile()) {
      file.write(sizeBytes, ByteBuffer.wrap(bytes));
    }
    sizeBytes += bytes.length;
  }

  byte[] readBlock(Block block) {
    try (DiskFile file = openFile()) {
      return readBlock(file, block);
    }
  }

  /** {@code file} is a result of {@link #openFile}. */
  byte[] readBlock(DiskFile file, Block block) {
    byte[] bytes = new byte[block.byteCount];
    int readCount = file.read(block.position, ByteBuffer.wrap(bytes));
    if (readCount != bytes.length || Checksums.computeCrc32c(bytes) != block.checksum) {
      throw new CorruptFileException(name, block.position);
    }
    return bytes;
  }

  boolean isReferenced() {
    return referenceCount > 0;
  }

  void addReference() {
    referenceCount++;
  }

  void removeReference() {
    if (--referenceCount == 0) {
      delete();
    }
  }

  void delete() {
    directory.delete(name);
    sizeBytes = 0;
  }
}
