package io.sealflow.api;

/** The handle of a list in the state; see {@link Configuration#declareList}. */
public record ListSlot<T>(int index, Codec<T> codec) {}
