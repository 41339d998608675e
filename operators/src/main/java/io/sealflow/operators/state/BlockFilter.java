package io.sealflow.operators.state;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.Column;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Selects partitions from a block of {@link BlockEncoder} without decoding their objects. */
final class BlockFilter {
  private final byte[] bytes;
  private final Batch keysAndWords;
  private final int objectsOffset;

  BlockFilter(byte[] bytes) {
    this.bytes = bytes;
    objectsOffset = 2 * Integer.BYTES + ByteBuffer.wrap(bytes).getInt(Integer.BYTES);
    keysAndWords = BatchCodec.decode(Arrays.copyOfRange(bytes, 2 * Integer.BYTES, objectsOffset));
  }

  Batch getKeysAndWords() {
    return keysAndWords;
  }

  /** Returns the keys and words, and a last column with the encoded size of each row's objects. */
  Batch appendObjectSizes() {
    long[] sizes = new long[keysAndWords.rowCount()];
    ByteBuffer source = ByteBuffer.wrap(bytes).position(objectsOffset);
    while (source.hasRemaining()) {
      int listBytes = source.getInt();
      int end = source.position() + listBytes;
      while (source.position() < end) {
        int row = source.getInt();
        sizes[row] += skipObject(source);
      }
    }
    List<Column> columns = new ArrayList<>(keysAndWords.columns());
    columns.add(Column.of(FieldType.INT64, sizes));
    return new Batch(sizes.length, columns);
  }

  /** Returns the encoded size of the skipped object, including its fragments. */
  private static long skipObject(ByteBuffer source) {
    int start = source.position();
    long fragmentCount = Math.max(0, -source.getInt(start));
    int sizeOffset = fragmentCount > 0 ? start + 2 * Integer.BYTES : start;
    source.position(sizeOffset + Integer.BYTES + source.getInt(sizeOffset));
    return fragmentCount * ObjectFragments.FRAGMENT_BYTES + source.position() - start;
  }

  /** Returns the block of the ascending {@code rows}. It refers to the same fragments. */
  byte[] selectRows(int[] rows) {
    if (rows.length == keysAndWords.rowCount()) {
      return bytes;
    }
    byte[] batch =
        BatchCodec.encode(BatchSizes.trimDictionaries(keysAndWords.gather(rows, 0, rows.length)));
    ByteBuffer source = ByteBuffer.wrap(bytes).position(objectsOffset);
    ByteBuffer target = ByteBuffer.allocate(2 * Integer.BYTES + batch.length + source.remaining());
    target.putInt(source.getInt(0)).putInt(batch.length).put(batch);
    while (source.hasRemaining()) {
      copyObjects(source, rows, target);
    }
    return Arrays.copyOf(target.array(), target.position());
  }

  /** Copies the entries of {@code rows} from the next list of objects. */
  private void copyObjects(ByteBuffer source, int[] rows, ByteBuffer target) {
    int listBytes = source.getInt();
    int end = source.position() + listBytes;
    int listOffset = target.putInt(0).position();
    while (source.position() < end) {
      int newRow = Arrays.binarySearch(rows, source.getInt());
      int start = source.position();
      skipObject(source);
      if (newRow >= 0) {
        target.putInt(newRow).put(bytes, start, source.position() - start);
      }
    }
    target.putInt(listOffset - Integer.BYTES, target.position() - listOffset);
  }
}
