package io.sealflow.protocol.env;

import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.Principal;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** The handlers of a {@link Network}, behind the check of each message type's sender roles. */
public final class MessageDispatcher {
  private record Route(
      Principal.Role[] senderRoles, boolean allowsSinkReaders, BiConsumer<Peer, Message> handler) {}

  private final Map<Class<?>, Route> routes = new HashMap<>();

  /** Sets the only handler of {@code type}. */
  public <M extends Message> void setHandler(Class<M> type, BiConsumer<Peer, M> handler) {
    Route route =
        new Route(
            MessageCodec.getType(type).senders(),
            MessageCodec.getType(type).allowsSinkReaders(),
            (peer, message) -> handler.accept(peer, type.cast(message)));
    if (routes.putIfAbsent(type, route) != null) {
      throw new IllegalStateException(type.getName() + " already has a handler");
    }
  }

  /** Calls the handler, if any. Returns false if {@code sender} may not send {@code message}. */
  public boolean dispatch(Peer sender, Message message) {
    Route route = routes.get(message.getClass());
    if (route == null) {
      return true;
    }
    if (!sender.getPrincipal().canSend(route.senderRoles, route.allowsSinkReaders)) {
      return false;
    }
    route.handler().accept(sender, message);
    return true;
  }
}
