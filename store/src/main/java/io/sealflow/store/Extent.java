package io.sealflow.store;

/**
 * The entries of a file that are in use: those from one key to before another, with some hashes.
 */
record Extent(RunFile file, Entry from, Entry to, HashRange hashes) {
  Extent(RunFile file, byte[] fromKey, byte[] toKey, HashRange hashes) {
    this(file, Entry.ofKey(fromKey), Entry.ofKey(toKey), hashes);
  }

  /** Returns whether the first 16 bytes of {@code key} show that it is within the key range. */
  boolean enclosesWords(Entry key) {
    return key.compareWords(from.firstWord, from.secondWord) > 0
        && key.compareWords(to.firstWord, to.secondWord) < 0;
  }

  boolean containsKey(Entry key, int hashOffset) {
    return key.compareKeys(from) >= 0
        && key.compareKeys(to) < 0
        && hashes.containsKey(key, hashOffset);
  }
}
