package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.env.Disk;
import io.sealflow.store.HashRange;
import io.sealflow.store.RunDirectory;
import io.sealflow.store.SortedStore;
import io.sealflow.store.StoreCursor;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Restores the {@link TableFiles} of a snapshot into one table. If the table has their format, it
 * refers to the files. Otherwise their partitions are converted as the blocks of a snapshot are.
 */
public final class FileRestorer {
  /** The relation of the snapshot to the engine. */
  public enum Mode {
    /** A replica of the same shard wrote it, and its files are in the engine's directory. */
    OWN,
    /** Another shard with the same plan and jars wrote it. */
    RESHARDED,
    /** It belongs to an earlier pipeline version. */
    INHERITED,
    /** All state is decoded, to test its codecs. */
    DECODED
  }

  private final TableFiles files;
  private final Disk directory;
  private final BlockRestorer blocks;
  private final PartitionTable table;
  private final StoredPartitions target;

  /**
   * Creates a restorer for {@code files} in {@code directory}, and for the table of {@code blocks}.
   */
  public FileRestorer(TableFiles files, Disk directory, BlockRestorer blocks) {
    this.files = files;
    this.directory = directory;
    this.blocks = blocks;
    table = blocks.getCopiers().getFirst().getTable();
    target = table.getStoredPartitions();
  }

  /** Returns the work that must precede the first block. */
  public SlicedIo restoreFiles(Mode mode) {
    // A new jar's codec need only read what the previous jar's codec writes.
    boolean mustDecode =
        mode == Mode.DECODED || (mode == Mode.INHERITED && target.slotCodec.hasUserCodec());
    if (mustDecode || !hasTargetFormat()) {
      return convertFiles().andThen(() -> SlicedIo.of(blocks::enableOverwriting));
    }
    blocks.declareAdoptedFiles();
    return adoptFiles(mode);
  }

  private boolean hasTargetFormat() {
    return files.windowFields().equals(target.getWindowFields())
        && files.hashFields().equals(target.shardKey.fields())
        && files.wordCount() == target.slotCodec.getWordCount()
        && blocks.isIdentity();
  }

  private SlicedIo adoptFiles(Mode mode) {
    HashRange hashes = files.hashes().intersectRange(target.shardKey.hashes());
    if (mode == Mode.OWN) {
      target.entries.openFiles(files.manifest());
    } else {
      target.entries.inheritFiles(files.manifest(), directory, hashes);
    }
    target.partitionBytes = files.partitionBytes();
    target.maxFirstWord =
        table.isCoalescing() ? Long.MAX_VALUE : Math.max(target.maxFirstWord, files.maxFirstWord());
    SortedStore source = openSource(target.keyCodec.getHashOffset());
    return new PartitionCounter(files, source, target)
        .countPartitions()
        .andThen(() -> SlicedIo.of(() -> target.cache.closeStore(source)))
        .andThen(() -> target.entries::measureNextFile);
  }

  private SlicedIo convertFiles() {
    List<String> keyFields = blocks.getCopiers().getFirst().getStoredKeyFields();
    Map<String, FieldType> types =
        table.getFields().stream().collect(Collectors.toMap(Field::name, Field::type));
    KeyCodec codec =
        new KeyCodec(
            keyFields.stream().map(name -> Objects.requireNonNull(types.get(name))).toList(),
            files.windowFields().stream().mapToInt(keyFields::indexOf).toArray());
    SortedStore source = openSource(codec.getHashOffset());
    StoreCursor cursor = source.scanPrefix(new byte[0]);
    return () -> {
      EntryChunk chunk = EntryChunk.readChunk(cursor, target.cache.getBatchBytes());
      if (!chunk.keys().isEmpty()) {
        restoreValues(codec.decodeKeys(chunk.keys()), chunk.values());
      }
      if (chunk.isLast()) {
        target.cache.closeStore(source);
      }
      return chunk.isLast();
    };
  }

  private void restoreValues(Batch keys, List<byte[]> values) throws IOException {
    long[][] words = new long[files.wordCount()][values.size()];
    List<@Nullable Object @Nullable []> objects = new ArrayList<>();
    for (int row = 0; row < values.size(); row++) {
      WireReader input = new WireReader(values.get(row));
      for (long[] column : words) {
        column[row] = input.readSigned();
      }
      for (int index = 0; input.hasRemaining(); index++) {
        if (row == 0) {
          objects.add(new Object[values.size()]);
        }
        InputStream bytes = SlotCodec.openObject(input, values.get(row));
        if (bytes != null) {
          Objects.requireNonNull(objects.get(index))[row] = blocks.decodeObject(bytes, index);
        }
      }
    }
    List<Column> columns =
        Arrays.stream(words).map(column -> Column.of(FieldType.INT64, column)).toList();
    blocks.restoreBlock(
        new StateBlock(
            keys.project(blocks.getCopiers().getFirst().getKeyColumns()),
            new Batch(values.size(), columns),
            objects));
  }

  private SortedStore openSource(int hashOffset) {
    SortedStore source =
        target.cache.openStore(new RunDirectory(directory, _ -> false), hashOffset);
    source.openFiles(files.manifest());
    return source;
  }
}
