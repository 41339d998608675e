package io.sealflow.client;

import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.lookup.LookupMessages;
import io.sealflow.protocol.lookup.LookupMessages.Lookup;
import io.sealflow.protocol.lookup.LookupMessages.LookupReply;
import io.sealflow.protocol.lookup.LookupMessages.Reason;
import io.sealflow.protocol.lookup.TablePosition;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One request to the replicas of a shard. It asks the next replica at once after a refusal, and
 * after a short silence without giving up on the previous one. The first answer counts. While a
 * replica works through earlier requests, only hedges with credit add to the load.
 */
final class ShardLookup {
  /** The longest wait at a replica. Its refusal afterwards shows that the request was not lost. */
  private static final long REPLICA_WAIT_MILLIS = 250;

  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Even a call that may not wait gives silent replicas this long, as for a first connection. */
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class Attempt {
    final int node;
    long dueNanos;
    long sentNanos;
    boolean isSent;

    /** The node's last answered request when this attempt was sent or last examined. */
    long answeredRequestId;

    @Nullable Reason refusal;

    Attempt(int node, long dueNanos) {
      this.node = node;
      this.dueNanos = dueNanos;
    }
  }

  private final SinkTables client;
  private final TableSession session;
  private final long id;
  private final int stage;
  private final int shard;
  private final List<LookupCall.Item> items;
  private final List<byte[]> keys = new ArrayList<>();
  private final TableSession.Terms terms;
  private final TablePosition required;
  private final List<Attempt> attempts = new ArrayList<>();
  private EventLoop.@Nullable Timer timer;

  ShardLookup(
      SinkTables client,
      TableSession session,
      int stage,
      int shard,
      List<LookupCall.Item> items,
      TableSession.Terms terms,
      TablePosition required) {
    this.client = client;
    this.session = session;
    this.stage = stage;
    this.shard = shard;
    this.items = items;
    this.terms = terms;
    this.required = required;
    items.forEach(item -> keys.add(item.getKey()));
    long nowNanos = client.getLoop().getMonotonicNanos();
    long hedgeNanos = session.getPreference().beginRequest(keys.size());
    for (int node :
        session
            .getPreference()
            .sortNodes(shard, client.getMetadata().getShardNodes(stage, shard))) {
      attempts.add(new Attempt(node, nowNanos + attempts.size() * hedgeNanos));
    }
    id = client.addRequest(this);
  }

  void sendDueAttempts() {
    long nowNanos = client.getLoop().getMonotonicNanos();
    long timeoutNanos = Math.max(terms.getDeadlineNanos(), terms.startNanos() + MIN_TIMEOUT_NANOS);
    boolean isRefused = !attempts.isEmpty();
    for (Attempt attempt : attempts) {
      isRefused &= attempt.refusal != null;
    }
    if (nowNanos >= (isRefused ? terms.getDeadlineNanos() : timeoutNanos)) {
      fail(createUnavailableError());
      return;
    }
    long nextNanos = timeoutNanos;
    boolean isQueued = pollQueued();
    for (Attempt attempt : attempts) {
      if (attempt.dueNanos <= nowNanos) {
        if (isQueued && (attempt.isSent || !session.getPreference().hasHedgeCredit())) {
          attempt.dueNanos =
              nowNanos + Math.min(RESEND_NANOS, MIN_RETRY_NANOS + nowNanos - terms.startNanos());
        } else {
          sendAttempt(attempt, nowNanos);
        }
      }
      nextNanos = Math.min(nextNanos, attempt.dueNanos);
    }
    cancelTimer();
    timer =
        client.getLoop().schedule(Duration.ofNanos(nextNanos - nowNanos), this::sendDueAttempts);
  }

  /** Returns whether an asked replica has answered earlier requests since the previous call. */
  private boolean pollQueued() {
    boolean isQueued = false;
    for (Attempt attempt : attempts) {
      if (attempt.isSent) {
        long answeredId = client.getAnsweredRequestId(attempt.node);
        isQueued |=
            attempt.refusal == null && answeredId != attempt.answeredRequestId && answeredId < id;
        attempt.answeredRequestId = answeredId;
      }
    }
    return isQueued;
  }

  private void sendAttempt(Attempt attempt, long nowNanos) {
    if (!attempt.isSent && !attempt.equals(attempts.get(0))) {
      session.getPreference().recordHedge(keys.size());
    }
    attempt.isSent = true;
    attempt.sentNanos = nowNanos;
    attempt.answeredRequestId = client.getAnsweredRequestId(attempt.node);
    attempt.dueNanos = nowNanos + RESEND_NANOS;
    int waitMillis =
        (int)
            Math.min(
                REPLICA_WAIT_MILLIS,
                TimeUnit.NANOSECONDS.toMillis(terms.getDeadlineNanos() - nowNanos));
    client
        .getNetwork()
        .getPeer(attempt.node)
        .send(
            new Lookup(
                id,
                session.getSink(),
                stage,
                shard,
                keys,
                required,
                terms.requirement().completeBefore(),
                waitMillis));
  }

  void onReply(int node, LookupReply reply) {
    if (!session.knowsLogsOf(reply.position())) {
      retryAfterRefusal(node, Reason.NOT_RUNNING);
      return;
    }
    finish();
    session.getPreference().recordWinner(shard, node);
    Attempt attempt = findAttempt(node);
    if (attempt != null
        && terms.requirement().cursor() == null
        && terms.requirement().completeBefore() == LookupMessages.NOT_COMPLETE) {
      session
          .getPreference()
          .recordLatency(attempt.sentNanos, client.getLoop().getMonotonicNanos());
    }
    AnswerPosition answerPosition = session.recordPosition(reply.position().mergeWith(required));
    long[] times = reply.completeBefore();
    int count = reply.records().size();
    for (int index = 0; index < count; index++) {
      long time =
          times.length == 0
              ? LookupMessages.NOT_COMPLETE
              : times[Math.min(index, times.length - 1)];
      items
          .get(index)
          .setAnswer(new LookupAnswer(answerPosition, reply.records().get(index), time));
    }
    if (count < items.size()) {
      session.sendItems(
          items.subList(count, items.size()),
          new TableSession.Terms(terms.requirement(), client.getLoop().getMonotonicNanos()));
    }
  }

  void onRefusal(int node, Reason reason) {
    switch (reason) {
      case OTHER_HISTORY ->
          fail(
              new ConsumerException(
                  ConsumerException.Code.INVALID_CURSOR,
                  "the cursor, or an earlier answer to this client, is from a history that the cluster does not have, as after a restore from older disks; connect again"));
      case INVALID_KEY ->
          fail(
              new ConsumerException(
                  ConsumerException.Code.INVALID_KEY, describeRefusal(node, reason)));
      case PERMISSION_DENIED ->
          fail(
              new ControlException(
                  ControlException.Code.PERMISSION_DENIED, describeRefusal(node, reason)));
      case NOT_RUNNING, LAGGING, NOT_REACHED, OVERLOADED -> retryAfterRefusal(node, reason);
    }
  }

  private void retryAfterRefusal(int node, Reason reason) {
    long nowNanos = client.getLoop().getMonotonicNanos();
    Attempt refused = findAttempt(node);
    if (refused != null) {
      refused.refusal = reason;
      refused.dueNanos =
          nowNanos
              + Math.min(MAX_RETRY_NANOS, MIN_RETRY_NANOS + (nowNanos - terms.startNanos()) / 4);
    }
    attempts.stream()
        .filter(attempt -> !attempt.isSent)
        .limit(1)
        .forEach(attempt -> attempt.dueNanos = nowNanos);
    sendDueAttempts();
  }

  /** Starts again if the shard has other replicas now, or if {@code isLayoutNew}. */
  void onMetadataChange(boolean isLayoutNew) {
    List<Integer> nodes = client.getMetadata().getShardNodes(stage, shard);
    if (isLayoutNew
        || nodes.size() != attempts.size()
        || !nodes.stream().allMatch(node -> findAttempt(node) != null)) {
      finish();
      session.sendItems(items, terms);
    }
  }

  private @Nullable Attempt findAttempt(int node) {
    for (Attempt attempt : attempts) {
      if (attempt.node == node) {
        return attempt;
      }
    }
    return null;
  }

  private ConsumerException createUnavailableError() {
    return new ConsumerException(
        ConsumerException.Code.UNAVAILABLE,
        "no replica of the table of '%s' could answer within %d ms%s"
            .formatted(
                session.getSink(),
                terms.requirement().maxWait().toMillis(),
                attempts.stream()
                    .map(attempt -> "; " + describeRefusal(attempt.node, attempt.refusal))
                    .collect(Collectors.joining())));
  }

  private String describeRefusal(int node, @Nullable Reason reason) {
    NodeRecord record = client.getMetadata().getNode(node);
    return "the replica on %s %s"
        .formatted(
            record == null ? "node " + node : record.spec().name(),
            reason == null ? "is silent" : reason.getDescription());
  }

  private void fail(RuntimeException failure) {
    finish();
    LookupCall.failItems(items, failure);
  }

  private void finish() {
    cancelTimer();
    client.removeRequest(id);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}
