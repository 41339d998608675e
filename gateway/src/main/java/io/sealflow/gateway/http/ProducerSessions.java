package io.sealflow.gateway.http;

import io.sealflow.client.ConnectorProducer;
import io.sealflow.client.ProducerException;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.control.MembershipRequests;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.topology.Source;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds the session of each HTTP producer between its requests, which run one at a time. An idle
 * session is ended, so that the source's session timeout applies to a client that has crashed.
 */
final class ProducerSessions {
  static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(30);

  /** The work of one request. */
  interface Task {
    /**
     * A task that saves nothing must run {@code withdrawal} before it responds, so that it adds no
     * member.
     */
    void run(ConnectorProducer producer, Withdrawal withdrawal) throws IOException;
  }

  /** Undoes the join of a request; see {@link MembershipRequests.WithdrawJoin}. */
  interface Withdrawal {
    void run(boolean isLate);
  }

  private record Name(String source, String producer) {}

  private static final class Session {
    final FailFastSemaphore lock =
        new FailFastSemaphore(
            1,
            "an earlier request of this producer is still waiting for the cluster; repeat the request");
    volatile @Nullable ConnectorProducer producer;
    int requestCount;
    long lastUseNanos;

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

  private final Map<Name, Session> sessions = new HashMap<>();

  ProducerSessions(
      SealflowClient client, FailFastSemaphore controllerPermits, LeaderProbe leaderProbe) {
    this.leaderProbe = leaderProbe;
    this.controllerPermits = controllerPermits;
    this.client = client;
    var scheduler =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("producer-sessions").daemon().factory());
    var _ = scheduler.scheduleWithFixedDelay(this::endIdleSessions, 1, 1, TimeUnit.SECONDS);
  }

  /**
   * Ends a held session that was opened before a replacement changed the source's fields. The
   * controllers fence it too, but only from feature level 5 on.
   */
  void endOutdatedSession(Request request, Source source, String name) {
    Name key = new Name(source.name(), name);
    if (!hasProducer(key)) {
      // The holder of the session's lock may be waiting for the controllers.
      leaderProbe.awaitLeader(request, source.name(), name);
    }
    Session session = acquireSession(key);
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
        && first.timestampFormats().equals(second.timestampFormats())
        && first.fieldPaths().equals(second.fieldPaths());
  }

  /**
   * Runs {@code task} in the held session if {@code start} continues that, and otherwise in a new
   * one. Throws {@code PRODUCER_FENCED} only if the controllers have refused {@code start}.
   */
  void runTask(Request request, String source, String name, SessionStart start, Task task)
      throws IOException {
    Name key = new Name(source, name);
    Session session = acquireSession(key);
    try (var _ = session.lock.acquirePermit()) {
      request.checkCredential();
      ConnectorProducer held = session.producer;
      // A refusal writes nothing, so it would not notice a resend through another gateway.
      if (held != null
          && !isResendRequired(held)
          && start instanceof SessionStart.Continuation continuation
          && continuation.matches(held.getSessionToken())
          && runUnlessFenced(request, session, held, task, _ -> {})) {
        return;
      }
      ConnectorProducer opened = openProducer(request, key, start);
      session.end();
      session.producer = opened;
      if (!runUnlessFenced(
          request, session, opened, task, isLate -> withdrawJoin(key, session, opened, isLate))) {
        throw new ProducerException(
            ProducerException.Code.OUTCOME_UNKNOWN,
            "another gateway or client has taken over the producer during the request; repeat the request");
      }
    } finally {
      releaseSession(session);
    }
  }

  /** A name that was never opened has no token by which a restore could fence its client. */
  static boolean isResendRequired(ConnectorProducer producer) {
    return producer.isResendDue() && producer.getSessionToken().epoch() == 0;
  }

  private synchronized boolean hasProducer(Name name) {
    Session session = sessions.get(name);
    return session != null && session.producer != null;
  }

  private synchronized Session acquireSession(Name name) {
    Session session = sessions.computeIfAbsent(name, _ -> new Session());
    session.requestCount++;
    return session;
  }

  private synchronized void releaseSession(Session session) {
    session.requestCount--;
    session.lastUseNanos = System.nanoTime();
  }

  private ConnectorProducer openProducer(Request request, Name name, SessionStart start) {
    leaderProbe.awaitLeader(request, name.source, name.producer);
    ProducerOptions options =
        ProducerOptions.of(name.source, name.producer).withTimeout(OUTCOME_TIMEOUT);
    try (var _ = controllerPermits.acquirePermit()) {
      return client.openProducer(options, start).join();
    } catch (CompletionException failure) {
      if (start.equals(new SessionStart.Continuation(null))
          && findCode(failure) == ProducerException.Code.PRODUCER_FENCED) {
        throw new HttpFailure(
            409,
            "SESSION_REQUIRED",
            "producer '%s' has been opened, so its requests need the parameter 'session'. A PUT of the producer returns it"
                .formatted(name.producer));
      }
      throw failure;
    }
  }

  /** Undoes the join of {@code producer}, if the name was no member before this request. */
  private void withdrawJoin(
      Name name, Session session, ConnectorProducer producer, boolean isLate) {
    // Without an answer the session ends too, so that the source's timeout starts.
    if (client
        .getAdminClient()
        .withdrawJoin(name.source, name.producer, producer.getSessionId(), isLate)
        .exceptionally(_ -> true)
        .join()) {
      session.end();
    }
  }

  /** Returns false, after ending the session, if another session has fenced {@code producer}. */
  private static boolean runUnlessFenced(
      Request request,
      Session session,
      ConnectorProducer producer,
      Task task,
      Withdrawal withdrawal)
      throws IOException {
    long lastSequence = producer.getLastSavedSequence();
    try {
      request.checkCredential();
      task.run(producer, withdrawal);
      return true;
    } catch (CompletionException | ProducerException failure) {
      if (findCode(failure) == ProducerException.Code.SEAL_REFUSED) {
        withdrawal.run(false);
      } else {
        // The retry then opens a session, which learns what has been saved.
        session.end();
      }
      if (findCode(failure) == ProducerException.Code.PRODUCER_FENCED) {
        return false;
      }
      throw failure;
    } catch (IOException | RuntimeException failure) {
      if (producer.getLastSavedSequence() == lastSequence) {
        withdrawal.run(false);
      }
      throw failure;
    }
  }

  private static ProducerException.@Nullable Code findCode(RuntimeException failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof ProducerException exception ? exception.getCode() : null;
  }

  private synchronized void endIdleSessions() {
    for (Iterator<Session> iterator = sessions.values().iterator(); iterator.hasNext(); ) {
      Session session = iterator.next();
      if (session.requestCount == 0
          && System.nanoTime() - session.lastUseNanos
              > SessionStart.PROXIED_IDLE_TIMEOUT.toNanos()) {
        session.end();
        iterator.remove();
      }
    }
  }
}
