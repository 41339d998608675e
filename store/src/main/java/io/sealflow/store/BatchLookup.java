package io.sealflow.store;

import java.util.function.ObjIntConsumer;

/**
 * Finds many keys, one run at a time. Each pass first requests all of its memory and its disk
 * pages, so that their latencies overlap.
 */
final class BatchLookup {
  /** Of this many positions, one is tested for being in the page cache, which is a system call. */
  private static final int POSITIONS_PER_SAMPLE = 128;

  private final FileCursor cursor = new FileCursor();
  private final Entry[] keys;
  private final long[] hashes;
  private final int hashOffset;
  private final ObjIntConsumer<Entry> receiver;
  private final boolean[] isPending;
  private final long[] lineWords = new long[BloomFilter.LINE_WORD_COUNT];

  // For each candidate of the current run: the index of its key, its file, and a position there.
  private final int[] keyIndexes;
  private final RunFile[] files;
  private final int[] positions;
  private final int[] blocks;

  /** Consumes the loads that only fetch cache lines, so that the compiler keeps them. */
  int prefetchSink;

  /** {@code receiver} gets the newest entry of a key, and the key's index. */
  BatchLookup(int keyCount, int hashOffset, ObjIntConsumer<Entry> receiver) {
    this.hashOffset = hashOffset;
    this.receiver = receiver;
    keys = new Entry[keyCount];
    hashes = new long[keyCount];
    isPending = new boolean[keyCount];
    keyIndexes = new int[keyCount];
    files = new RunFile[keyCount];
    positions = new int[keyCount];
    blocks = new int[keyCount];
  }

  void addKey(int index, byte[] key) {
    keys[index] = Entry.ofKey(key);
    hashes[index] = keys[index].computeKeyHash();
    isPending[index] = true;
  }

  /** Searches for the keys that no newer run has had. */
  void searchRun(Run run) {
    int candidateCount = run.getExtents().isEmpty() ? 0 : findBlocks(run, findFiles(run));
    prefetchPositions(candidateCount);
    for (int candidate = 0; candidate < candidateCount; candidate++) {
      int index = keyIndexes[candidate];
      Entry entry = cursor.seekKey(files[candidate], blocks[candidate], keys[index]);
      if (entry != null && entry.compareKeys(keys[index]) == 0) {
        isPending[index] = false;
        receiver.accept(entry, index);
      }
    }
  }

  private int findFiles(Run run) {
    int count = 0;
    for (int index = 0; index < keys.length; index++) {
      if (isPending[index]) {
        RunFile file = run.findCandidate(keys[index]).file();
        keyIndexes[count] = index;
        files[count] = file;
        positions[count++] = file.getFilterPosition(hashes[index]);
      }
    }
    return count;
  }

  /** Keeps the candidates that pass their file's filter, and returns their number. */
  private int findBlocks(Run run, int candidateCount) {
    prefetchPositions(candidateCount);
    int count = 0;
    for (int candidate = 0; candidate < candidateCount; candidate++) {
      int index = keyIndexes[candidate];
      RunFile file = files[candidate];
      if (file.mayContain(hashes[index], lineWords)
          && run.findCandidate(keys[index]).containsKey(keys[index], hashOffset)) {
        keyIndexes[count] = index;
        files[count] = file;
        blocks[count] = cursor.findBlock(file, keys[index]);
        positions[count] = file.getBlockPosition(blocks[count]);
        count++;
      }
    }
    return count;
  }

  private void prefetchPositions(int count) {
    boolean isCached = true;
    for (int index = 1; index < count && isCached; index += POSITIONS_PER_SAMPLE) {
      isCached = files[index].getMapping().isCached(positions[index]);
    }
    for (int index = 0; index < count && !isCached; index++) {
      files[index].getMapping().prefetchPage(positions[index]);
    }
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += files[index].loadByte(positions[index]);
    }
    prefetchSink = sum;
  }
}
