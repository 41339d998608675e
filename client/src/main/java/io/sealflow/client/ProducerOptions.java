package io.sealflow.client;

import java.time.Duration;
import java.util.function.BiPredicate;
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
 * @param continuationCheck see {@link #withContinuationCheck}
 * @param isProxied see {@link #withProxiedSession}
 * @param requiresMembership see {@link #withRequiredMembership}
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
    @Nullable BiPredicate<Duration, Duration> continuationCheck,
    boolean isProxied,
    boolean requiresMembership) {

  /** What drives automatic seals. */
  public enum AutoSeal {
    NONE,
    /** Seals the wall clock time minus the allowed lateness, also while the producer is idle. */
    WALL_CLOCK,
    /** Seals the highest event time that the clock has passed, minus the allowed lateness. */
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
        null,
        false,
        false);
  }

  public ProducerOptions withAutoSeal(AutoSeal mode, Duration lateness) {
    return new ProducerOptions(
        source,
        name,
        mode,
        lateness,
        maxBufferedEvents,
        timeout,
        hasSessionTimeout,
        isInputImmutable,
        owner,
        hasCreditTimeout,
        continuationCheck,
        isProxied,
        requiresMembership);
  }

  public ProducerOptions withMaxBufferedEvents(int eventCount) {
    return new ProducerOptions(
        source,
        name,
        autoSeal,
        allowedLateness,
        eventCount,
        timeout,
        hasSessionTimeout,
        isInputImmutable,
        owner,
        hasCreditTimeout,
        continuationCheck,
        isProxied,
        requiresMembership);
  }

  public ProducerOptions withTimeout(Duration newTimeout) {
    return new ProducerOptions(
        source,
        name,
        autoSeal,
        allowedLateness,
        maxBufferedEvents,
        newTimeout,
        hasSessionTimeout,
        isInputImmutable,
        owner,
        hasCreditTimeout,
        continuationCheck,
        isProxied,
        requiresMembership);
  }

  public ProducerOptions withOwner(String newOwner) {
    return new ProducerOptions(
        source,
        name,
        autoSeal,
        allowedLateness,
        maxBufferedEvents,
        timeout,
        hasSessionTimeout,
        isInputImmutable,
        newOwner,
        hasCreditTimeout,
        continuationCheck,
        isProxied,
        requiresMembership);
  }

  /** Keeps windows open for a successor however long it takes; for input that can be replayed. */
  public ProducerOptions withoutSessionTimeout() {
    return new ProducerOptions(
        source,
        name,
        autoSeal,
        allowedLateness,
        maxBufferedEvents,
        timeout,
        false,
        isInputImmutable,
        owner,
        hasCreditTimeout,
        continuationCheck,
        isProxied,
        requiresMembership);
  }

  /**
   * Declares that a sequence number always stands for the same event or for none, as a Kafka offset
   * does. A retry can then be neither a corrected event nor one in a gap, so fewer retries have an
   * unknown outcome.
   */
  public ProducerOptions withImmutableInput() {
    return new ProducerOptions(
        source,
        name,
        autoSeal,
        allowedLateness,
        maxBufferedEvents,
        timeout,
        hasSessionTimeout,
        true,
        owner,
        hasCreditTimeout,
        continuationCheck,
        isProxied,
        requiresMembership);
  }

  /** Lets events wait for disk space however long it takes. */
  public ProducerOptions withoutCreditTimeout() {
    return new ProducerOptions(
        source,
        name,
        autoSeal,
        allowedLateness,
        maxBufferedEvents,
        timeout,
        hasSessionTimeout,
        isInputImmutable,
        owner,
        false,
        continuationCheck,
        isProxied,
        requiresMembership);
  }

  /**
   * For a gateway, which starts a session to continue the work of a client that has opened the name
   * elsewhere. The session fails to open, and fences nothing, unless {@code check} accepts two
   * lower bounds: of the time since the name was last opened without this option, and since it was
   * last opened at all.
   */
  public ProducerOptions withContinuationCheck(BiPredicate<Duration, Duration> check) {
    return new ProducerOptions(
        source,
        name,
        autoSeal,
        allowedLateness,
        maxBufferedEvents,
        timeout,
        hasSessionTimeout,
        isInputImmutable,
        owner,
        hasCreditTimeout,
        check,
        isProxied,
        requiresMembership);
  }

  /**
   * For a gateway, which holds a session after its client's last request. The controllers then take
   * only appends, and not the open session, as evidence of a long-lived producer.
   */
  public ProducerOptions withProxiedSession() {
    return new ProducerOptions(
        source,
        name,
        autoSeal,
        allowedLateness,
        maxBufferedEvents,
        timeout,
        hasSessionTimeout,
        isInputImmutable,
        owner,
        hasCreditTimeout,
        continuationCheck,
        true,
        requiresMembership);
  }

  /** Makes the opening fail, instead of joining, if the name is no member or is being removed. */
  public ProducerOptions withRequiredMembership() {
    return new ProducerOptions(
        source,
        name,
        autoSeal,
        allowedLateness,
        maxBufferedEvents,
        timeout,
        hasSessionTimeout,
        isInputImmutable,
        owner,
        hasCreditTimeout,
        continuationCheck,
        isProxied,
        true);
  }
}
