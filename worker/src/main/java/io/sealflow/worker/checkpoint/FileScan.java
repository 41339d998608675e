package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.store.RunFileName;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Computes the sizes and checksums of files, a few megabytes at a time. */
final class FileScan {
  private static final int BLOCK_BYTES = 1 << 18;
  private static final int BLOCKS_PER_SLICE = 16;

  private final Disk directory;
  private final List<String> names;
  private final boolean readsRuns;
  private final List<StoredFile> files = new ArrayList<>();
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer block = ByteBuffer.allocate(0);
  private long position;

  /**
   * Unless {@code readsRuns}, the checksum of a file of a sorted store comes from its name. Such
   * files can be much larger than the heap, and their reader verifies each block.
   */
  FileScan(Disk directory, List<String> names, boolean readsRuns) {
    this.readsRuns = readsRuns;
    this.directory = directory;
    this.names = names;
  }

  /** Returns true when {@link #getFiles} is complete. */
  boolean scanSlice() {
    return scanBlocks(BLOCKS_PER_SLICE);
  }

  /** As {@link #scanSlice}, but reads at most {@code blockCount} blocks of 256 KiB. */
  boolean scanBlocks(int blockCount) {
    for (int count = 0; count < blockCount && files.size() < names.size(); count++) {
      scanBlock(names.get(files.size()));
    }
    return files.size() == names.size();
  }

  List<StoredFile> getFiles() {
    return files;
  }

  private void scanBlock(String name) {
    try (DiskFile file = directory.openFile(name)) {
      RunFileName runName = readsRuns ? null : RunFileName.parseName(name);
      if (runName != null) {
        files.add(new StoredFile(name, file.getSize(), runName.checksum()));
        return;
      }
      int blockBytes = (int) Math.min(BLOCK_BYTES, file.getSize());
      block = block.capacity() < blockBytes ? ByteBuffer.allocate(blockBytes) : block.clear();
      file.read(position, block);
      position += block.position();
      checksum.update(block.flip());
      if (position >= file.getSize()) {
        files.add(new StoredFile(name, position, (int) checksum.getValue()));
        checksum.reset();
        position = 0;
      }
    }
  }
}
