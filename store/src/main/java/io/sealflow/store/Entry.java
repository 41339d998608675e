package io.sealflow.store;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.util.Arrays;

/**
 * A reusable view of an encoded entry. Numbers are varints.
 *
 * <pre>entry: keyLength (valueLength * 4 + flags) [expiryTime] key value</pre>
 */
final class Entry {
  /** The expiry time of a tombstone, which hides older values of its key. */
  static final long DELETED = Long.MIN_VALUE;

  private static final int TOMBSTONE_FLAG = 1;
  private static final int EXPIRY_FLAG = 2;
  private static final int FLAG_BIT_COUNT = 2;

  byte[] bytes = Keys.FIRST;
  int start;
  int keyStart;
  int keyEnd;
  int end;
  long expiryTime;

  // The first 16 bytes of the key, which decide most comparisons.
  long firstWord;
  long secondWord;

  /** Writes what precedes the key and the value. */
  static void writeHeader(WireWriter output, int keyLength, int valueLength, long expiryTime) {
    int flags =
        expiryTime == SortedStore.NO_EXPIRY
            ? 0
            : expiryTime == DELETED ? TOMBSTONE_FLAG : EXPIRY_FLAG;
    output.writeUnsigned(keyLength);
    output.writeUnsigned(((long) valueLength << FLAG_BIT_COUNT) | flags);
    if (flags == EXPIRY_FLAG) {
      output.writeSigned(expiryTime);
    }
  }

  static byte[] encodeEntry(byte[] key, byte[] value, long expiryTime) {
    WireWriter output = new WireWriter(key.length + value.length + 4 * Long.BYTES);
    writeHeader(output, key.length, value.length, expiryTime);
    output.writeRaw(key, 0, key.length);
    output.writeRaw(value, 0, value.length);
    return output.toByteArray();
  }

  /** Returns an entry that can only be compared. */
  static Entry ofKey(byte[] key) {
    Entry entry = new Entry();
    entry.bytes = key;
    entry.setKeyRange(0, key.length);
    return entry;
  }

  /** Makes this the view of the entry at {@code offset} in {@code source}. */
  void readEntry(byte[] source, int offset) {
    bytes = source;
    start = offset;
    int keyLength = source[offset];
    long header = source[offset + 1];
    int position = offset + 2;
    long time = SortedStore.NO_EXPIRY;
    if ((keyLength | header) < 0 || (header & EXPIRY_FLAG) != 0) {
      WireReader reader = new WireReader(source, offset, source.length - offset);
      keyLength = (int) reader.readUnsigned();
      header = reader.readUnsigned();
      time = (header & EXPIRY_FLAG) == 0 ? time : reader.readSigned();
      position = reader.getPosition();
    }
    expiryTime = (header & TOMBSTONE_FLAG) == 0 ? time : DELETED;
    setKeyRange(position, position + keyLength);
    end = keyEnd + (int) (header >>> FLAG_BIT_COUNT);
  }

  private void setKeyRange(int from, int to) {
    keyStart = from;
    keyEnd = to;
    firstWord = Keys.readWord(bytes, from, to);
    secondWord = Keys.readWord(bytes, from + Long.BYTES, to);
  }

  int compareKeys(Entry other) {
    int order = compareWords(other.firstWord, other.secondWord);
    return order != 0
        ? order
        : Arrays.compareUnsigned(
            bytes, keyStart, keyEnd, other.bytes, other.keyStart, other.keyEnd);
  }

  /** Compares the first 16 bytes of the key. */
  int compareWords(long otherFirstWord, long otherSecondWord) {
    return firstWord != otherFirstWord
        ? Long.compareUnsigned(firstWord, otherFirstWord)
        : Long.compareUnsigned(secondWord, otherSecondWord);
  }

  double computeDistance(Entry to) {
    return Keys.computeDistance(firstWord, secondWord, to.firstWord, to.secondWord);
  }

  long computeKeyHash() {
    return Keys.computeHash(bytes, keyStart, keyEnd);
  }

  byte[] copyKey() {
    return Arrays.copyOfRange(bytes, keyStart, keyEnd);
  }

  byte[] copyValue() {
    return Arrays.copyOfRange(bytes, keyEnd, end);
  }
}
