package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogId;

/**
 * The end of an output log.
 *
 * @param hash for a computed log, the running hash of its entries; otherwise 0
 */
public record LogEnd(LogId log, long offset, long hash) {}
