package io.sealflow.client;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.ProducerException.Code;
import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.logclient.writer.LogWriters;
import io.sealflow.logclient.writer.QuorumWriter;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.MembershipRequests;
import io.sealflow.protocol.control.StorageRequests;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.topology.SealSpec;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The producers of one event loop. */
final class Producers {

  private static final Duration TICK_PERIOD = Duration.ofMillis(100);
  static final Duration END_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration ALARM_POLL_PERIOD = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final LogWriters writers;
  private final ControllerClient controllers;
  private final Set<ProducerSession> sessions = new LinkedHashSet<>();
  private final Set<Opening> openings = new LinkedHashSet<>();
  private final ReplayMemory replayMemory;
  private final BufferMemory bufferMemory;
  private final CallbackExecutor callbacks;
  private final FlushScheduler flushes;
  private EventLoop.@Nullable Timer ticker;
  private long lastAlarmPollNanos;
  private List<String> storageAlarms = List.of();

  Producers(
      EventLoop loop,
      LogWriters writers,
      ControllerClient controllers,
      ReplayMemory replayMemory,
      BufferMemory bufferMemory,
      CallbackExecutor callbacks) {
    this.replayMemory = replayMemory;
    this.bufferMemory = bufferMemory;
    this.callbacks = callbacks;
    this.controllers = controllers;
    this.loop = loop;
    this.writers = writers;
    flushes = new FlushScheduler(loop);
  }

  /** Includes those that are being opened. */
  int getProducerCount() {
    return openings.size() + sessions.size();
  }

  /**
   * Joins the source's producer set, fences and recovers any earlier session of the same name, and
   * starts a new one.
   */
  CompletableFuture<ConnectorProducer> open(ProducerOptions options, SessionStart start) {
    CompletableFuture<ConnectorProducer> future = new CompletableFuture<>();
    openings.add(new Opening(options, start, future));
    return future;
  }

  /** Ends all sessions at once; called on the event loop when the client closes or is refused. */
  void abortAll(String reason) {
    List.copyOf(openings).forEach(opening -> opening.onFenced(reason));
    List.copyOf(sessions).forEach(session -> session.end(Code.OUTCOME_UNKNOWN, reason));
  }

  private void handleTick() {
    sessions.removeIf(ProducerSession::isEnded);
    pollStorageAlarms();
    List.copyOf(sessions).forEach(session -> session.handleTick(storageAlarms));
    if (sessions.isEmpty() && ticker != null) {
      ticker.cancel();
      ticker = null;
    }
  }

  private void pollStorageAlarms() {
    long nowNanos = loop.getMonotonicNanos();
    if (Math.abs(nowNanos - lastAlarmPollNanos) < ALARM_POLL_PERIOD.toNanos()) {
      return;
    }
    lastAlarmPollNanos = nowNanos;
    if (sessions.stream()
        .anyMatch(session -> session.getCreditWaitNanos() > ALARM_POLL_PERIOD.toNanos())) {
      controllers.call(
          new StorageRequests.GetStorageAlarms(),
          ALARM_POLL_PERIOD,
          alarms -> storageAlarms = alarms.messages(),
          error -> {});
    } else {
      storageAlarms = List.of();
    }
  }

  /** Opens a writer, and then passes its progress to the session. */
  private final class Opening implements LogWriter.Listener {
    private final ProducerOptions options;
    private final LogRequests.JoinSource request;
    private final CompletableFuture<ConnectorProducer> future;
    private final QuorumWriter writer;
    private final EventLoop.Timer timeout;
    private @Nullable ProducerSession session;

    Opening(
        ProducerOptions options, SessionStart start, CompletableFuture<ConnectorProducer> future) {
      this.options = options;
      this.future = future;
      request =
          new LogRequests.JoinSource(
              options.source(),
              options.name(),
              options.hasSessionTimeout(),
              options.owner(),
              start);
      writer = writers.openProducerWriter(request, this);
      String reason =
          "timed out after %d ms; it needs a controller leader, three registered ingest nodes, and the replicas of any earlier session. After an upgrade it may wait for a switch of the rules; see 'sealflow cluster status'"
              .formatted(options.timeout().toMillis());
      timeout = loop.schedule(options.timeout(), () -> onFenced(reason));
    }

    @Override
    public void onOpened(long endOffset) {
      SealSpec seal = writer.getSource().seal();
      if (options.autoSeal() != ProducerOptions.AutoSeal.NONE
          && (seal == null || !seal.isTimed())) {
        onFenced("automatic sealing needs a seal with a time field");
        return;
      }
      finishOpening();
      ProducerSession opened =
          new ProducerSession(
              loop,
              options,
              request.isProxied(),
              writer,
              replayMemory,
              bufferMemory,
              callbacks,
              flushes::markReady);
      session = opened;
      sessions.add(opened);
      if (ticker == null) {
        ticker = loop.scheduleRepeating(TICK_PERIOD, Producers.this::handleTick);
      }
      CompletableFuture<?> departure =
          writer.getSource().isSelfSealing()
              ? opened.getEnding().thenCompose(this::announceEnd)
              : CompletableFuture.allOf();
      if (!future.complete(
          new BufferedProducer(loop, writer.getSource(), opened, options.timeout(), departure))) {
        opened.end(Code.OUTCOME_UNKNOWN, "the opening was cancelled");
      }
    }

    /** Lets the source close without this session at once. Its timeout covers a failed call. */
    private CompletableFuture<Boolean> announceEnd(boolean isAwaited) {
      CompletableFuture<Boolean> answered = new CompletableFuture<>();
      if (isAwaited) {
        controllers.call(
            new MembershipRequests.EndSession(
                options.source(), options.name(), writer.getWriterId()),
            END_TIMEOUT,
            done -> answered.complete(true),
            error -> answered.complete(false));
      } else {
        answered.complete(true);
      }
      return answered;
    }

    @Override
    public void onCommitted(long endOffset) {
      flushes.recordCommit(requireNonNull(session).getOldestAppendAgeNanos(), sessions.size());
      session.handleCommit();
    }

    @Override
    public void onCredit() {
      requireNonNull(session).appendRequests();
    }

    @Override
    public void onFenced(String reason) {
      if (session != null) {
        session.end(Code.PRODUCER_FENCED, reason);
        return;
      }
      failOpening(Code.OPEN_FAILED, reason, null);
    }

    @Override
    public void onRefused(ControlException refusal) {
      Code code =
          refusal.getCode() == ControlException.Code.CONFLICT
              ? Code.PRODUCER_FENCED
              : Code.OPEN_FAILED;
      failOpening(code, String.valueOf(refusal.getMessage()), refusal);
    }

    private void failOpening(Code code, String reason, @Nullable ControlException cause) {
      finishOpening();
      writer.close();
      String message =
          "producer '%s' of source '%s': %s".formatted(options.name(), options.source(), reason);
      future.completeExceptionally(new ProducerException(code, message).initCause(cause));
    }

    private void finishOpening() {
      openings.remove(this);
      timeout.cancel();
    }
  }
}
