package io.sealflow.protocol.env;

import java.util.List;

/**
 * Numbered slots in the memory of a node's machine. They outlast the node's process, but not a
 * restart of the machine, and a copy of the data directory does not include them. A slot may be
 * lost at any time, but never returns to an earlier value.
 */
public interface MachineMemory {
  /** The number of values in a slot. */
  int SLOT_LENGTH = 8;

  /** A memory that loses every slot. */
  MachineMemory NONE =
      new MachineMemory() {
        @Override
        public List<long[]> readSlots() {
          return List.of();
        }

        @Override
        public void writeSlot(int index, long[] values) {}
      };

  /** Returns the slots in the order of their indexes. A lost one is omitted, or has only zeros. */
  List<long[]> readSlots();

  /** Replaces a slot atomically with {@link #SLOT_LENGTH} values. */
  void writeSlot(int index, long[] values);
}
