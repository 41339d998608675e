package io.sealflow.protocol.engine;

/** A key as text, and its estimated share of a component's latest rows in one shard. */
public record KeyShare(String key, double share) {}
