package io.sealflow.client;

import io.sealflow.logclient.writer.QuorumWriter;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a session has resent the events that a restore of the cluster has lost. Until then
 * the controllers do not expire its producer, and the wall clock seals nothing for it.
 */
final class ResendProgress {
  private final QuorumWriter writer;
  private final ProducerOptions options;
  private final SealMap initialMarks;
  private final long initialSequence;
  private final boolean wasResendDue;
  private boolean isResending;

  /** The first request whose events are all later than the restore. */
  private @Nullable ProducerRequest firstNewRequest;

  ResendProgress(QuorumWriter writer, ProducerOptions options) {
    this.writer = writer;
    this.options = options;
    initialMarks = writer.getCommittedState().marks();
    initialSequence = writer.getCommittedState().lastSequence();
    wasResendDue = writer.wasResendDue();
    isResending = writer.getRestoreMillis() != 0;
  }

  boolean isResending() {
    return isResending;
  }

  /** Returns whether nothing has been resent up to {@code state}. May be called from any thread. */
  boolean isResendDue(ProducerState state) {
    return wasResendDue && state.lastSequence() == initialSequence;
  }

  /** A time in the future is an outlier, which may be among the lost events. */
  void handleRequest(ProducerRequest request, @Nullable SealSpec seal, long wallClockMillis) {
    if (isResending
        && firstNewRequest == null
        && request instanceof EventsRequest events
        && seal != null
        && seal.isTimed()) {
      long minTime = events.getMinTime(seal.timeField());
      if (minTime >= writer.getRestoreMillis()
          && minTime - options.allowedLateness().toMillis() <= wallClockMillis) {
        firstNewRequest = request;
      }
    }
  }

  void handleOutcome(ProducerRequest request) {
    if (request.equals(firstNewRequest)) {
      finishResend();
    }
  }

  /**
   * A producer that seals by itself says with each seal what it will not resend. Where no window
   * waits, the first event shows that the producer knows where to continue.
   */
  void handleCommit() {
    if (!isResending) {
      return;
    }
    ProducerState state = writer.getCommittedState();
    Source source = writer.getSource();
    boolean holdsNoWindow = source.seal() == null || source.isSelfSealing();
    if (holdsNoWindow
        ? state.lastSequence() > initialSequence
        : options.autoSeal() != ProducerOptions.AutoSeal.WALL_CLOCK
            && !initialMarks.covers(state.marks())) {
      finishResend();
    }
  }

  void finishResend() {
    if (isResending) {
      isResending = false;
      firstNewRequest = null;
      writer.confirmResend();
    }
  }
}
