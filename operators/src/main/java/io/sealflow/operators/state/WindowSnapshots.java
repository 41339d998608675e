package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchEncoder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Encodes the partitions of one window. The words of a block of slots are a batch with one column
 * for each word, so that each is packed into the bits that its range needs.
 *
 * <pre>
 * window: batch(windowValues) partitionCount(4) capacity(4) isHashScrambled(1) block...
 * block:  batch(words) hasObjects(1) [(isPresent(1) [object])...]
 * batch:  byteCount(4) bytes
 * </pre>
 */
final class WindowSnapshots {
  /** Bounds the slots of a block, so that it is transposed within the cache. */
  private static final int MAX_BLOCK_WORD_COUNT = 1 << 14;

  private WindowSnapshots() {}

  /** Writes one block in each slice. */
  static SlicedIo writeWindow(WindowTable window, DataOutput output) throws IOException {
    BatchEncoder encoder = new BatchEncoder(0);
    writeBytes(encoder.encode(window.windowValues), output);
    output.writeInt(window.getLiveCount());
    output.writeInt(window.hashing.getCapacity());
    output.writeBoolean(window.hashing.isScrambled);
    Column[] columns = new Column[window.format.stride()];
    int maxSlotCount = Math.max(Slots.CHUNK_ROW_COUNT, MAX_BLOCK_WORD_COUNT / columns.length);
    int maxRowCount = Math.min(window.getLiveCount(), maxSlotCount);
    Arrays.setAll(columns, _ -> Column.of(FieldType.INT64, new long[maxRowCount]));
    return new SlicedIo() {
      private int nextSlot;

      @Override
      public boolean proceed() throws IOException {
        int from = nextSlot;
        nextSlot = window.array.findRangeEnd(from, maxSlotCount);
        int[] slots = window.getLiveSlots(from, nextSlot);
        if (slots.length > 0) {
          writeBlock(window, slots, List.of(columns), encoder, output);
        }
        return nextSlot == window.hashing.getCapacity();
      }
    };
  }

  /** Reads a window into the table that {@code factory} creates for its values and capacity. */
  static SlicedIo readWindow(DataInput input, BiFunction<Batch, Integer, WindowTable> factory)
      throws IOException {
    Batch windowValues = readBatch(input);
    int partitionCount = input.readInt();
    WindowTable window = factory.apply(windowValues, input.readInt());
    window.hashing.isScrambled = input.readBoolean();
    return () -> {
      if (window.getLiveCount() < partitionCount) {
        readBlock(window, input);
        return false;
      }
      window.array.allocateRemainingPages();
      return true;
    };
  }

  private static void writeBlock(
      WindowTable window,
      int[] slots,
      List<Column> columns,
      BatchEncoder encoder,
      DataOutput output)
      throws IOException {
    SlotArray array = window.array;
    int[] offsets = new int[slots.length];
    for (int row = 0; row < slots.length; row++) {
      offsets[row] = array.getOffset(slots[row]);
    }
    for (int word = 0; word < array.stride; word++) {
      gatherWord(array.getPage(slots[0]), offsets, word, columns.get(word).values());
    }
    boolean hasObjects = array.mayHaveObjects(slots[0]);
    writeBytes(encoder.encode(new Batch(slots.length, columns)), output);
    output.writeBoolean(hasObjects);
    for (int row = 0; hasObjects && row < slots.length; row++) {
      writeObjects(window, slots[row], output);
    }
  }

  private static void gatherWord(long[] page, int[] offsets, int word, long[] values) {
    for (int row = 0; row < offsets.length; row++) {
      values[row] = page[offsets[row] + word];
    }
  }

  private static void writeObjects(WindowTable window, int slot, DataOutput output)
      throws IOException {
    for (int index = 0; index < window.array.objectStride; index++) {
      Object value = window.array.getObject(slot, index);
      output.writeBoolean(value != null);
      if (value != null) {
        getCodec(window, index).write(value, output);
      }
    }
  }

  private static void readBlock(WindowTable window, DataInput input) throws IOException {
    Batch block = readBatch(input);
    boolean hasObjects = input.readBoolean();
    long[][] columns = block.columns().stream().map(Column::values).toArray(long[][]::new);
    long[] slotWords = new long[window.format.stride()];
    for (int row = 0; row < block.rowCount(); row++) {
      for (int word = 0; word < slotWords.length; word++) {
        slotWords[word] = columns[word][row];
      }
      int slot = window.addSlotWords(slotWords, 0);
      for (int index = 0; hasObjects && index < window.array.objectStride; index++) {
        if (input.readBoolean()) {
          window.array.setObject(slot, index, getCodec(window, index).read(input));
        }
      }
    }
  }

  @SuppressWarnings("unchecked") // Each object is stored by the code that declared its codec.
  private static Codec<Object> getCodec(WindowTable window, int index) {
    return (Codec<Object>) window.format.codecs().get(index);
  }

  private static void writeBytes(byte[] bytes, DataOutput output) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static Batch readBatch(DataInput input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return BatchCodec.decode(bytes);
  }
}
