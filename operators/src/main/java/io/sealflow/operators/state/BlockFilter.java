package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchSizes;
import java.nio.ByteBuffer;
import java.util.Arrays;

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
      boolean hasFragments = source.getInt(start) < 0;
      int sizeOffset = hasFragments ? start + 2 * Integer.BYTES : start;
      source.position(sizeOffset + Integer.BYTES + source.getInt(sizeOffset));
      if (newRow >= 0) {
        target.putInt(newRow).put(bytes, start, source.position() - start);
      }
    }
    target.putInt(listOffset - Integer.BYTES, target.position() - listOffset);
  }
}
