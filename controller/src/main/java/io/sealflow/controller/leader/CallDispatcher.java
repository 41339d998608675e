package io.sealflow.controller.leader;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.controller.agent.TimeSlicedExecutor;
import io.sealflow.controller.consensus.Consensus;
import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.control.CallMessages.CallFailure;
import io.sealflow.protocol.control.CallMessages.CallPending;
import io.sealflow.protocol.control.CallMessages.CallReply;
import io.sealflow.protocol.control.CallMessages.CallStamp;
import io.sealflow.protocol.control.CallMessages.StaleStamp;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Authorizes calls, passes each to its handler once, and repeats the answer to a retry. */
final class CallDispatcher {
  private static final int MAX_CALL_COUNT = 16_384;
  private static final long MAX_CACHED_BYTES = 16 << 20;
  private static final int MAX_ERROR_LENGTH = 2048;

  /** Calls are identified together with their principal, which alone may see the answer. */
  private record CallKey(Principal principal, long callId) {}

  private final Map<Class<?>, BiConsumer<Message, ActiveCall>> handlers = new HashMap<>();
  private final LinkedHashMap<CallKey, ActiveCall> calls = new LinkedHashMap<>();
  private final long termId;
  private final TimeSlicedExecutor executor;
  private final ClusterMetadata metadata;
  private long cachedBytes;
  private long evictedCount;

  CallDispatcher(long termId, ClusterMetadata metadata, EventLoop loop) {
    executor = new TimeSlicedExecutor(loop);
    this.termId = termId;
    this.metadata = metadata;
  }

  <R, Q extends ControlRequest<R>> void setHandler(
      Class<Q> type, BiConsumer<Q, IncomingCall<R>> handler) {
    handlers.put(
        type,
        (message, call) -> {
          Q request = type.cast(message);
          handler.accept(request, new TypedCall<>(call, request.getReplyType()));
        });
  }

  void handleCall(Peer peer, Call message) {
    CallKey key = new CallKey(peer.getPrincipal(), message.callId());
    ActiveCall call = calls.get(key);
    if (call != null) {
      call.peer = peer;
      peer.send(call.answer == null ? new CallPending(message.callId()) : call.answer);
      return;
    }
    if (message.stamp().termId() != termId || message.stamp().callCount() < evictedCount) {
      CallStamp current = new CallStamp(termId, evictedCount + calls.size(), metadata.getVersion());
      peer.send(new StaleStamp(message.callId(), message.stamp(), current));
      return;
    }

    while (calls.size() >= MAX_CALL_COUNT || cachedBytes > MAX_CACHED_BYTES) {
      ActiveCall oldest = calls.pollFirstEntry().getValue();
      oldest.isCached = false;
      evictedCount++;
      cachedBytes -= oldest.answer instanceof CallReply reply ? reply.reply().length : 0;
    }
    ActiveCall added = new ActiveCall(peer, key, message.earlierStamp());
    calls.put(key, added);
    executor.execute(() -> runCall(message, added));
  }

  private void runCall(Call message, ActiveCall call) {
    try {
      dispatchRequest(decodeRequest(message), call);
    } catch (ControlException failure) {
      call.fail(failure.getCode(), String.valueOf(failure.getMessage()));
    }
  }

  private Message decodeRequest(Call message) {
    if (message.request().length > Consensus.MAX_COMMAND_BYTES) {
      throw new ControlException(
          ControlException.Code.INVALID_REQUEST,
          "the request has %d bytes, but the limit is %d"
              .formatted(message.request().length, Consensus.MAX_COMMAND_BYTES));
    }

    try {
      WireReader reader = new WireReader(message.request());
      Message request = MessageCodec.decode(reader);
      if (reader.getRevision() > ClusterIdentity.getFeatureLevel(metadata)) {
        throw new WireFormatException(
            "the cluster lacks its feature level " + reader.getRevision());
      }
      return request;
    } catch (WireFormatException failure) {
      throw new ControlException(
          ControlException.Code.INVALID_REQUEST, "malformed request: " + failure.getMessage());
    }
  }

  private void dispatchRequest(Message request, ActiveCall call) {
    String name = request.getClass().getSimpleName();
    Principal principal = call.key.principal();
    MessageType type = MessageCodec.getType(request.getClass());
    if (!principal.canSend(type.senders(), type.allowsSinkReaders())) {
      throw new ControlException(
          ControlException.Code.PERMISSION_DENIED,
          principal.isLimitedToSinks()
              ? principal + " is limited to sinks, and may not call " + name
              : "the role %s may not call %s".formatted(principal.role(), name));
    }
    BiConsumer<Message, ActiveCall> handler = handlers.get(request.getClass());
    if (handler == null) {
      throw new ControlException(
          ControlException.Code.INVALID_REQUEST, name + " is not a request to the controllers");
    }
    handler.accept(request, call);
  }

  private final class ActiveCall {
    final CallKey key;
    final CallStamp earlierStamp;
    Peer peer;
    @Nullable Message answer;
    boolean isCached = true;

    ActiveCall(Peer peer, CallKey key, CallStamp earlierStamp) {
      this.earlierStamp = earlierStamp;
      this.peer = peer;
      this.key = key;
    }

    void requireUnchangedSinceEarlierAttempt(RecordKey recordKey) {
      if (!earlierStamp.equals(CallStamp.NONE)
          && metadata.getRecordVersion(recordKey) > earlierStamp.metadataVersion()) {
        throw new ControlException(
            ControlException.Code.UNAVAILABLE,
            "an earlier attempt of this call may have taken effect, and its target has changed since; check the target, and repeat the call if necessary");
      }
    }

    /** Omits the middle of a long {@code message}, which may quote a name of the request. */
    void fail(ControlException.Code code, String message) {
      String text =
          message.length() <= MAX_ERROR_LENGTH
              ? message
              : message.substring(0, message.offsetByCodePoints(0, MAX_ERROR_LENGTH / 4))
                  + "..."
                  + message.substring(
                      message.offsetByCodePoints(message.length(), -MAX_ERROR_LENGTH / 4));
      sendAnswer(new CallFailure(key.callId(), code, text));
    }

    void sendAnswer(Message message) {
      if (answer == null) {
        answer = message;
        cachedBytes += isCached && message instanceof CallReply reply ? reply.reply().length : 0;
        peer.send(message);
      }
    }
  }

  private record TypedCall<R>(ActiveCall call, Class<R> replyType) implements IncomingCall<R> {
    @Override
    public Principal getPrincipal() {
      return call.key.principal();
    }

    @Override
    public int getNodeId() {
      return call.peer.getNodeId();
    }

    @Override
    public void requireUnchangedSinceEarlierAttempt(RecordKey key) {
      call.requireUnchangedSinceEarlierAttempt(key);
    }

    @Override
    public void reply(R reply) {
      byte[] bytes = RecordCodec.of(replyType).encodeWithLevel(reply, call.peer.getFeatureLevel());
      call.sendAnswer(new CallReply(call.key.callId(), bytes));
    }

    @Override
    public void fail(ControlException.Code code, String message) {
      call.fail(code, message);
    }
  }
}
