package io.sealflow.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Decodes the parts of a request line, which has one character for each received byte. */
final class PercentEncoding {
  private PercentEncoding() {}

  static String decodePathSegment(String segment) {
    return decodeParameter(segment.replace("+", "%2B"));
  }

  /** Throws {@link IllegalArgumentException} unless the bytes of {@code value} are UTF-8. */
  static String decodeParameter(String value) {
    byte[] bytes = URLDecoder.decode(value, ISO_8859_1).getBytes(ISO_8859_1);
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException exception) {
      throw new IllegalArgumentException("'" + value + "' in the URL is not UTF-8", exception);
    }
  }
}
