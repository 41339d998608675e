package io.sealflow.protocol.wire;

import io.sealflow.protocol.bytes.WireFormatException;
import io.sealflow.protocol.bytes.WireReader;
import io.sealflow.protocol.bytes.WireWriter;
import java.util.Objects;

/**
 * Encodes a record, or a sealed interface of records, as its components in declaration order.
 * Components may be boolean, int, long, double, their boxes, Number, String, byte[], int[], long[],
 * SealMap, enums, records, sealed interfaces, and List, Set or Map of these; each may be {@code
 * Nullable}. Enum constants and permitted types are identified by their position.
 */
public final class RecordCodec<T> {
  private final Class<T> type;
  private final Codec codec;

  private RecordCodec(Class<T> type) {
    this.type = type;
    codec = CodecFactory.getCodec(type);
  }

  public static <T> RecordCodec<T> of(Class<T> type) {
    return new RecordCodec<>(type);
  }

  public void encode(T value, WireWriter writer) {
    codec.write(value, writer);
  }

  public byte[] encode(T value) {
    WireWriter writer = new WireWriter();
    encode(value, writer);
    return writer.toByteArray();
  }

  public T decode(WireReader reader) {
    return type.cast(Objects.requireNonNull(codec.read(reader)));
  }

  /**
   * Decodes a value that lacks the components whose {@link SinceRevision} exceeds {@code revision}.
   */
  public T decode(WireReader reader, int revision) {
    reader.setRevision(revision);
    return decode(reader);
  }

  /** Decodes a value that fills {@code bytes}. */
  public T decode(byte[] bytes) {
    return decode(bytes, Integer.MAX_VALUE);
  }

  /** Decodes a value of {@code revision} that fills {@code bytes}. */
  public T decode(byte[] bytes, int revision) {
    WireReader reader = new WireReader(bytes);
    T value = decode(reader, revision);
    if (reader.hasRemaining()) {
      throw new WireFormatException(
          reader.getRemaining() + " bytes follow the end of a " + type.getSimpleName());
    }
    return value;
  }

  /** Returns a description that changes whenever the encoding does. */
  public String getLayout() {
    return codec.layout();
  }
}
