package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.memory.HeapSpace;
import java.io.ByteArrayInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the state in one slot, with the columns of {@link StoredWords}. Numbers are varints.
 *
 * <pre>
 * value:  word... object...
 * object: 0 | (byteCount + 1) byte...
 * </pre>
 */
final class SlotCodec {
  private final SlotStore store;
  private final int[] words;
  private final long[] masks;
  private final List<Codec<Object>> codecs;
  private final boolean hasUserCodec;

  SlotCodec(List<NamedTable> sharers) {
    store = sharers.getFirst().table().getStore();
    List<Map.Entry<Integer, Long>> columns =
        StoredWords.assignColumns(sharers).stream()
            .flatMap(component -> component.getMasks().entrySet().stream())
            .toList();
    words =
        columns.stream()
            .mapToInt(column -> store.format.keyWordCount() + column.getKey())
            .toArray();
    masks = columns.stream().mapToLong(Map.Entry::getValue).toArray();
    codecs = sharers.getFirst().layout().getCodecs();
    hasUserCodec = sharers.stream().anyMatch(named -> named.layout().hasUserCodec());
  }

  boolean hasUserCodec() {
    return hasUserCodec;
  }

  int getWordCount() {
    return words.length;
  }

  /** Replaces the contents of {@code output} by the state in {@code slot}. */
  void encodeSlot(int slot, WireWriter output) {
    output.reset();
    long[] page = store.getPage(slot);
    int offset = store.getOffset(slot);
    for (int column = 0; column < words.length; column++) {
      output.writeSigned(page[offset + words[column]] & masks[column]);
    }
    for (int index = 0; index < codecs.size(); index++) {
      Object value = store.getObject(slot, index);
      if (value == null) {
        output.writeByte(0);
      } else {
        byte[] bytes = encodeObject(codecs.get(index), value);
        output.writeUnsigned(bytes.length + 1L);
        output.writeRaw(bytes, 0, bytes.length);
      }
    }
  }

  /** Sets the state of the new {@code slot}; see {@link StateInput} for {@code sharedStrings}. */
  void decodeSlot(byte[] value, int slot, Map<String, String> sharedStrings) {
    HeapSpace.requireFreeBytes(value.length, "to be loaded");
    WireReader input = new WireReader(value);
    long[] page = store.getPage(slot);
    int offset = store.getOffset(slot);
    for (int word : words) {
      page[offset + word] |= input.readSigned();
    }
    try {
      for (int index = 0; index < codecs.size(); index++) {
        InputStream bytes = openObject(input, value);
        if (bytes != null) {
          int encodedBytes = bytes.available();
          store.setObject(
              slot,
              index,
              new StateInput(bytes, sharedStrings).readObject(codecs.get(index), "state"));
          if (hasUserCodec) {
            store.largeObjects.recordSize(slot, index, encodedBytes);
          }
        }
      }
    } catch (IOException exception) {
      throw new IllegalStateException("the state cannot be decoded: " + exception, exception);
    }
  }

  /**
   * Returns the next object of {@code input}, which reads {@code value}, or null if it is absent.
   */
  static @Nullable InputStream openObject(WireReader input, byte[] value) {
    int byteCount = (int) input.readUnsigned() - 1;
    return byteCount < 0 ? null : new ByteArrayInputStream(value, input.skip(byteCount), byteCount);
  }

  private static byte[] encodeObject(Codec<Object> codec, Object value) {
    EncodingBuffer bytes = new EncodingBuffer();
    try {
      codec.write(value, new DataOutputStream(bytes));
    } catch (IOException | UncheckedIOException exception) {
      throw new IllegalStateException("the state cannot be encoded: " + exception, exception);
    }
    return bytes.toByteArray();
  }
}
