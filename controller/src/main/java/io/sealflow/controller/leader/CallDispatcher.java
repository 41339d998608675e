package io.sealflow.controller.leader;

import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.protocol.bytes.WireFormatException;
import io.sealflow.protocol.bytes.WireReader;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.control.CallMessages.CallFailure;
import io.sealflow.protocol.control.CallMessages.CallPending;
import io.sealflow.protocol.control.CallMessages.CallReply;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Authorizes calls, passes each to its handler once, and repeats the answer to a retry. */
final class CallDispatcher {
  private static final int MAX_CALL_COUNT = 16_384;
  private static final long MAX_CACHED_BYTES = 16 << 20;

  /** Calls are identified together with their principal, which alone may see the answer. */
  private record CallKey(Principal principal, long callId) {}

  private final Map<Class<?>, BiConsumer<Message, ActiveCall>> handlers = new HashMap<>();
  private final LinkedHashMap<CallKey, ActiveCall> calls = new LinkedHashMap<>();
  private long cachedBytes;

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
    while (calls.size() >= MAX_CALL_COUNT || cachedBytes > MAX_CACHED_BYTES) {
      ActiveCall oldest = calls.pollFirstEntry().getValue();
      oldest.isCached = false;
      cachedBytes -= oldest.answer instanceof CallReply reply ? reply.reply().length : 0;
    }
    call = new ActiveCall(peer, key);
    calls.put(key, call);
    try {
      dispatchRequest(decodeRequest(message), call);
    } catch (ControlException failure) {
      call.fail(failure.getCode(), String.valueOf(failure.getMessage()));
    }
  }

  private static Message decodeRequest(Call message) {
    try {
      return MessageCodec.decode(new WireReader(message.request()));
    } catch (WireFormatException failure) {
      throw new ControlException(
          ControlException.Code.INVALID_REQUEST, "malformed request: " + failure.getMessage());
    }
  }

  private void dispatchRequest(Message request, ActiveCall call) {
    String name = request.getClass().getSimpleName();
    Principal principal = call.key.principal();
    if (Stream.of(MessageCodec.getType(request.getClass()).senders())
        .noneMatch(principal::hasRole)) {
      throw new ControlException(
          ControlException.Code.PERMISSION_DENIED,
          "the role %s may not call %s".formatted(principal.role(), name));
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
    Peer peer;
    @Nullable Message answer;
    boolean isCached = true;

    ActiveCall(Peer peer, CallKey key) {
      this.peer = peer;
      this.key = key;
    }

    void fail(ControlException.Code code, String message) {
      sendAnswer(new CallFailure(key.callId(), code, message));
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
    public void reply(R reply) {
      call.sendAnswer(new CallReply(call.key.callId(), RecordCodec.of(replyType).encode(reply)));
    }

    @Override
    public void fail(ControlException.Code code, String message) {
      call.fail(code, message);
    }
  }
}
