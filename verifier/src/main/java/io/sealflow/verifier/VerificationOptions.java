package io.sealflow.verifier;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.CallbackPolicy;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How thoroughly to verify.
 *
 * @param caseCount test cases per component
 * @param timeLimit after which no further case of a component starts; null for no limit
 * @param samples records by stream name; a source's have its sent fields
 * @param callbackTimeout after which one callback is aborted, and its component fails
 */
public record VerificationOptions(
    long seed,
    int caseCount,
    @Nullable Duration timeLimit,
    Map<String, Batch> samples,
    Duration callbackTimeout) {
  /** The pass that precedes a deployment. */
  public static final VerificationOptions QUICK =
      new VerificationOptions(1, 60, Duration.ofSeconds(2), Map.of());

  /** Creates options with the default timeout of a cluster. */
  public VerificationOptions(
      long seed, int caseCount, @Nullable Duration timeLimit, Map<String, Batch> samples) {
    this(seed, caseCount, timeLimit, samples, CallbackPolicy.DEFAULT_TIMEOUT);
  }
}
