package io.sealflow.logclient.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.control.CallMessages.CallFailure;
import io.sealflow.protocol.control.CallMessages.CallPending;
import io.sealflow.protocol.control.CallMessages.CallReply;
import io.sealflow.protocol.control.CallMessages.CallStamp;
import io.sealflow.protocol.control.CallMessages.ControllersUpdate;
import io.sealflow.protocol.control.CallMessages.GetControllers;
import io.sealflow.protocol.control.CallMessages.NotLeader;
import io.sealflow.protocol.control.CallMessages.StaleStamp;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ForwardingMessages.ForwardedMessage;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.wire.FeatureLevelException;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Calls the controller leader: finds it, and retries. There is one for each {@link Network}. */
public final class ControllerClient {
  /** The timeout of a call that is retried until it is answered or cancelled. */
  public static final Duration NO_TIMEOUT = Duration.ofDays(36_500);

  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(200);

  /** The copies of thousands of calls that a leader has queued would keep it from serving them. */
  private static final Duration QUEUED_RETRY_DELAY = Duration.ofSeconds(1);

  private static final int MAX_PROMPT_SEND_COUNT = 2;
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration ELECTION_POLL_DELAY = Duration.ofMillis(50);

  private final EventLoop loop;
  private final Network network;
  private final List<Integer> controllerIds;
  private final CallRouter router;
  private Predicate<ForwardedMessage> forwardedMessageFilter = envelope -> true;
  private final Map<Long, PendingCall<?>> calls = new LinkedHashMap<>();
  private @Nullable ControllerSet controllerSet;
  private int controllerSetVersion;
  private int refreshCount;
  private int leaderId;

  /** By controller, the count of its answers as the leader. */
  private final Map<Integer, Long> answerCounts = new HashMap<>();

  private CallStamp latestStamp = CallStamp.NONE;

  public ControllerClient(EventLoop loop, Network network, List<Integer> controllerIds) {
    if (controllerIds.isEmpty()) {
      throw new IllegalArgumentException("the cluster has no node with the role controller");
    }
    this.loop = loop;
    this.network = network;
    this.controllerIds = new ArrayList<>(controllerIds);
    leaderId = controllerIds.get(0);
    router = new CallRouter(network, this.controllerIds);
    ForwardedPeer.registerHandler(network, envelope -> forwardedMessageFilter.test(envelope));
    setAnswerHandler(CallReply.class, this::handleReply);
    setAnswerHandler(CallFailure.class, this::handleFailure);
    setAnswerHandler(NotLeader.class, this::handleNotLeader);
    setAnswerHandler(CallPending.class, this::handlePending);
    setAnswerHandler(StaleStamp.class, this::handleStaleStamp);
    network.setHandler(
        ControllersUpdate.class, (peer, update) -> setControllers(update.controllers()));
  }

  /**
   * Sends {@code request} until the leader answers or {@code timeout} passes. Exactly one of the
   * callbacks runs, later, on the event loop, unless the call is cancelled through the result.
   */
  public <R> EventLoop.Timer call(
      ControlRequest<R> request,
      Duration timeout,
      Consumer<R> onReply,
      Consumer<ControlException> onFailure) {
    PendingCall<R> call;
    try {
      call = new PendingCall<>(request, timeout, onReply, onFailure);
    } catch (FeatureLevelException refusal) {
      var failure =
          new ControlException(
              ControlException.Code.CONFLICT, String.valueOf(refusal.getMessage()));
      return loop.schedule(Duration.ZERO, () -> onFailure.accept(failure));
    }
    calls.put(call.message.callId(), call);
    call.send();
    return call;
  }

  /** Returns a view that follows the changes of the set of controllers. */
  public List<Integer> getControllerIds() {
    return Collections.unmodifiableList(controllerIds);
  }

  /** Calls the members of {@code controllers} from now on, unless a newer set is known. */
  public void setControllers(ControllerSet controllers) {
    if (controllers.version() <= controllerSetVersion) {
      return;
    }
    controllerSetVersion = controllers.version();
    controllerSet = controllers;
    controllers.members().forEach(network::addNode);
    controllerIds.clear();
    controllerIds.addAll(controllers.getMemberIds());
    if (!controllerIds.contains(leaderId)) {
      setLeader(controllerIds.get(0));
    }
  }

  /** Returns the last argument of {@link #setControllers} that took effect, or null. */
  public @Nullable ControllerSet findControllers() {
    return controllerSet;
  }

  /** Asks the next controller in turn whether the set of controllers has changed. */
  public void refreshControllers() {
    int nodeId = controllerIds.get(Math.floorMod(refreshCount++, controllerIds.size()));
    network.getPeer(nodeId).send(new GetControllers(controllerSetVersion));
  }

  /** Drops the forwarded messages and answers for which {@code filter} returns false. */
  public void setForwardedMessageFilter(Predicate<ForwardedMessage> filter) {
    forwardedMessageFilter = filter;
  }

  /** Returns the controller that is presumed to lead. */
  public int getLeaderId() {
    return leaderId;
  }

  /** Directs calls to {@code nodeId}, which is believed to be the leader. */
  public void setLeader(int nodeId) {
    if (nodeId != leaderId && controllerIds.contains(nodeId)) {
      leaderId = nodeId;
      for (PendingCall<?> call : calls.values()) {
        if (call.targetId != nodeId) {
          call.scheduleSend(Duration.ZERO);
        }
      }
    }
  }

  private <M extends Message> void setAnswerHandler(Class<M> type, BiConsumer<Peer, M> handler) {
    network.setHandler(
        type,
        (peer, answer) -> {
          router.recordAnswer(peer);
          if (!(answer instanceof NotLeader)) {
            answerCounts.merge(peer.getNodeId(), 1L, Long::sum);
          }
          handler.accept(peer, answer);
        });
  }

  private void handleReply(Peer peer, CallReply reply) {
    PendingCall<?> call = calls.get(reply.callId());
    if (call != null) {
      call.cancel();
      setLeader(peer.getNodeId());
      call.complete(reply.reply());
    }
  }

  private void handleFailure(Peer peer, CallFailure failure) {
    PendingCall<?> call = calls.get(failure.callId());
    if (call != null) {
      call.cancel();
      call.onFailure.accept(new ControlException(failure.code(), failure.message()));
    }
  }

  private void handleNotLeader(Peer peer, NotLeader message) {
    PendingCall<?> call = calls.get(message.callId());
    if (call == null || call.targetId != peer.getNodeId()) {
      return;
    }
    call.recordRefusal();
    boolean hasHint = controllerIds.contains(message.leaderId());
    if (hasHint) {
      leaderId = message.leaderId();
      router.recordLeaderHint(peer.getNodeId(), leaderId);
    } else {
      // The leader may be a controller that was added, or the sender one that was removed.
      // A client may not send through the proxy that has forwarded this answer.
      network.getPeer(peer.getNodeId()).send(new GetControllers(controllerSetVersion));
      skipController(call.targetId);
    }
    call.scheduleSend(hasHint && call.sendCount == 1 ? Duration.ZERO : call.getPollDelay());
  }

  private void handlePending(Peer peer, CallPending message) {
    PendingCall<?> call = calls.get(message.callId());
    if (call != null && call.targetId == peer.getNodeId()) {
      call.isTargetResponsive = true;
    }
  }

  private void handleStaleStamp(Peer peer, StaleStamp message) {
    latestStamp = message.current();
    PendingCall<?> call = calls.get(message.callId());
    if (call != null && call.message.stamp().equals(message.refused())) {
      call.replaceStamp(message.current());
      setLeader(peer.getNodeId());
      call.scheduleSend(Duration.ZERO);
    }
  }

  private void skipController(int nodeId) {
    if (leaderId == nodeId) {
      leaderId = controllerIds.get((controllerIds.indexOf(nodeId) + 1) % controllerIds.size());
    }
  }

  private final class PendingCall<R> implements EventLoop.Timer {
    private final ControlRequest<R> request;

    private final Duration timeout;
    private final long startNanos = loop.getMonotonicNanos();
    private final Consumer<R> onReply;
    private final Consumer<ControlException> onFailure;
    private EventLoop.@Nullable Timer timer;
    private Call message;
    private boolean isFirstCopy = true;
    private int targetId = NotLeader.NO_LEADER;
    private long backoffStartNanos = startNanos;
    private boolean hasBeenRefused;
    private int sendCount;
    private boolean isTargetResponsive;
    private long answerCountAtSend;

    PendingCall(
        ControlRequest<R> request,
        Duration timeout,
        Consumer<R> onReply,
        Consumer<ControlException> onFailure) {
      this.request = request;
      this.timeout = timeout;
      this.onReply = onReply;
      this.onFailure = onFailure;
      message =
          new Call(
              loop.getRandom().nextLong(),
              request.needsCurrentStamp() ? CallStamp.NONE : latestStamp,
              CallStamp.NONE,
              MessageCodec.encode(request, network.getFeatureLevel()));
    }

    void send() {
      if (sendCount > 0 && getAge().compareTo(timeout) >= 0) {
        cancel();
        onFailure.accept(
            new ControlException(
                ControlException.Code.UNAVAILABLE,
                "no controller leader answered %s within %d ms"
                    .formatted(request.getClass().getSimpleName(), timeout.toMillis())));
        return;
      }
      // The first copy of a call is answered only by its reply, so it gets a second copy.
      boolean isQueued = isTargetResponsive && sendCount > MAX_PROMPT_SEND_COUNT;
      isTargetResponsive = isFirstCopy;
      isFirstCopy = false;
      targetId = leaderId;
      answerCountAtSend = answerCounts.getOrDefault(targetId, 0L);
      sendCount++;
      router.sendCall(targetId, message);
      setTimer(getBackoff(isQueued ? QUEUED_RETRY_DELAY : FIRST_RETRY_DELAY), this::retry);
    }

    void replaceStamp(CallStamp stamp) {
      CallStamp earlierStamp =
          message.earlierStamp().equals(CallStamp.NONE) ? message.stamp() : message.earlierStamp();
      message = new Call(message.callId(), stamp, earlierStamp, message.request());
      isFirstCopy = true;
    }

    void scheduleSend(Duration delay) {
      setTimer(delay, this::send);
    }

    /** The first answer after an outage precedes an election, so the backoff starts again. */
    void recordRefusal() {
      if (!hasBeenRefused) {
        hasBeenRefused = true;
        backoffStartNanos = loop.getMonotonicNanos();
      }
    }

    Duration getPollDelay() {
      return getBackoff(ELECTION_POLL_DELAY);
    }

    void complete(byte[] reply) {
      onReply.accept(RecordCodec.of(request.getReplyType()).decodeWithLevel(reply));
    }

    @Override
    public void cancel() {
      calls.remove(message.callId());
      if (timer != null) {
        timer.cancel();
      }
    }

    /** A leader that answers earlier calls is busy, and copies for the others would add to that. */
    private void retry() {
      isTargetResponsive |= answerCounts.getOrDefault(targetId, 0L) > answerCountAtSend;
      if (!isTargetResponsive) {
        router.recordTimeout(targetId);
        skipController(targetId);
      }
      send();
    }

    private Duration getAge() {
      return Duration.ofNanos(loop.getMonotonicNanos() - startNanos);
    }

    private Duration getBackoff(Duration minDelay) {
      long nanos =
          Math.max(minDelay.toNanos(), (loop.getMonotonicNanos() - backoffStartNanos) / 10);
      return Duration.ofNanos(Math.min(nanos, MAX_RETRY_DELAY.toNanos()));
    }

    private void setTimer(Duration delay, Runnable task) {
      if (timer != null) {
        timer.cancel();
      }
      timer = loop.schedule(delay, task);
    }
  }
}
