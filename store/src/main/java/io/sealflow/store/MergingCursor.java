package io.sealflow.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges a few cursors, and returns the newest entry of each key. */
final class MergingCursor implements EntryCursor {
  private final EntryCursor[] sources;
  private final @Nullable Entry[] heads;
  private int consumedSource = -1;

  /** {@code sources} has the oldest first. */
  MergingCursor(List<EntryCursor> sources) {
    this.sources = sources.toArray(EntryCursor[]::new);
    heads = new Entry[sources.size()];
    for (int index = 0; index < heads.length; index++) {
      heads[index] = this.sources[index].readNextEntry();
    }
  }

  @Override
  public @Nullable Entry readNextEntry() {
    if (consumedSource >= 0) {
      heads[consumedSource] = sources[consumedSource].readNextEntry();
    }
    Entry least = null;
    consumedSource = -1;
    for (int index = heads.length - 1; index >= 0; index--) {
      Entry head = heads[index];
      int order = head == null ? 1 : least == null ? -1 : head.compareKeys(least);
      if (order < 0) {
        least = head;
        consumedSource = index;
      } else if (order == 0) {
        heads[index] = sources[index].readNextEntry();
      }
    }
    return least;
  }
}
