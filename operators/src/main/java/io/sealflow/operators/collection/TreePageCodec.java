package io.sealflow.operators.collection;

import io.sealflow.api.Codec;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.ValidatingCodec;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/**
 * Stores the pages of one map or list slot. A restore tests their entries against the component's
 * codecs, because another jar may have written them.
 */
public final class TreePageCodec implements ValidatingCodec<byte[]> {
  private final String slotName;
  private final Codec<?> keyCodec;
  private final Codec<?> valueCodec;

  /** The {@code keyCodec} of a list is {@link Codec#LONG}. */
  public TreePageCodec(String slotName, Codec<?> keyCodec, Codec<?> valueCodec) {
    this.slotName = slotName;
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
  }

  /** Adds an object for a page to {@code layout}, and returns its index. */
  public int addPageObject(StateLayout layout, String name) {
    if (hasUserCodec()) {
      layout.declareUserCodec();
    }
    return layout.addObject(name, this);
  }

  @Override
  public void write(byte[] page, DataOutput output) throws IOException {
    output.writeInt(page.length);
    output.write(page);
  }

  @Override
  public byte[] read(DataInput input) throws IOException {
    byte[] page = new byte[input.readInt()];
    input.readFully(page);
    return page;
  }

  @Override
  public void validateValue(byte[] bytes) {
    TreePage page = new TreePage(bytes);
    int entryCount = hasUserCodec() && page.getLevel() == 0 ? page.getEntryCount() : 0;
    for (int index = 0; index < entryCount; index++) {
      Encodings.decodeValue(valueCodec, page.getValue(index));
      byte[] key = page.getKey(index);
      if (!Arrays.equals(key, encodeAgain(keyCodec, key))) {
        throw new IllegalStateException(
            "the key codec of the %s encodes a stored key differently, so the map would not find it"
                .formatted(slotName));
      }
    }
  }

  private static <T> byte[] encodeAgain(Codec<T> codec, byte[] bytes) {
    return Encodings.encodeValue(codec, Encodings.decodeValue(codec, bytes));
  }

  private boolean hasUserCodec() {
    return !isBuiltIn(keyCodec) || !isBuiltIn(valueCodec);
  }

  private static boolean isBuiltIn(Codec<?> codec) {
    return codec.equals(Codec.LONG) || codec.equals(Codec.STRING);
  }
}
