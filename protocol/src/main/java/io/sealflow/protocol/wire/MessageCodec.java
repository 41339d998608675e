package io.sealflow.protocol.wire;

import io.sealflow.protocol.bytes.WireFormatException;
import io.sealflow.protocol.bytes.WireReader;
import io.sealflow.protocol.bytes.WireWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.SortedMap;
import java.util.TreeMap;

/** Encodes a message of any {@link MessageCatalog} as its id and its components. */
public final class MessageCodec {
  private static final Map<Integer, Class<? extends Message>> CLASSES = new HashMap<>();
  private static final Map<Class<?>, MessageType> TYPES = new HashMap<>();

  static {
    ServiceLoader.load(MessageCatalog.class, MessageCodec.class.getClassLoader()).stream()
        .forEach(provider -> registerCatalog(provider.type()));
  }

  private MessageCodec() {}

  public static void encode(Message message, WireWriter writer) {
    writer.writeUnsigned(getType(message.getClass()).id());
    CodecFactory.getCodec(message.getClass()).write(message, writer);
  }

  public static Message decode(WireReader reader) {
    int id = reader.readBounded(Integer.MAX_VALUE);
    Class<? extends Message> messageClass = CLASSES.get(id);
    if (messageClass == null) {
      throw new WireFormatException("unknown message id " + id);
    }
    return (Message) Objects.requireNonNull(CodecFactory.getCodec(messageClass).read(reader));
  }

  public static MessageType getType(Class<? extends Message> messageClass) {
    MessageType type = TYPES.get(messageClass);
    if (type == null) {
      throw new IllegalArgumentException(messageClass.getName() + " is in no MessageCatalog");
    }
    return type;
  }

  /** Returns every known message class by its id. */
  public static SortedMap<Integer, Class<? extends Message>> getMessageClasses() {
    return Collections.unmodifiableSortedMap(new TreeMap<>(CLASSES));
  }

  private static void registerCatalog(Class<?> catalog) {
    for (Class<?> nested : catalog.getDeclaredClasses()) {
      MessageType type = nested.getAnnotation(MessageType.class);
      if (type == null) {
        continue;
      }
      Class<?> previous = CLASSES.put(type.id(), nested.asSubclass(Message.class));
      if (previous != null) {
        throw new IllegalStateException(
            previous.getName() + " and " + nested.getName() + " share the id " + type.id());
      }
      TYPES.put(nested, type);
    }
  }
}
