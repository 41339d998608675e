package io.sealflow.protocol.wire;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.util.Objects;

/**
 * Encodes a record, or a sealed interface of records, as its components in declaration order.
 * Components may be boolean, int, long, double, their boxes, Number, String, byte[], int[], long[],
 * SealMap, enums, records, sealed interfaces, and List, Set or Map of these; each may be {@code
 * Nullable}. Enum constants and permitted types are identified by their position.
 *
 * <p>Methods without a revision use the layouts of {@link WireWriter#BASE_REVISION}, so those types
 * can only gain constants and permitted types.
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

  /** Encodes a value for a format that stores {@code revision} elsewhere. */
  public byte[] encode(T value, int revision) {
    WireWriter writer = new WireWriter().setRevision(revision);
    encode(value, writer);
    return writer.toByteArray();
  }

  /** Encodes {@code featureLevel}, and then the value at that level. */
  public byte[] encodeWithLevel(T value, int featureLevel) {
    WireWriter writer = new WireWriter().setRevision(featureLevel);
    Revisions.writeLevel(writer);
    encode(value, writer);
    return writer.toByteArray();
  }

  /** Decodes the result of {@link #encodeWithLevel}. */
  public T decodeWithLevel(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    Revisions.readLevel(reader);
    return decodeRemaining(reader);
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
    return decodeRemaining(new WireReader(bytes));
  }

  /** Decodes a value of {@code revision} that fills {@code bytes}. */
  public T decode(byte[] bytes, int revision) {
    WireReader reader = new WireReader(bytes);
    reader.setRevision(revision);
    return decodeRemaining(reader);
  }

  private T decodeRemaining(WireReader reader) {
    T value = decode(reader);
    if (reader.hasRemaining()) {
      throw new WireFormatException(
          reader.getRemaining() + " bytes follow the end of a " + type.getSimpleName());
    }
    return value;
  }

  /** Returns a description that changes whenever the encoding does. */
  public String getLayout() {
    return getLayout(SoftwareRelease.CURRENT.maxLevel());
  }

  /** Returns the description of the encoding at {@code featureLevel}. */
  public String getLayout(int featureLevel) {
    return Revisions.selectLayout(codec.layout(), featureLevel);
  }
}
