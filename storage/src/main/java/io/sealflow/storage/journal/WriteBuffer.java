package io.sealflow.storage.journal;

import java.nio.ByteBuffer;

/**
 * A ring through which all records reach their files, and from which recent ones are read. It is
 * outside the heap, so that a collection copies no entries.
 */
final class WriteBuffer {
  private final ByteBuffer ring;

  // An address counts the bytes that have been added before it.
  private long endAddress;
  private long unwrittenAddress;

  WriteBuffer(int capacityBytes) {
    ring = ByteBuffer.allocateDirect(capacityBytes);
  }

  /** Adds a record at the write position of {@code file}. Another file needs a flush first. */
  void addRecord(JournalFile file, byte[] bytes, int length) {
    file.bufferAddress = endAddress - file.writePosition;
    for (int copiedCount = 0; copiedCount < length; ) {
      int index = getIndex(endAddress);
      int count = Math.min(length - copiedCount, ring.capacity() - index);
      ring.put(index, bytes, copiedCount, count);
      copiedCount += count;
      endAddress += count;
      if (index + count == ring.capacity()) {
        flushBytes(file);
      }
    }
    file.writePosition += length;
  }

  void flushBytes(JournalFile file) {
    if (unwrittenAddress == endAddress) {
      return;
    }
    file.file.write(
        unwrittenAddress - file.bufferAddress,
        ring.slice(getIndex(unwrittenAddress), (int) (endAddress - unwrittenAddress)));
    unwrittenAddress = endAddress;
  }

  /** Copies {@code record} to the start of {@code target}; returns false if it is overwritten. */
  boolean readRecord(JournalFile file, JournalRecord record, byte[] target) {
    long address = file.bufferAddress + Locations.getPosition(record.location);
    if (address < endAddress - ring.capacity()) {
      return false;
    }
    int index = getIndex(address);
    int count = Math.min(record.getSize(), ring.capacity() - index);
    ring.get(index, target, 0, count);
    if (count < record.getSize()) {
      ring.get(0, target, count, record.getSize() - count);
    }
    return true;
  }

  private int getIndex(long address) {
    return (int) (address % ring.capacity());
  }
}
