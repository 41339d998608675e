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
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Holds the session of each HTTP producer between its requests, which run one at a time. An idle
 * session is ended, so that the source's session timeout applies to a client that has crashed.
 */
final class ProducerSessions {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration OUTCOME_TIMEOUT = Duration.ofSeconds(30);

  /** The work of one request. */
  interface Task {
    void run(Producer producer) throws IOException;
  }

  /** How a task treats a held session, which a request to another gateway may have fenced. */
  enum Mode {
    /** Replaces the session, because a fenced one reports outdated progress. */
    NEW_SESSION,
    /** Runs again in a new session. */
    IDEMPOTENT
  }

  private static final class Session {
    final ReentrantLock lock = new ReentrantLock(true);
    @Nullable Producer producer;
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
  private final Map<ProducerOptions, Session> sessions = new HashMap<>();

  ProducerSessions(SealflowClient client) {
    this.client = client;
    var unused =
        Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory())
            .scheduleWithFixedDelay(this::endIdleSessions, 1, 1, TimeUnit.SECONDS);
  }

  /** Ends a held session that was opened before a replacement changed the source's fields. */
  void endOutdatedSession(Source source, String name) {
    Session session = acquireSession(createOptions(source.name(), name));
    session.lock.lock();
    try {
      if (session.producer != null && !session.producer.getSchema().equals(source.schema())) {
        session.end();
      }
    } finally {
      session.lock.unlock();
      releaseSession(session);
    }
  }

  private static ProducerOptions createOptions(String source, String name) {
    return ProducerOptions.of(source, name).withTimeout(OUTCOME_TIMEOUT);
  }

  void runTask(String source, String name, Mode mode, Task task) throws IOException {
    ProducerOptions options = createOptions(source, name);
    Session session = acquireSession(options);
    session.lock.lock();
    try {
      if (mode == Mode.NEW_SESSION) {
        session.end();
      }
      boolean mayRetry = session.producer != null;
      try {
        runInSession(session, options, task);
      } catch (ProducerException failure) {
        if (!mayRetry || failure.getCode() != ProducerException.Code.PRODUCER_FENCED) {
          throw failure;
        }
        runInSession(session, options, task);
      }
    } finally {
      session.lock.unlock();
      releaseSession(session);
    }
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

  private void runInSession(Session session, ProducerOptions options, Task task)
      throws IOException {
    try {
      if (session.producer == null) {
        session.producer = client.openProducer(options).join();
      }
      task.run(session.producer);
    } catch (CompletionException | ProducerException failure) {
      // The retry then opens a session, which learns what has been saved.
      session.end();
      throw failure.getCause() instanceof ProducerException cause ? cause : failure;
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
