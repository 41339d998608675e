package io.sealflow.store;

/**
 * The entries of a file that are in use: those from one key to before another, with some hashes.
 */
record Extent(RunFile file, Entry from, Entry to, HashRange hashes) {
  Extent(RunFile file, byte[] fromKey, byte[] toKey, HashRange hashes) {
    this(file, Entry.ofKey(fromKey), Entry.ofKey(toKey), hashes);
  }

  boolean containsKey(Entry key, int hashOffset) {
    return key.compareKeys(from) >= 0
        && key.compareKeys(to) < 0
        && hashes.containsKey(key, hashOffset);
  }
}
