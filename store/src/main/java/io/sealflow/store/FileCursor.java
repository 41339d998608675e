package io.sealflow.store;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.engine.CorruptFileException;
import org.jspecify.annotations.Nullable;

/** Reads the entries of a {@link RunFile} from a key on. One cursor serves many searches. */
final class FileCursor implements EntryCursor {
  private final WireWriter block = new WireWriter();
  private final Entry entry = new Entry();
  private @Nullable RunFile file;
  private int blockIndex;
  private int offset;

  /** Returns the last block of {@code source} that does not start after {@code key}, or else 0. */
  int findBlock(RunFile source, Entry key, int estimatedBlock) {
    return Keys.searchFrom(
        estimatedBlock, source.blockCount, index -> compareWithBlock(source, key, index) >= 0);
  }

  private int compareWithBlock(RunFile source, Entry key, int index) {
    int order = source.compareWithBlock(key, index);
    if (order != 0) {
      return order;
    }
    loadBlock(source, index);
    return key.compareKeys(entry);
  }

  /**
   * Returns the first entry from {@code key} on, or null; {@code firstBlock} is of {@link
   * #findBlock}.
   */
  @Nullable Entry seekKey(RunFile source, int firstBlock, Entry key) {
    loadBlock(source, firstBlock);
    if (firstBlock > 0 && key.compareKeys(entry) < 0) {
      throw new CorruptFileException(source.name, source.getBlockPosition(firstBlock));
    }
    Entry next = readNextEntry();
    while (next != null && next.compareKeys(key) < 0) {
      next = readNextEntry();
    }
    return next;
  }

  @Override
  public @Nullable Entry readNextEntry() {
    if (offset == block.size()) {
      if (file == null || blockIndex + 1 == file.blockCount) {
        return null;
      }
      loadBlock(file, blockIndex + 1);
    }
    entry.readEntry(block.getBuffer(), offset);
    offset = entry.end;
    return entry;
  }

  private void loadBlock(RunFile source, int index) {
    source.readBlock(index, block);
    file = source;
    blockIndex = index;
    offset = 0;
    entry.readEntry(block.getBuffer(), 0);
  }
}
