package io.sealflow.api;

/** The handle of a map in the state; see {@link Configuration#declareMap}. */
public record MapSlot<K, V>(int index, Codec<K> keyCodec, Codec<V> valueCodec) {}
