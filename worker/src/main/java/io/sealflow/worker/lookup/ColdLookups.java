package io.sealflow.worker.lookup;

import io.sealflow.store.SortedStore;
import java.util.ArrayList;
import java.util.List;

/**
 * The lookups of a table that exceeds the page cache. Another thread loads their pages, for all
 * that have arrived during the previous load, so the event loop never waits for the device.
 */
final class ColdLookups {
  private final SortedStore store;
  private List<PendingLookup> loading = List.of();
  private List<PendingLookup> queued = new ArrayList<>();
  private int queuedKeyCount;

  ColdLookups(SortedStore store) {
    this.store = store;
  }

  /** Returns false if too many keys wait. */
  boolean tryAdd(PendingLookup pending) {
    if (queuedKeyCount >= PendingLookup.MAX_QUEUED_KEY_COUNT) {
      return false;
    }
    queued.add(pending);
    queuedKeyCount += pending.lookup().keys().size();
    startLoad();
    return true;
  }

  /** Returns the lookups whose pages have been loaded since the last call. */
  List<PendingLookup> pollLoaded() {
    if (loading.isEmpty() || store.isPrefetching()) {
      return List.of();
    }
    List<PendingLookup> loaded = loading;
    loading = List.of();
    startLoad();
    return loaded;
  }

  private void startLoad() {
    if (loading.isEmpty() && !queued.isEmpty()) {
      loading = queued;
      queued = new ArrayList<>();
      queuedKeyCount = 0;
      store.prefetchKeys(
          loading.stream().flatMap(pending -> pending.lookup().keys().stream()).toList());
    }
  }
}
