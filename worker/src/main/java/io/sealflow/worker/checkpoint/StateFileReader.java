package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import java.io.DataInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Reads a state file in two passes. The first verifies the manifest's checksum. The second compares
 * each block with the first pass, so that no decoder sees bytes that were damaged in between.
 */
final class StateFileReader extends InputStream {
  private static final int BLOCK_BYTES = 1 << 18;

  private final Disk directory;
  private final StoredFile stateFile;
  private ByteBuffer block = ByteBuffer.allocate(0);
  private final CRC32C checksum = new CRC32C();

  private final List<Long> blockChecksums = new ArrayList<>();

  private long position;
  private long markedPosition;

  private StateFileReader(Disk directory, StoredFile stateFile) {
    this.directory = directory;
    this.stateFile = stateFile;
  }

  /** Returns the slices of both passes, which throw {@link CorruptFileException} on a mismatch. */
  static SlicedIo readFile(
      Disk directory, StoredFile stateFile, SlicedIo.ItemPart<DataInputStream> decoder) {
    StateFileReader reader = new StateFileReader(directory, stateFile);
    SlicedIo verification = reader::verifyBlock;
    return verification.asDetachable().andThen(() -> decoder.start(new DataInputStream(reader)));
  }

  /** Returns the slices of the first pass alone, which suits any file of a checkpoint. */
  static SlicedIo verifyFile(Disk directory, StoredFile file) {
    SlicedIo verification = new StateFileReader(directory, file)::verifyBlock;
    return verification.asDetachable();
  }

  private boolean verifyBlock() {
    blockChecksums.add(loadBlock());
    checksum.update(block.array(), 0, block.limit());
    if (position < stateFile.sizeBytes()) {
      return false;
    }
    if ((int) checksum.getValue() != stateFile.checksum()) {
      throw new CorruptFileException(stateFile.name(), 0);
    }
    releaseFinishedBlock();
    position = 0;
    return true;
  }

  /** Returns the checksum of the block. */
  private long loadBlock() {
    if (block.capacity() == 0) {
      block = ByteBuffer.allocate((int) Math.min(BLOCK_BYTES, stateFile.sizeBytes()));
    }
    block.clear().limit((int) Math.min(BLOCK_BYTES, stateFile.sizeBytes() - position));
    try (DiskFile file = directory.openFile(stateFile.name())) {
      file.read(position, block);
    }
    if (block.hasRemaining()) {
      throw new CorruptFileException(stateFile.name(), position);
    }
    CRC32C blockChecksum = new CRC32C();
    blockChecksum.update(block.array(), 0, block.limit());
    position += block.limit();
    return blockChecksum.getValue();
  }

  /** A merge of many shards has all their files open, but reads one at a time. */
  private void releaseFinishedBlock() {
    if (position == stateFile.sizeBytes() && !block.hasRemaining()) {
      block = ByteBuffer.allocate(0);
    }
  }

  /** Returns false at the end of the file. */
  private boolean fillBlock() {
    if (!block.hasRemaining() && position < stateFile.sizeBytes()) {
      long start = position;
      if (loadBlock() != blockChecksums.get((int) (start / BLOCK_BYTES))) {
        throw new CorruptFileException(stateFile.name(), start);
      }
      block.flip();
    }
    return block.hasRemaining();
  }

  @Override
  public boolean markSupported() {
    return true;
  }

  @Override
  public void mark(int readLimit) {
    markedPosition = position - block.remaining();
  }

  @Override
  public void reset() {
    int offset = (int) (markedPosition % BLOCK_BYTES);
    position = markedPosition - offset;
    block.limit(0);
    if (fillBlock()) {
      block.position(offset);
    }
  }

  @Override
  public int read() {
    int value = fillBlock() ? block.get() & 0xFF : -1;
    releaseFinishedBlock();
    return value;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) {
    if (length > 0 && !fillBlock()) {
      return -1;
    }
    int count = Math.min(length, block.remaining());
    block.get(bytes, offset, count);
    releaseFinishedBlock();
    return count;
  }
}
