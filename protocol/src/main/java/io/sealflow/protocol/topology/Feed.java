package io.sealflow.protocol.topology;

import io.sealflow.protocol.id.LogGroup;

/**
 * An input of a stage: every log of {@code origin}, passed through stateless built-in components,
 * pruned and sharded on the node that stores the log.
 *
 * @param origin a source or an output
 * @param awaited whether a seal step is applied only after this feed has been read up to it: up to
 *     the step's offsets for a source, and up to the step's marker in every log for an output
 */
public record Feed(LogGroup origin, int stage, boolean awaited) {}
