package io.sealflow.model.text;

import java.io.BufferedReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Opens files and streams of text, and describes those that are not text. */
public final class TextInput {
  public static final String NOT_UTF_8 = "the text is not UTF-8; save it in that encoding";

  private static final int GZIP_FIRST_BYTE = 0x1f;
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private TextInput() {}

  /** Returns why an input that starts with {@code firstByte} cannot be read, or null. */
  public static @Nullable String describeCompression(int firstByte) {
    return firstByte == GZIP_FIRST_BYTE
        ? "the data is compressed with gzip; decompress it, as with gunzip"
        : null;
  }

  public static void skipByteOrderMark(BufferedReader reader) throws IOException {
    reader.mark(1);
    if (reader.read() != BYTE_ORDER_MARK) {
      reader.reset();
    }
  }
}
