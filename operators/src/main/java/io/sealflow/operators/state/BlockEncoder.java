package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchEncoder;
import io.sealflow.protocol.batch.Column;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the partitions of a {@link NamedTable}. Each word is a column, so it is packed into the
 * bits that its range needs.
 */
final class BlockEncoder {
  /** Bounds the slots of a block, so that it is transposed within the cache. */
  private static final int MAX_BLOCK_WORD_COUNT = 1 << 14;

  /** The size of the objects after which a block ends. */
  private static final int MAX_OBJECT_BYTES = 1 << 20;

  private final PartitionTable table;
  private final SlotStore store;
  private final StateLayout layout;
  private final int[] words;
  private final List<StateField> objects;
  private final Deque<WindowTable> windows;
  private final BatchEncoder encoder = new BatchEncoder(0);
  private long[] values = {};
  private int nextPosition;

  /** Slots of the first of {@code windows} that are not encoded yet. */
  private int[] pendingSlots = {};

  BlockEncoder(NamedTable named) {
    table = named.table();
    store = table.getStore();
    layout = named.layout();
    words =
        layout.getFields().stream()
            .flatMapToInt(
                field -> IntStream.range(field.index(), field.index() + field.getWordCount()))
            .distinct()
            .sorted()
            .toArray();
    objects =
        layout.getFields().stream()
            .filter(field -> field.kind() == StateField.Kind.OBJECT)
            .toList();
    windows = new ArrayDeque<>(table.getWindows());
    windows.forEach(WindowTable::sortPagesByLane);
  }

  NamedTable.Description describe() {
    List<StateField> fields = new ArrayList<>();
    for (StateField field : layout.getFields()) {
      fields.add(
          switch (field.kind()) {
            case WORDS, BITS -> field.withIndex(Arrays.binarySearch(words, field.index()));
            case STRING_CODE ->
                field
                    .withIndex(Arrays.binarySearch(words, field.index()))
                    .withLabels(layout.getStringPool().getStrings());
            case OBJECT -> field.withIndex(objects.indexOf(field));
          });
    }
    return new NamedTable.Description(table.getFields().stream().map(Field::name).toList(), fields);
  }

  byte @Nullable [] encodeNextBlock() {
    while (pendingSlots.length == 0) {
      if (windows.isEmpty()) {
        return null;
      }
      loadSlots();
    }
    try {
      return encodePendingSlots();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void loadSlots() {
    WindowTable window = windows.element();
    if (nextPosition == window.getCapacity()) {
      windows.remove();
      nextPosition = 0;
      return;
    }
    int slotCount = Math.max(Slots.CHUNK_ROW_COUNT, MAX_BLOCK_WORD_COUNT / store.stride);
    int end = Math.min(window.getCapacity(), nextPosition + slotCount);
    int[] slots = window.getLiveSlots(nextPosition, end, 0);
    nextPosition = end;
    StateLayout.Flag isPresent = layout.getPresenceFlag();
    if (isPresent != null) {
      int[] rows = Bitmaps.toIndexes(new Slots(store, slots).findRowsWith(isPresent), slots.length);
      slots = Rows.composeIndexes(slots, rows, rows.length, ArrayArena.HEAP);
    }
    pendingSlots = slots;
  }

  private byte[] encodePendingSlots() throws IOException {
    List<ByteArrayOutputStream> objectBytes =
        objects.stream().map(_ -> new ByteArrayOutputStream()).toList();
    int rowCount = encodeObjects(objectBytes.stream().map(DataOutputStream::new).toList());
    int[] slots = Arrays.copyOf(pendingSlots, rowCount);
    pendingSlots = Arrays.copyOfRange(pendingSlots, rowCount, pendingSlots.length);
    List<byte[]> parts = new ArrayList<>(List.of(encodeKeysAndWords(slots)));
    objectBytes.forEach(bytes -> parts.add(bytes.toByteArray()));
    ByteBuffer block =
        ByteBuffer.allocate(parts.stream().mapToInt(part -> Integer.BYTES + part.length).sum());
    parts.forEach(part -> block.putInt(part.length).put(part));
    return block.array();
  }

  /** Returns the number of pending slots whose objects were encoded. */
  private int encodeObjects(List<DataOutputStream> outputs) throws IOException {
    ByteArrayOutputStream valueBytes = new ByteArrayOutputStream();
    DataOutputStream valueOutput = new DataOutputStream(valueBytes);
    long byteCount = 0;
    int row = 0;
    for (; row < pendingSlots.length && byteCount < MAX_OBJECT_BYTES; row++) {
      for (int index = 0;
          index < objects.size() && store.mayHaveObjects(pendingSlots[row]);
          index++) {
        Object value = store.getObject(pendingSlots[row], objects.get(index).index());
        if (value != null) {
          valueBytes.reset();
          layout.getCodec(objects.get(index)).write(value, valueOutput);
          DataOutputStream output = outputs.get(index);
          output.writeInt(row);
          output.writeInt(valueBytes.size());
          valueBytes.writeTo(output);
          byteCount += valueBytes.size();
        }
      }
    }
    return row;
  }

  private byte[] encodeKeysAndWords(int[] slots) {
    if (values.length < slots.length) {
      values = new long[slots.length];
    }
    Batch keys = table.readKeys(windows.element(), slots);
    encoder.beginBatch(slots.length, keys.columns().size() + words.length);
    keys.columns().forEach(column -> encoder.writeColumn(column, null, 0));
    Slots located = new Slots(store, slots);
    for (int word : words) {
      located.gatherWord(word, values);
      long ownBits = getOwnBits(word);
      for (int row = 0; ownBits != -1 && row < slots.length; row++) {
        values[row] &= ownBits;
      }
      encoder.writeColumn(Column.of(FieldType.INT64, values), null, 0);
    }
    return encoder.endBatch();
  }

  /** In a shared table, a word of flags also holds those of other components. */
  private long getOwnBits(int word) {
    long bits = 0;
    for (StateField field : layout.getFields()) {
      if (word >= field.index() && word < field.index() + field.getWordCount()) {
        bits |= field.kind() == StateField.Kind.WORDS ? -1 : field.getBits().mask();
      }
    }
    return bits;
  }
}
