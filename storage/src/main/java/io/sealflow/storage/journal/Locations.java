package io.sealflow.storage.journal;

/**
 * Packs the location of a record into a number: positive for a file's generation and a position,
 * negative for a sequence number in the queue of the group commit.
 */
final class Locations {
  static final long ABSENT = 0;

  private Locations() {}

  static long ofFile(long generation, int position) {
    return generation << Integer.SIZE | position;
  }

  static long ofQueue(long sequence) {
    return ~sequence;
  }

  static boolean isInFile(long location) {
    return location > 0;
  }

  /** Returns a negative number for a queued record. */
  static long getGeneration(long location) {
    return location >> Integer.SIZE;
  }

  static int getPosition(long location) {
    return (int) location;
  }

  static long getSequence(long location) {
    return ~location;
  }
}
