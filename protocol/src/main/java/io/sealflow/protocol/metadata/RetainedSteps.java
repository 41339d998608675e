package io.sealflow.protocol.metadata;

import io.sealflow.protocol.seal.EncodedStep;
import io.sealflow.protocol.seal.SealStep;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The seal steps that are not trimmed. They are kept encoded, in about a tenth of the memory. */
final class RetainedSteps {
  private static final int CACHE_SIZE = 4;

  private final NavigableMap<Long, EncodedStep> encodedSteps = new TreeMap<>();
  // Indexed by the step's number modulo the size.
  private final @Nullable SealStep[] cache = new SealStep[CACHE_SIZE];
  private long byteCount;

  /** No retained step has a greater number. */
  private long maxNumber = Long.MIN_VALUE;

  int getCount() {
    return encodedSteps.size();
  }

  long getByteCount() {
    return byteCount;
  }

  List<EncodedStep> getEncodedSteps() {
    return List.copyOf(encodedSteps.values());
  }

  @Nullable SealStep getStep(long number) {
    // Each idle shard asks for the next step in every quantum.
    EncodedStep encoded = number > maxNumber ? null : encodedSteps.get(number);
    if (encoded == null) {
      return null;
    }
    int index = (int) (number % CACHE_SIZE);
    SealStep cached = cache[index];
    if (cached == null || cached.number() != number) {
      cache[index] = encoded.decode();
    }
    return cache[index];
  }

  void addStep(SealStep step, int featureLevel) {
    putStep(step.number(), EncodedStep.encode(step, featureLevel));
    cache[(int) (step.number() % CACHE_SIZE)] = step;
  }

  /** Deletes the steps up to {@code lastTrimmedStep}. */
  void trimSteps(long lastTrimmedStep) {
    Map<Long, EncodedStep> trimmed = encodedSteps.headMap(lastTrimmedStep, true);
    trimmed.values().forEach(step -> byteCount -= step.bytes().length);
    trimmed.clear();
  }

  /** Replaces all steps by {@code steps}, which end at {@code lastStep}. */
  void restoreSteps(long lastStep, List<EncodedStep> steps) {
    trimSteps(Long.MAX_VALUE);
    long number = lastStep - steps.size();
    for (EncodedStep step : steps) {
      putStep(++number, step);
    }
  }

  private void putStep(long number, EncodedStep step) {
    encodedSteps.put(number, step);
    maxNumber = Math.max(maxNumber, number);
    byteCount += step.bytes().length;
  }
}
