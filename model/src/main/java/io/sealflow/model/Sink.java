package io.sealflow.model;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stream that consumers read.
 *
 * @param retention how long records are kept; if null, until all subscriptions have passed them
 * @param key the fields by which the last record can be looked up; empty if there is no table
 */
public record Sink(String stream, @Nullable Duration retention, List<String> key) {}
