package io.sealflow.gateway.http;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.topology.Source;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Holds the session of each HTTP producer between its requests, which run one at a time. An idle
 * session is ended, so that the source's session timeout applies to a client that has crashed.
 */
final class ProducerSessions {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);
  static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A session that turns out to be fenced within this time counts as fenced before the request.
   * After it, the client may have given the request up, and been told elsewhere that it is not
   * saved.
   */
  private static final Duration MAX_RERUN_DELAY = Duration.ofSeconds(2);

  /** The work of one request. */
  interface Task {
    void run(Producer producer) throws IOException;
  }

  /** How a task treats a held session, which a request to another gateway may have fenced. */
  enum Mode {
    /** Replaces the session, because a fenced one reports outdated progress. */
    NEW_SESSION,
    /** As {@link #NEW_SESSION}, and no request that was sent earlier takes effect afterwards. */
    OPENING,
    /** Runs again in a new session, if the held one was fenced before the request. */
    IDEMPOTENT
  }

  /** Upper bounds of the times at which a name was last opened, and last got any new session. */
  private record OpeningTimes(long openingNanos, long sessionNanos) {}

  private static final class Session {
    final FailFastSemaphore lock =
        new FailFastSemaphore(
            1,
            "an earlier request of this producer is still waiting for the cluster; repeat the request");
    volatile @Nullable Producer producer;
    @Nullable ProducerOptions options;
    int requestCount;
    long lastUseNanos;

    @Nullable OpeningTimes times;

    void end() {
      if (producer != null) {
        producer.abort();
        producer = null;
      }
    }
  }

  private final SealflowClient client;
  private final FailFastSemaphore controllerPermits;
  private final LeaderProbe leaderProbe;
  private final PauseDetector pauses = new PauseDetector();
  private final Map<ProducerOptions, Session> sessions = new HashMap<>();

  ProducerSessions(
      SealflowClient client, FailFastSemaphore controllerPermits, LeaderProbe leaderProbe) {
    this.leaderProbe = leaderProbe;
    this.controllerPermits = controllerPermits;
    this.client = client;
    var scheduler =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("producer-sessions").daemon().factory());
    var _ = scheduler.scheduleWithFixedDelay(this::endIdleSessions, 1, 1, TimeUnit.SECONDS);
    var _ =
        scheduler.scheduleWithFixedDelay(
            pauses::pollClock, 0, PauseDetector.POLL_PERIOD.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Ends a held session that was opened before a replacement changed the source's fields. */
  void endOutdatedSession(Request request, Source source, String name) {
    ProducerOptions options = createOptions(source.name(), name);
    if (!hasProducer(options)) {
      // The holder of the session's lock may be waiting for the controllers.
      leaderProbe.awaitLeader(request, source.name(), name);
    }
    Session session = acquireSession(options);
    try (var _ = session.lock.acquirePermit()) {
      if (session.producer != null && !hasSameInput(session.producer.getSource(), source)) {
        session.end();
      }
    } finally {
      releaseSession(session);
    }
  }

  /** Returns whether both sources parse each record to the same values. */
  private static boolean hasSameInput(Source first, Source second) {
    return first.schema().equals(second.schema())
        && first.timestampFormats().equals(second.timestampFormats());
  }

  static ProducerOptions createOptions(String source, String name) {
    return ProducerOptions.of(source, name).withTimeout(OUTCOME_TIMEOUT).withProxiedSession();
  }

  void runTask(Request request, ProducerOptions options, Mode mode, Task task) throws IOException {
    long startNanos = System.nanoTime();
    Session session = acquireSession(createOptions(options.source(), options.name()));
    try (var _ = session.lock.acquirePermit()) {
      request.checkCredential();
      if (mode != Mode.IDEMPOTENT || !options.equals(session.options)) {
        session.end();
      }
      session.options = options;
      boolean mayRetry = session.producer != null;
      try {
        runInSession(request, session, prepareProducer(request, session, options, mode), task);
      } catch (ProducerException failure) {
        if (!mayRetry || failure.getCode() != ProducerException.Code.PRODUCER_FENCED) {
          throw failure;
        }
        if (System.nanoTime() - startNanos > MAX_RERUN_DELAY.toNanos()) {
          throw new ProducerException(
              ProducerException.Code.OUTCOME_UNKNOWN,
              "the session was fenced while the request waited; repeat the request");
        }
        runInSession(request, session, prepareProducer(request, session, options, mode), task);
      }
    } finally {
      releaseSession(session);
    }
  }

  private synchronized boolean hasProducer(ProducerOptions options) {
    Session session = sessions.get(options);
    return session != null && session.producer != null;
  }

  /**
   * Returns whether {@code request} may precede a GET or another gateway's session. Must be called
   * by the request's {@link Task}.
   */
  synchronized boolean mayPrecedeSession(Request request, String source, String name) {
    Session session = sessions.get(createOptions(source, name));
    return session == null
        || session.times == null
        || !request.isSentAfter(session.times.sessionNanos);
  }

  private synchronized Session acquireSession(ProducerOptions options) {
    Session session = sessions.computeIfAbsent(options, _ -> new Session());
    session.requestCount++;
    return session;
  }

  private synchronized void releaseSession(Session session) {
    session.requestCount--;
    session.lastUseNanos = System.nanoTime();
  }

  /**
   * Returns the session's producer, after opening one if necessary. Throws if {@code request} may
   * precede an opening of the name, whose answer has told the client that the request is not saved.
   */
  private Producer prepareProducer(
      Request request, Session session, ProducerOptions options, Mode mode) {
    if (session.producer != null && session.times != null && mayRun(request, session.times)) {
      return session.producer;
    }
    leaderProbe.awaitLeader(request, options.source(), options.name());
    try (var _ = controllerPermits.acquirePermit()) {
      return openProducer(request, session, options, mode);
    }
  }

  private Producer openProducer(
      Request request, Session session, ProducerOptions options, Mode mode) {
    refuseDelayedRequest(request, options, mode);
    long startNanos = System.nanoTime();
    var times = new AtomicReference<>(new OpeningTimes(startNanos, startNanos));
    ProducerOptions checkedOptions =
        mode == Mode.OPENING
            ? options
            : options.withContinuationCheck(
                (openingAge, sessionAge) -> {
                  long nowNanos = System.nanoTime();
                  OpeningTimes reported =
                      new OpeningTimes(
                          nowNanos - openingAge.toNanos(),
                          mode == Mode.NEW_SESSION ? nowNanos : nowNanos - sessionAge.toNanos());
                  times.set(reported);
                  return mode == Mode.NEW_SESSION || mayRun(request, reported);
                });
    Producer producer = client.openProducer(checkedOptions).join();
    session.end();
    session.producer = producer;
    session.times = times.get();
    return producer;
  }

  /**
   * Clients mix GETs and gateways freely across idle connections, so the sessions that those start
   * exclude only a request that is known to be delayed.
   */
  private boolean mayRun(Request request, OpeningTimes times) {
    return request.isSentAfter(times.openingNanos) && !isOvertaken(request, times);
  }

  private boolean isOvertaken(Request request, OpeningTimes times) {
    return !request.isSentAfter(times.sessionNanos)
        && (request.getAge().compareTo(MAX_RERUN_DELAY) > 0 || pauses.mayHaveDelayed(request));
  }

  /** Precedes the join, which adds a member and sets its timeout even if no session follows. */
  private void refuseDelayedRequest(Request request, ProducerOptions options, Mode mode) {
    var ages = client.getAdminClient().getOpeningAges(options.source(), options.name()).join();
    long nowNanos = System.nanoTime();
    var times = new OpeningTimes(nowNanos - ages.openingAgeNanos(), nowNanos - ages.joinAgeNanos());
    if (mode == Mode.IDEMPOTENT ? !mayRun(request, times) : isOvertaken(request, times)) {
      throw new ProducerException(
          ProducerException.Code.OPEN_FAILED,
          "the request may have been sent before the name was last opened; repeat the request");
    }
  }

  private void runInSession(Request request, Session session, Producer producer, Task task)
      throws IOException {
    try {
      request.checkCredential();
      task.run(producer);
    } catch (CompletionException | ProducerException failure) {
      RuntimeException cause =
          failure.getCause() instanceof ProducerException inner ? inner : failure;
      if (!(cause instanceof ProducerException refusal
          && refusal.getCode() == ProducerException.Code.SEAL_REFUSED)) {
        // The retry then opens a session, which learns what has been saved.
        session.end();
      }
      throw cause;
    }
  }

  private synchronized void endIdleSessions() {
    for (Iterator<Session> iterator = sessions.values().iterator(); iterator.hasNext(); ) {
      Session session = iterator.next();
      if (session.requestCount == 0
          && System.nanoTime() - session.lastUseNanos > IDLE_TIMEOUT.toNanos()) {
        session.end();
        iterator.remove();
      }
    }
  }
}
