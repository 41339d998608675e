package io.sealflow.store;

import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Finds many keys in passes: the filters of each run, then the indexes, then the blocks. Each pass
 * first loads all of its positions.
 */
final class BatchLookup {
  private final FileCursor cursor = new FileCursor();
  private final PageLoader loader;
  private final int hashOffset;
  private final ObjIntConsumer<Entry> receiver;
  private final long[] lineWords = new long[BloomFilter.LINE_WORD_COUNT];

  // By the index of a key. The runs before its end have yet to be searched for it.
  private final Entry[] keys;
  private final long[] hashes;
  private final int[] runEnds;
  private final Extent[] extents;

  /** The keys that wait for a filter. */
  private final int[] searchedKeys;

  private int searchedCount;

  /** The keys that have passed the filter of their extent. */
  private final int[] candidates;

  private int candidateCount;

  // The operands of one pass.
  private final int[] passKeys;
  private final RunFile[] files;
  private final int[] positions;
  private final int[] blocks;

  /** {@code receiver} gets the newest entry of a key, and the key's index. */
  BatchLookup(int keyCount, int hashOffset, PageLoader loader, ObjIntConsumer<Entry> receiver) {
    this.hashOffset = hashOffset;
    this.loader = loader;
    this.receiver = receiver;
    keys = new Entry[keyCount];
    hashes = new long[keyCount];
    runEnds = new int[keyCount];
    extents = new Extent[keyCount];
    searchedKeys = new int[keyCount];
    candidates = new int[keyCount];
    passKeys = new int[keyCount];
    files = new RunFile[keyCount];
    positions = new int[keyCount];
    blocks = new int[keyCount];
  }

  /** {@code hash} is the {@link Entry#computeKeyHash} of {@code key}. */
  void addKey(int index, Entry key, long hash) {
    keys[index] = key;
    hashes[index] = hash;
    runEnds[index] = Integer.MAX_VALUE;
    searchedKeys[searchedCount++] = index;
  }

  /** {@code runs} has the oldest first. Only false positives of filters need a further round. */
  void searchRuns(List<Run> runs) {
    sortByShardHash();
    while (searchedCount > 0) {
      candidateCount = 0;
      for (int runIndex = runs.size() - 1; runIndex >= 0 && searchedCount > 0; runIndex--) {
        if (!runs.get(runIndex).getExtents().isEmpty()) {
          testFilters(runIndex, findExtents(runs.get(runIndex), runIndex));
        }
      }
      searchedCount = 0;
      findBlocks();
      searchBlocks();
    }
  }

  /** Consecutive keys are then mostly in the same file, and in ascending order there. */
  private void sortByShardHash() {
    long[] words = new long[searchedCount];
    for (int position = 0; position < searchedCount; position++) {
      Entry key = keys[searchedKeys[position]];
      long hash = Keys.readWord(key.bytes, key.keyStart + hashOffset, key.keyEnd);
      words[position] = (hash >>> Integer.SIZE << (Integer.SIZE - 1)) | searchedKeys[position];
    }
    Arrays.sort(words);
    for (int position = 0; position < searchedCount; position++) {
      searchedKeys[position] = (int) words[position] & Integer.MAX_VALUE;
    }
  }

  /** Moves the keys that {@code run} may have to {@link #passKeys}, and returns their number. */
  private int findExtents(Run run, int runIndex) {
    int count = 0;
    int keptCount = 0;
    Extent recent = run.getExtents().getFirst();
    for (int position = 0; position < searchedCount; position++) {
      int index = searchedKeys[position];
      Extent extent = null;
      if (runIndex < runEnds[index]) {
        extent = recent.enclosesWords(keys[index]) ? recent : run.findCandidate(keys[index]);
      }
      if (extent == null) {
        searchedKeys[keptCount++] = index;
      } else {
        recent = extent;
        extents[index] = extent;
        passKeys[count] = index;
        files[count] = extent.file();
        positions[count++] = extent.file().getFilterPosition(hashes[index]);
      }
    }
    searchedCount = keptCount;
    return count;
  }

  private void testFilters(int runIndex, int count) {
    loader.loadPositions(files, positions, count, 1);
    for (int position = 0; position < count; position++) {
      int index = passKeys[position];
      if (files[position].mayContain(hashes[index], lineWords)
          && extents[index].containsKey(keys[index], hashOffset)) {
        runEnds[index] = runIndex;
        candidates[candidateCount++] = index;
      } else {
        searchedKeys[searchedCount++] = index;
      }
    }
  }

  /** Keys start with a hash, so two interpolations come within a block or two of each. */
  private void findBlocks() {
    for (int position = 0; position < candidateCount; position++) {
      files[position] = extents[candidates[position]].file();
      blocks[position] = 0;
    }
    for (int round = 0; round < 2; round++) {
      for (int position = 0; position < candidateCount; position++) {
        RunFile file = files[position];
        blocks[position] = file.estimateBlock(keys[candidates[position]], blocks[position]);
        positions[position] = file.getIndexPosition(blocks[position]);
      }
      loader.loadPositions(files, positions, candidateCount, 1);
    }
    for (int position = 0; position < candidateCount; position++) {
      RunFile file = files[position];
      blocks[position] = cursor.findBlock(file, keys[candidates[position]], blocks[position]);
      positions[position] = file.getBlockPosition(blocks[position]);
    }
  }

  private void searchBlocks() {
    loader.loadPositions(files, positions, candidateCount, RunFileWriter.BLOCK_BYTES + 1);
    for (int position = 0; position < candidateCount; position++) {
      int index = candidates[position];
      Entry entry = cursor.seekKey(files[position], blocks[position], keys[index]);
      if (entry != null && entry.compareKeys(keys[index]) == 0) {
        receiver.accept(entry, index);
      } else {
        searchedKeys[searchedCount++] = index;
      }
    }
  }
}
