package io.sealflow.operators.state;

import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.env.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Reads the records of {@link SpillWriter} during one call on one table. */
final class SpillReader implements AutoCloseable {
  private static final int MAX_OPEN_FILE_COUNT = 64;

  /** The restore of a snapshot's block can cause a load while its own arena is in use. */
  private static final ThreadLocal<ArrayArena> LOAD_ARENA =
      ThreadLocal.withInitial(ArrayArena::new);

  private final SequencedMap<ScratchFile, DiskFile> openFiles = new LinkedHashMap<>();
  private @Nullable BlockRestorer restorer;

  byte[] readRecord(ScratchFile file, long position) {
    ByteBuffer header = ByteBuffer.allocate(SpillWriter.HEADER_BYTES);
    int readCount = openFile(file).read(position, header);
    int byteCount = header.getInt(0);
    if (readCount != header.capacity()
        || byteCount <= 0
        || byteCount > file.getSizeBytes() - position) {
      throw new CorruptFileException(file.getName(), position);
    }
    return file.readBlock(
        openFile(file),
        new ScratchFile.Block(position + readCount, byteCount, header.getInt(Integer.BYTES)));
  }

  /** Inserts the partitions of {@code block} into the table of {@code sharers}. */
  void restoreBlock(List<NamedTable> sharers, byte[] block) throws IOException {
    if (restorer == null) {
      List<FieldCopier> copiers = new ArrayList<>();
      for (NamedTable.Description description : NamedTable.describeSharers(sharers)) {
        copiers.add(new FieldCopier(description, sharers.get(copiers.size())));
      }
      restorer = new BlockRestorer(copiers, NamedTable.KeyFilter.ALL, 0);
    }
    restorer.restoreBlock(block, LOAD_ARENA.get());
  }

  private DiskFile openFile(ScratchFile file) {
    if (openFiles.size() == MAX_OPEN_FILE_COUNT && !openFiles.containsKey(file)) {
      openFiles.pollFirstEntry().getValue().close();
    }
    return openFiles.computeIfAbsent(file, ScratchFile::openFile);
  }

  @Override
  public void close() {
    openFiles.values().forEach(DiskFile::close);
  }
}
