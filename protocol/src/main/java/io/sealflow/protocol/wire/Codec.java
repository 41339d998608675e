package io.sealflow.protocol.wire;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of one type.
 *
 * @param layout a description that changes whenever the encoding does
 */
public record Codec(
    String layout,
    BiConsumer<@Nullable Object, WireWriter> encoder,
    Function<WireReader, @Nullable Object> decoder) {
  @SuppressWarnings("unchecked")
  public static <T> Codec of(
      String layout, BiConsumer<T, WireWriter> encoder, Function<WireReader, T> decoder) {
    return new Codec(
        layout,
        (BiConsumer<@Nullable Object, WireWriter>) (BiConsumer<?, ?>) encoder,
        (Function<WireReader, @Nullable Object>) (Function<?, ?>) decoder);
  }

  public void write(@Nullable Object value, WireWriter writer) {
    encoder.accept(value, writer);
  }

  public @Nullable Object read(WireReader reader) {
    return decoder.apply(reader);
  }
}
