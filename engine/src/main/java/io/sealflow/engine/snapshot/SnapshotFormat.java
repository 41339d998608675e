package io.sealflow.engine.snapshot;

import io.sealflow.engine.batch.Batches;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.RecordCodec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Frames the sections of a snapshot, so that a reader can skip those that it does not need.
 *
 * <pre>
 * snapshot: version(4) bytes(Header) section... end
 * section:  bytes(Section) bytes(block)... end
 * bytes:    byteCount(4) byte...
 * end:      -1(4)
 * </pre>
 *
 * <p>The sections with state precede those with rows.
 */
public final class SnapshotFormat {
  /** Covers the snapshot and the spill files that it refers to. */
  public static final int VERSION = 3;

  private static final int END = -1;
  private static final RecordCodec<Header> HEADER_CODEC = RecordCodec.of(Header.class);
  private static final RecordCodec<Section> SECTION_CODEC = RecordCodec.of(Section.class);

  /** The keys of the shard, and by source name what its last step has closed. */
  public record Header(ShardRange keys, Map<String, SealMap> closedSources) {}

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

  private SnapshotFormat() {}

  /**
   * Writes one block in each slice. Each of {@code sections} is called when the one before it is
   * complete.
   */
  public static SlicedIo write(Header header, List<Supplier<Contents>> sections, DataOutput output)
      throws IOException {
    output.writeInt(VERSION);
    Batches.writeBytes(HEADER_CODEC.encode(header), output);
    return SlicedIo.forEach(sections, section -> writeSection(section.get(), output))
        .andThen(() -> SlicedIo.of(() -> output.writeInt(END)));
  }

  private static SlicedIo writeSection(Contents contents, DataOutput output) throws IOException {
    Batches.writeBytes(SECTION_CODEC.encode(contents.section()), output);
    return () -> {
      byte[] block = contents.blocks().get();
      if (block == null) {
        output.writeInt(END);
      } else {
        Batches.writeBytes(block, output);
      }
      return block == null;
    };
  }

  /** Throws unless {@code version} is the current one. */
  public static void requireVersion(int version) throws IOException {
    if (version != VERSION) {
      throw createVersionException(version);
    }
  }

  public static IOException createVersionException(int version) {
    return new IOException(
        "the engine's snapshot has version " + version + "; expected " + VERSION);
  }

  /** Reads what follows the version. */
  public static Header readHeader(DataInput input) throws IOException {
    return HEADER_CODEC.decode(Batches.readBytes(input));
  }

  /** Reads what follows the header. */
  public static SlicedIo readSections(DataInput input, SectionReader reader) {
    return new SlicedIo() {
      private @Nullable SlicedIo section;

      @Override
      public boolean proceed() throws IOException {
        if (section == null) {
          byte[] description = readUnlessEnd(input);
          if (description == null) {
            return true;
          }
          section =
              reader.readSection(SECTION_CODEC.decode(description), () -> readUnlessEnd(input));
        }
        section = section.proceed() ? null : section;
        return false;
      }
    };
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
