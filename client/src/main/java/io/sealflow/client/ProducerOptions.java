package io.sealflow.client;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a producer session.
 *
 * @param name the producer's name within {@code source}; opening it fences an earlier session
 * @param allowedLateness how far automatic seals stay behind
 * @param timeout for opening, for a blocked send and for an outcome. A session whose oldest event
 *     has no outcome for this long, counted from the previous outcome at the earliest, ends with
 *     {@code OUTCOME_UNKNOWN}.
 * @param hasSessionTimeout whether the source's {@code session_timeout} may remove this producer
 * @param isInputImmutable whether a sequence number always stands for the same event, or for none
 * @param owner must match if the name is {@link AdminClient#reserveProducer reserved}
 * @param hasCreditTimeout whether {@code timeout} also limits a wait for disk space
 * @param hasMemoryLimit whether unacknowledged events count toward the client's share of the heap
 */
public record ProducerOptions(
    String source,
    String name,
    AutoSeal autoSeal,
    Duration allowedLateness,
    int maxBufferedEvents,
    Duration timeout,
    boolean hasSessionTimeout,
    boolean isInputImmutable,
    @Nullable String owner,
    boolean hasCreditTimeout,
    boolean hasMemoryLimit) {

  /** What drives automatic seals. */
  public enum AutoSeal {
    NONE,
    /** Seals the wall clock time minus the allowed lateness, also while the producer is idle. */
    WALL_CLOCK,
    /**
     * Seals the highest event time that the clock has passed and that is no {@link
     * ConfirmedEventTime outlier}, minus the allowed lateness.
     */
    EVENT_TIME
  }

  public ProducerOptions {
    if (source.isEmpty() || name.isEmpty()) {
      throw new IllegalArgumentException("source and name must not be empty");
    }
    if (allowedLateness.isNegative()) {
      throw new IllegalArgumentException("allowedLateness is negative: " + allowedLateness);
    }
    if (maxBufferedEvents < 1) {
      throw new IllegalArgumentException("maxBufferedEvents is below 1: " + maxBufferedEvents);
    }
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("timeout is not positive: " + timeout);
    }
  }

  /** Returns the defaults: no automatic seals, 262,144 buffered events and a 2-minute timeout. */
  public static ProducerOptions of(String source, String name) {
    return new ProducerOptions(
        source,
        name,
        AutoSeal.NONE,
        Duration.ZERO,
        1 << 18,
        Duration.ofMinutes(2),
        true,
        false,
        null,
        true,
        true);
  }

  public ProducerOptions withAutoSeal(AutoSeal mode, Duration lateness) {
    return copyWith(
        copy -> {
          copy.autoSeal = mode;
          copy.allowedLateness = lateness;
        });
  }

  public ProducerOptions withMaxBufferedEvents(int eventCount) {
    return copyWith(copy -> copy.maxBufferedEvents = eventCount);
  }

  public ProducerOptions withTimeout(Duration newTimeout) {
    return copyWith(copy -> copy.timeout = newTimeout);
  }

  public ProducerOptions withOwner(String newOwner) {
    return copyWith(copy -> copy.owner = newOwner);
  }

  /** Keeps windows open for a successor however long it takes; for input that can be replayed. */
  public ProducerOptions withoutSessionTimeout() {
    return copyWith(copy -> copy.hasSessionTimeout = false);
  }

  /**
   * Declares that a sequence number always stands for the same event or for none, as a Kafka offset
   * does. A retry can then be neither a corrected event nor one in a gap, so fewer retries have an
   * unknown outcome.
   */
  public ProducerOptions withImmutableInput() {
    return copyWith(copy -> copy.isInputImmutable = true);
  }

  /** Lets events wait for disk space however long it takes. */
  public ProducerOptions withoutCreditTimeout() {
    return copyWith(copy -> copy.hasCreditTimeout = false);
  }

  /** For connectors that bound their unacknowledged events themselves and must never block. */
  public ProducerOptions withoutMemoryLimit() {
    return copyWith(copy -> copy.hasMemoryLimit = false);
  }

  private ProducerOptions copyWith(Consumer<Builder> change) {
    Builder copy = new Builder(this);
    change.accept(copy);
    return new ProducerOptions(
        source,
        name,
        copy.autoSeal,
        copy.allowedLateness,
        copy.maxBufferedEvents,
        copy.timeout,
        copy.hasSessionTimeout,
        copy.isInputImmutable,
        copy.owner,
        copy.hasCreditTimeout,
        copy.hasMemoryLimit);
  }

  private static final class Builder {
    AutoSeal autoSeal;
    Duration allowedLateness;
    int maxBufferedEvents;
    Duration timeout;
    boolean hasSessionTimeout;
    boolean isInputImmutable;
    @Nullable String owner;
    boolean hasCreditTimeout;
    boolean hasMemoryLimit;

    Builder(ProducerOptions options) {
      autoSeal = options.autoSeal;
      allowedLateness = options.allowedLateness;
      maxBufferedEvents = options.maxBufferedEvents;
      timeout = options.timeout;
      hasSessionTimeout = options.hasSessionTimeout;
      isInputImmutable = options.isInputImmutable;
      owner = options.owner;
      hasCreditTimeout = options.hasCreditTimeout;
      hasMemoryLimit = options.hasMemoryLimit;
    }
  }
}
