package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Moves spilled partitions of one table into memory. */
final class PartitionLoader {
  private interface Load {
    void run() throws IOException;
  }

  private final PartitionTable table;

  PartitionLoader(PartitionTable table) {
    this.table = table;
  }

  void loadWindow(WindowTable window) {
    window.reservePartitions(window.getPartitionCount());
    try (SpillReader reader = new SpillReader()) {
      while (!window.spills.isEmpty()) {
        runLoad(window, () -> window.spills.getFirst().loadPartitions(reader));
      }
    }
  }

  /**
   * Loads the newest spills while they are at most twice as large as the part in memory. The next
   * spill merges them, so a lookup reads a logarithmic number of spills.
   */
  void loadSmallSpills(WindowTable window) {
    try (SpillReader reader = new SpillReader()) {
      while (!window.spills.isEmpty()
          && window.spills.getLast().getPartitionCount() <= 2L * window.getLiveCount()) {
        runLoad(window, () -> window.spills.getLast().loadPartitions(reader));
      }
    }
  }

  /**
   * Loads the partitions of {@code keys}.
   *
   * @param rowWindows the window of each row, or only one if all rows are in it
   */
  void loadKeys(WindowTable[] rowWindows, Batch keys) {
    if (!hasSpills(rowWindows)) {
      return;
    }
    EncodedKeys encoded = table.encodeKeys(keys);
    Map<WindowTable, LongStream.Builder> missingHashes = new LinkedHashMap<>();
    for (int row = 0; row < keys.rowCount(); row++) {
      WindowTable window = rowWindows[rowWindows.length == 1 ? 0 : row];
      if (!window.spills.isEmpty() && window.findSlot(encoded, row, false) == SlotStore.NO_SLOT) {
        missingHashes
            .computeIfAbsent(window, _ -> LongStream.builder())
            .add(encoded.computeHash(row));
      }
    }
    try (SpillReader reader = new SpillReader()) {
      missingHashes.forEach(
          (window, missing) ->
              runLoad(
                  window,
                  () -> {
                    long[] hashes = missing.build().sorted().distinct().toArray();
                    for (SpilledPartitions spilled : window.spills) {
                      spilled.loadPartitions(reader, hashes);
                    }
                  }));
    }
  }

  private static boolean hasSpills(WindowTable[] windows) {
    for (WindowTable window : windows) {
      if (!window.spills.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private void runLoad(WindowTable window, Load load) {
    table.recordLoad(
        window,
        () -> {
          try {
            load.run();
          } catch (IOException exception) {
            throw new IllegalStateException("the state cannot be decoded: " + exception, exception);
          }
        });
    for (SpilledPartitions spilled : List.copyOf(window.spills)) {
      if (spilled.getPartitionCount() == 0) {
        window.spills.remove(spilled);
        spilled.getFile().removeReference();
      }
    }
  }
}
