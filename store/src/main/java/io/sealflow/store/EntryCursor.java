package io.sealflow.store;

import org.jspecify.annotations.Nullable;

/** Entries in ascending key order, including tombstones and expired ones. */
interface EntryCursor {
  /** Returns a view that is valid until the next call, or null at the end. */
  @Nullable Entry readNextEntry();
}
