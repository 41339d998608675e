package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchEncoder;
import io.sealflow.protocol.batch.Column;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes slots of a table. Each word is a column, so it is packed into the bits that its range
 * needs.
 *
 * <pre>
 * block:   [{@link DerivedColumns}] windowPartitionCount(4) bytes(batch of keys and words) objects...
 * objects: bytes((row(4) object)...)               one list for each object of a slot
 * object:  [-fragmentCount(4) firstFragment(4)] bytes(rest of the value)
 * fragment: -1(4) byte...                          precedes its block
 * bytes:   byteCount(4) byte...
 * </pre>
 *
 * <p>In a snapshot with files, a last word is 1 if those have a version of the partition.
 */
final class BlockEncoder {
  /** Bounds the slots of a block, so that it is transposed within the cache. */
  private static final int MAX_BLOCK_WORD_COUNT = 1 << 14;

  /** The size of the objects after which a block ends. */
  private static final int MAX_OBJECT_BYTES = 1 << 20;

  private final PartitionTable table;
  private final SlotStore store;
  private final List<StoredWords> components;
  private final boolean hasFiles;
  private final List<Codec<Object>> codecs;
  private final BatchEncoder encoder = new BatchEncoder(0);
  private final boolean derivesColumns;
  private final long[][] words;
  private long[] presence = {};

  BlockEncoder(List<NamedTable> sharers, boolean hasFiles, int featureLevel) {
    this.hasFiles = hasFiles;
    table = sharers.getFirst().table();
    store = table.getStore();
    components = StoredWords.assignColumns(sharers);
    int wordColumnCount = components.stream().mapToInt(words -> words.getMasks().size()).sum();
    codecs = sharers.getFirst().layout().getCodecs();
    derivesColumns = featureLevel >= DerivedColumns.FEATURE_LEVEL;
    words = new long[wordColumnCount + (hasFiles ? 1 : 0)][0];
  }

  /**
   * Writes a block of some leading {@code slots}, which are live and belong to {@code window}.
   * Returns their number.
   */
  int writeBlock(WindowTable window, int[] slots, TableSnapshot.BlockSink sink) throws IOException {
    List<ByteArrayOutputStream> objectBytes =
        codecs.stream().map(_ -> new ByteArrayOutputStream()).toList();
    int slotCount =
        encodeObjects(
            slots,
            objectBytes.stream().map(DataOutputStream::new).toList(),
            new ObjectFragments(sink));
    int[] writtenSlots = Arrays.copyOf(slots, slotCount);
    gatherWords(writtenSlots);
    byte[] prefix = derivesColumns ? DerivedColumns.removeColumns(words, slotCount) : new byte[0];
    List<byte[]> parts = new ArrayList<>();
    parts.add(encodeKeysAndWords(window, writtenSlots));
    objectBytes.forEach(bytes -> parts.add(bytes.toByteArray()));
    int byteCount = parts.stream().mapToInt(part -> Integer.BYTES + part.length).sum();
    ByteBuffer block = ByteBuffer.allocate(prefix.length + Integer.BYTES + byteCount);
    block.put(prefix).putInt(window.getLiveCount());
    parts.forEach(part -> block.putInt(part.length).put(part));
    sink.writeBlock(block.array());
    return slotCount;
  }

  /** Writes all of {@code slots}; see {@link #writeBlock}. */
  void writeBlocks(WindowTable window, int[] slots, TableSnapshot.BlockSink sink)
      throws IOException {
    for (int from = 0; from < slots.length; ) {
      int to = Math.min(slots.length, from + getMaxSlotCount());
      from += writeBlock(window, Arrays.copyOfRange(slots, from, to), sink);
    }
  }

  int getMaxSlotCount() {
    return Math.max(Slots.CHUNK_ROW_COUNT, MAX_BLOCK_WORD_COUNT / store.stride);
  }

  /** Returns the number of slots whose objects were encoded. */
  private int encodeObjects(int[] slots, List<DataOutputStream> outputs, ObjectFragments fragments)
      throws IOException {
    long byteCount = 0;
    int row = 0;
    for (; row < slots.length && byteCount < MAX_OBJECT_BYTES; row++) {
      for (int index = 0; store.mayHaveObjects(slots[row]) && index < codecs.size(); index++) {
        Object value = store.getObject(slots[row], index);
        if (value != null) {
          DataOutputStream output = outputs.get(index);
          int previousSize = output.size();
          output.writeInt(row);
          fragments.writeObject(codecs.get(index), value, output);
          byteCount += output.size() - previousSize;
        }
      }
    }
    return row;
  }

  private byte[] encodeKeysAndWords(WindowTable window, int[] slots) {
    Batch keys = table.readKeys(window, slots);
    encoder.beginBatch(slots.length, keys.columns().size() + words.length);
    keys.columns().forEach(column -> encoder.writeColumn(column, null, 0));
    for (long[] values : words) {
      encoder.writeColumn(Column.of(FieldType.INT64, values), null, 0);
    }
    return encoder.endBatch();
  }

  /** Fills {@link #words}. */
  private void gatherWords(int[] slots) {
    if (presence.length < slots.length) {
      presence = new long[slots.length];
      Arrays.setAll(words, _ -> new long[slots.length]);
    }
    Slots located = new Slots(store, slots);
    int column = 0;
    for (StoredWords component : components) {
      gatherColumns(component, located, column);
      column += component.getMasks().size();
    }
    for (int row = 0; hasFiles && row < slots.length; row++) {
      words[column][row] = store.flags.hasFlag(slots[row], CacheFlags.STORED) ? 1 : 0;
    }
  }

  /**
   * A row in which the component has no partition repeats the values of one in which it has, except
   * for the presence flag. Its zeros would widen every column of times to 41 bits.
   */
  private void gatherColumns(StoredWords component, Slots slots, int firstColumn) {
    StateLayout.Flag flag = component.getPresenceFlag();
    int presentRow = findPresence(flag, slots);
    int column = firstColumn;
    for (Map.Entry<Integer, Long> entry : component.getMasks().entrySet()) {
      int word = entry.getKey();
      long mask = entry.getValue();
      long[] values = words[column++];
      slots.gatherWord(word, values);
      long flagMask = flag != null && flag.word() == word ? flag.mask() : 0;
      long filler = values[presentRow] & mask & ~flagMask;
      selectValues(values, mask, presence, filler, slots.getCount());
    }
  }

  /** Sets {@link #presence} to -1 or 0 for each row. Returns a row with -1, if there is one. */
  private int findPresence(StateLayout.@Nullable Flag flag, Slots slots) {
    int rowCount = slots.getCount();
    if (flag == null) {
      Arrays.fill(presence, 0, rowCount, -1);
      return 0;
    }
    slots.gatherWord(flag.word(), presence);
    flag.computeMasks(presence, presence, rowCount);
    int row = 0;
    while (row < rowCount - 1 && presence[row] == 0) {
      row++;
    }
    return row;
  }

  private static void selectValues(
      long[] values, long mask, long[] presence, long filler, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = (values[row] & mask & presence[row]) | (filler & ~presence[row]);
    }
  }
}
