package io.sealflow.operators.state;

import java.util.Arrays;

/**
 * For each slot of a table, how it relates to the disk and how recently it was used. A slot without
 * flags is new and has just been used. A table that has written nothing keeps no flags.
 */
final class CacheFlags {
  /** The disk has a version of the partition. */
  static final int STORED = 0x40;

  /** That version is current. */
  static final int CLEAN = 0x20;

  /** No access has followed the last eviction from the slot's lane. */
  static final int UNREFERENCED = 0x10;

  /** The bits that count the checkpoints since the last access, while the slot is dirty. */
  private static final int AGE_MASK = 0x0F;

  private byte[] flags = {};

  boolean hasFlag(int slot, int flag) {
    return (getFlags(slot) & flag) != 0;
  }

  int getFlags(int slot) {
    return slot < flags.length ? flags[slot] : 0;
  }

  void setFlags(int slot, int newFlags) {
    if (slot >= flags.length) {
      if (newFlags == 0) {
        return;
      }
      flags = Arrays.copyOf(flags, slot + slot / 4 + 1);
    }
    flags[slot] = (byte) newFlags;
  }

  void addFlags(int slot, int addedFlags) {
    setFlags(slot, getFlags(slot) | addedFlags);
  }

  /** Counts a checkpoint, and returns how many have followed the last access to {@code slot}. */
  int incrementAge(int slot) {
    int age = Math.min(AGE_MASK, (getFlags(slot) & AGE_MASK) + 1);
    setFlags(slot, (getFlags(slot) & ~AGE_MASK) | age);
    return age;
  }

  /** Operators write to slots directly, so each access counts as a change. */
  void recordAccess(int[] slots, int count) {
    byte[] bytes = flags;
    for (int index = 0; bytes.length > 0 && index < count; index++) {
      if (slots[index] < bytes.length) {
        bytes[slots[index]] &= STORED;
      }
    }
  }
}
