package io.sealflow.protocol.wire;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Encodes a message of any {@link MessageCatalog} as its feature level, its id and its components.
 */
public final class MessageCodec {
  private static final Map<Integer, Class<? extends Message>> CLASSES = new HashMap<>();
  private static final Map<Class<?>, Registration> REGISTRATIONS = new HashMap<>();

  private record Registration(MessageType type, int firstLevel) {}

  static {
    ServiceLoader.load(MessageCatalog.class, MessageCodec.class.getClassLoader()).stream()
        .forEach(provider -> registerCatalog(provider.type()));
  }

  private MessageCodec() {}

  /** Encodes {@code message} for another one, which carries it as bytes. */
  public static byte[] encode(Message message, int featureLevel) {
    WireWriter writer = new WireWriter().setRevision(featureLevel);
    encode(message, writer);
    return writer.toByteArray();
  }

  /** Encodes at the revision of {@code writer}. */
  public static void encode(Message message, WireWriter writer) {
    Registration registration = getRegistration(message.getClass());
    Revisions.requireLevel(registration.firstLevel, message.getClass(), writer);
    Revisions.writeLevel(writer);
    writer.writeUnsigned(registration.type.id());
    CodecFactory.getCodec(message.getClass()).write(message, writer);
  }

  /** Leaves the message's feature level as the revision of {@code reader}. */
  public static Message decode(WireReader reader) {
    Revisions.readLevel(reader);
    int id = reader.readBounded(Integer.MAX_VALUE);
    Class<? extends Message> messageClass = CLASSES.get(id);
    if (messageClass == null) {
      throw new WireFormatException("unknown message id " + id);
    }
    return (Message) Objects.requireNonNull(CodecFactory.getCodec(messageClass).read(reader));
  }

  public static MessageType getType(Class<? extends Message> messageClass) {
    return getRegistration(messageClass).type;
  }

  /** Returns the feature level that has added {@code messageClass}. */
  public static int getFirstLevel(Class<? extends Message> messageClass) {
    return getRegistration(messageClass).firstLevel;
  }

  private static Registration getRegistration(Class<? extends Message> messageClass) {
    Registration registration = REGISTRATIONS.get(messageClass);
    if (registration == null) {
      throw new IllegalArgumentException(messageClass.getName() + " is in no MessageCatalog");
    }
    return registration;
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
      REGISTRATIONS.put(nested, new Registration(type, Revisions.getFirstLevel(nested)));
    }
  }
}
