package io.sealflow.engine.snapshot;

import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.InputTimes;
import io.sealflow.operators.state.TableSnapshot;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SinceRevision;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Frames the parts of a snapshot, so that a reader can skip those that it does not need.
 *
 * <pre>
 * snapshot: version(4) bytes(Header) section... end bytes(StoredTable)... end state... end
 * section:  bytes(Section) bytes(block)... end
 * state:    tableIndex(4) bytes(block)
 * bytes:    byteCount(4) byte...
 * end:      -1(4)
 * </pre>
 *
 * <p>The rows come first, because the engine pauses only for them. It writes the blocks of its
 * tables while it runs, in any order.
 */
public final class SnapshotFormat {
  /** Covers the snapshot and the spill files that it refers to. */
  public static final int VERSION = 5;

  /** The first version with named sections. */
  private static final int MIN_VERSION = 3;

  /** The {@link io.sealflow.protocol.wire.SinceRevision revision} of MIN_VERSION. */
  private static final int MIN_REVISION = 2;

  static final int END = -1;
  static final RecordCodec<Header> HEADER_CODEC = RecordCodec.of(Header.class);
  static final RecordCodec<Section> SECTION_CODEC = RecordCodec.of(Section.class);
  static final RecordCodec<StoredTable> TABLE_CODEC = RecordCodec.of(StoredTable.class);

  /**
   * The keys of the shard, and by source name what its last step has closed.
   *
   * @param awaitsFirstStep whether no step has followed a replacement, so that sorted rows may wait
   *     although they are closed
   */
  public record Header(
      ShardRange keys,
      Map<String, SealMap> closedSources,
      @SinceRevision(3) List<InputTime> inputTimes,
      @SinceRevision(3) boolean awaitsFirstStep,
      @SinceRevision(3) List<SkipCount> skipCounts) {}

  /**
   * How many equal poison records with {@code hash} a task has skipped in this pipeline version.
   *
   * @param callbackCount those that it has passed to the component instead
   */
  public record SkipCount(Section.Owner owner, long hash, int count, long callbackCount) {}

  /** The least times that an operator still expects of an input. */
  public record InputTime(Section.Reader input, InputTimes times) {}

  /** A section, and a supplier of its blocks and then of null. */
  public record Contents(Section section, Supplier<byte @Nullable []> blocks) {
    /** Returns a section that has a block for each of {@code batches}. */
    public static Contents ofBatches(Section section, List<Supplier<Batch>> batches) {
      Iterator<Supplier<Batch>> remaining = batches.iterator();
      return new Contents(
          section, () -> remaining.hasNext() ? BatchCodec.encode(remaining.next().get()) : null);
    }
  }

  /** The blocks of one section. */
  public interface Blocks {
    /** Returns null after the last block. */
    byte @Nullable [] readBlock() throws IOException;
  }

  /** Reads all blocks of a section. */
  public interface SectionReader {
    SlicedIo readSection(Section section, Blocks blocks) throws IOException;
  }

  /** The work of restoring the files of a table, and the receiver of its blocks after that. */
  public record TableReader(SlicedIo files, TableSnapshot.BlockSink blocks) {}

  /** Restores tables and rows. */
  public interface SnapshotReader extends SectionReader {
    TableReader openTable(StoredTable table);

    /** Returns whether a table may call a component's codec, which expects only one thread. */
    boolean runsUserCode();
  }

  private record PendingSection(Section section, Queue<byte[]> blocks) {}

  private SnapshotFormat() {}

  /** Returns whether this class reads snapshots of {@code version}. */
  public static boolean isReadable(int version) {
    return version >= MIN_VERSION && version <= VERSION;
  }

  /** Throws unless {@code version} is {@link #isReadable readable}. */
  public static void requireVersion(int version) throws IOException {
    if (!isReadable(version)) {
      throw createVersionException(version);
    }
  }

  public static IOException createVersionException(int version) {
    return new IOException(
        "the engine's snapshot has version "
            + version
            + "; expected "
            + MIN_VERSION
            + " to "
            + VERSION);
  }

  /** Reads what follows the version. */
  public static Header readHeader(DataInput input, int version) throws IOException {
    return HEADER_CODEC.decode(Batches.readBytes(input), getRevision(version));
  }

  /**
   * Reads what follows the header. Rows may change state, so they are restored after the tables.
   */
  public static SlicedIo readContents(DataInput input, int version, SnapshotReader reader) {
    List<PendingSection> sections = new ArrayList<>();
    return readSections(
            input,
            version,
            (section, blocks) -> {
              sections.add(new PendingSection(section, new ArrayDeque<>()));
              return visitBlocks(blocks, sections.getLast().blocks::add);
            })
        .andThen(() -> readTables(input, version, reader))
        .andThen(
            () ->
                SlicedIo.forEach(
                    sections, each -> reader.readSection(each.section, each.blocks::poll)));
  }

  /**
   * As {@link #readContents}, but reads the rows twice instead of holding them. Many new shards of
   * a worker may read one snapshot at once.
   */
  public static SlicedIo readInheritedContents(
      DataInputStream input, int version, SnapshotReader reader) {
    input.mark(Integer.MAX_VALUE);
    return readSections(input, version, (_, blocks) -> visitBlocks(blocks, _ -> {}))
        .andThen(() -> readTables(input, version, reader))
        .andThen(
            () -> {
              input.reset();
              return readSections(input, version, reader);
            });
  }

  private static int getRevision(int version) {
    return MIN_REVISION + version - MIN_VERSION;
  }

  private static SlicedIo readSections(DataInput input, int version, SectionReader reader) {
    return new SlicedIo() {
      private SlicedIo section = SlicedIo.DONE;

      @Override
      public boolean proceed() throws IOException {
        if (!section.proceed()) {
          return false;
        }
        byte[] bytes = readUnlessEnd(input);
        if (bytes != null) {
          section =
              reader.readSection(
                  SECTION_CODEC.decode(bytes, getRevision(version)), () -> readUnlessEnd(input));
        }
        return bytes == null;
      }
    };
  }

  private static SlicedIo visitBlocks(Blocks blocks, Consumer<byte[]> visitor) {
    return () -> {
      byte[] block = blocks.readBlock();
      if (block != null) {
        visitor.accept(block);
      }
      return block == null;
    };
  }

  private static SlicedIo readTables(DataInput input, int version, SnapshotReader reader)
      throws IOException {
    List<TableReader> tables = new ArrayList<>();
    for (byte[] bytes = readUnlessEnd(input); bytes != null; bytes = readUnlessEnd(input)) {
      tables.add(reader.openTable(TABLE_CODEC.decode(bytes, getRevision(version))));
    }
    SlicedIo blocks =
        () -> {
          int tableIndex = input.readInt();
          if (tableIndex != END) {
            tables.get(tableIndex).blocks.writeBlock(Batches.readBytes(input));
          }
          return tableIndex == END;
        };
    return SlicedIo.forEach(tables, TableReader::files)
        .andThen(() -> reader.runsUserCode() ? blocks : blocks.asDetachable());
  }

  private static byte @Nullable [] readUnlessEnd(DataInput input) throws IOException {
    int byteCount = input.readInt();
    if (byteCount == END) {
      return null;
    }
    byte[] bytes = new byte[byteCount];
    input.readFully(bytes);
    return bytes;
  }
}
