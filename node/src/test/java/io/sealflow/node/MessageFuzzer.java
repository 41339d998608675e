package io.sealflow.node;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Makes messages from random bytes, and by mutating the bytes of recorded messages. */
final class MessageFuzzer {
  private static final long[] BOUNDARY_VALUES = {
    -1, -2, Long.MIN_VALUE, Long.MAX_VALUE, Integer.MIN_VALUE, Integer.MAX_VALUE, 1 << 29, 1000
  };
  private static final int RANDOM_TOKEN_COUNT = 60;

  private final RandomGenerator random;
  private final List<Integer> messageIds = List.copyOf(MessageCodec.getMessageClasses().keySet());
  private final Map<Class<?>, List<byte[]>> recorded = new LinkedHashMap<>();

  MessageFuzzer(RandomGenerator random) {
    this.random = random;
  }

  static byte[] encodeMessage(Message message) {
    WireWriter writer = createWriter();
    MessageCodec.encode(message, writer);
    return writer.toByteArray();
  }

  private static WireWriter createWriter() {
    return new WireWriter().setRevision(SoftwareRelease.CURRENT.maxLevel());
  }

  /** Records {@code message}, or the request that it carries. */
  void recordMessage(Message message) {
    Message content =
        message instanceof Call call
            ? MessageCodec.decode(new WireReader(call.request()))
            : message;
    recorded
        .computeIfAbsent(content.getClass(), _ -> new ArrayList<>())
        .add(encodeMessage(content));
  }

  /** Returns a message. Any refusal other than a {@link WireFormatException} fails the test. */
  Message createMessage() {
    while (true) {
      byte[] bytes = random.nextInt(4) == 0 ? createRandomBytes() : mutateRecordedBytes();
      try {
        return MessageCodec.decode(new WireReader(bytes));
      } catch (WireFormatException refused) {
        // The decoder has done its job; try other bytes.
      }
    }
  }

  private byte[] createRandomBytes() {
    WireWriter writer = createWriter();
    writer.writeByte(writer.getRevision());
    writer.writeUnsigned(pickElement(messageIds));
    for (int index = 0; index < RANDOM_TOKEN_COUNT; index++) {
      writeToken(writer);
    }
    return writer.toByteArray();
  }

  private byte[] mutateRecordedBytes() {
    byte[] bytes = pickElement(pickElement(List.copyOf(recorded.values())));
    for (int count = random.nextInt(4); count > 0; count--) {
      // Most fields precede the bulk data of a message.
      int limit = random.nextBoolean() ? bytes.length : Math.min(bytes.length, 32);
      int position = random.nextInt(limit);
      WireWriter writer = createWriter();
      for (int index = 0; index < bytes.length; index++) {
        if (index == position) {
          writeToken(writer);
        } else {
          writer.writeByte(bytes[index]);
        }
      }
      bytes = writer.toByteArray();
    }
    return bytes;
  }

  private void writeToken(WireWriter writer) {
    switch (random.nextInt(8)) {
      case 0 -> writer.writeSigned(BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]);
      case 1 -> writer.writeByte(random.nextInt(256));
      default -> writer.writeByte(random.nextInt(5));
    }
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
