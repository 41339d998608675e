package io.sealflow.protocol.wire;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The encodings of the types that are not composed of other types. */
public final class ScalarCodecs {
  private static final long[] NO_LONGS = {};
  private static final Map<Class<?>, Codec> CODECS = new HashMap<>();

  static {
    register(
        Codec.<Boolean>of("bool", ScalarCodecs::writeBoolean, ScalarCodecs::readBoolean),
        boolean.class,
        Boolean.class);
    register(
        Codec.<Integer>of("int", (value, out) -> out.writeSigned(value), ScalarCodecs::readInt),
        int.class,
        Integer.class);
    register(
        Codec.<Long>of("long", (value, out) -> out.writeSigned(value), WireReader::readSigned),
        long.class,
        Long.class);
    register(
        Codec.of("double", ScalarCodecs::writeDouble, ScalarCodecs::readDouble),
        double.class,
        Double.class);
    register(Codec.of("number", ScalarCodecs::writeNumber, ScalarCodecs::readNumber), Number.class);
    register(
        Codec.<String>of("string", (value, out) -> out.writeString(value), WireReader::readString),
        String.class);
    register(
        Codec.<byte[]>of("bytes", (value, out) -> out.writeBytes(value), WireReader::readBytes),
        byte[].class);
    register(Codec.of("[int]", ScalarCodecs::writeInts, ScalarCodecs::readInts), int[].class);
    register(Codec.of("[long]", ScalarCodecs::writeLongs, ScalarCodecs::readLongs), long[].class);
  }

  private ScalarCodecs() {}

  static @Nullable Codec findCodec(Class<?> type) {
    return CODECS.get(type);
  }

  private static void register(Codec codec, Class<?>... types) {
    for (Class<?> type : types) {
      CODECS.put(type, codec);
    }
  }

  public static void writeBoolean(boolean value, WireWriter writer) {
    writer.writeByte(value ? 1 : 0);
  }

  public static boolean readBoolean(WireReader reader) {
    return reader.readBounded(1) == 1;
  }

  public static int readInt(WireReader reader) {
    long value = reader.readSigned();
    if (value != (int) value) {
      throw new WireFormatException("the value " + value + " exceeds 32 bits");
    }
    return (int) value;
  }

  private static void writeDouble(Double value, WireWriter writer) {
    writer.writeUnsigned(Double.doubleToLongBits(value));
  }

  private static Double readDouble(WireReader reader) {
    return Double.longBitsToDouble(reader.readUnsigned());
  }

  private static void writeNumber(Number value, WireWriter writer) {
    writer.writeByte(value instanceof Double ? 1 : 0);
    if (value instanceof Double number) {
      writeDouble(number, writer);
    } else {
      writer.writeSigned(value.longValue());
    }
  }

  private static Number readNumber(WireReader reader) {
    if (reader.readBounded(1) == 1) {
      return readDouble(reader);
    }
    return reader.readSigned();
  }

  private static void writeInts(int[] values, WireWriter writer) {
    writer.writeUnsigned(values.length);
    for (int value : values) {
      writer.writeSigned(value);
    }
  }

  private static int[] readInts(WireReader reader) {
    int[] values = new int[reader.readCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] = readInt(reader);
    }
    return values;
  }

  public static void writeLongs(long[] values, WireWriter writer) {
    writer.writeUnsigned(values.length);
    for (long value : values) {
      writer.writeSigned(value);
    }
  }

  public static long[] readLongs(WireReader reader) {
    int count = reader.readCount();
    long[] values = count == 0 ? NO_LONGS : new long[count];
    for (int index = 0; index < values.length; index++) {
      values[index] = reader.readSigned();
    }
    return values;
  }
}
