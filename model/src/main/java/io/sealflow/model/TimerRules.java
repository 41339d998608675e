package io.sealflow.model;

import io.sealflow.columnar.time.TimeMapping;
import java.util.Map;

/**
 * How the timers of a custom component behave. A chain is a sequence of timers of one partition
 * with no written record between them.
 *
 * @param maxChainLength the timers of a chain that fire, or {@link #UNLIMITED}. It applies at all
 *     times, so that the output does not depend on when the stream is sealed
 * @param outputTimes for each output, the preserved time fields, each with the function that
 *     computes it from the time of the timer
 */
public record TimerRules(int maxChainLength, Map<String, Map<String, TimeMapping>> outputTimes) {
  /** Chains have no limit, but at the end of the stream only the pending timer fires. */
  public static final int UNLIMITED = 0;

  /** More than a day of timers at one per second. */
  public static final int MAX_CHAIN_LENGTH = 100_000;

  /** The rules of a component that preserves no sealed time. */
  public static final TimerRules DEFAULT = new TimerRules(MAX_CHAIN_LENGTH, Map.of());
}
