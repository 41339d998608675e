package io.sealflow.protocol.id;

/** The position in {@code log} after all entries with an offset below {@code offset}. */
public record LogPosition(LogId log, long offset) {}
