package io.sealflow.protocol.call;

/** The reply to a call that has no result. */
public record Done() {}
