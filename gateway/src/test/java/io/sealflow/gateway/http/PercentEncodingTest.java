package io.sealflow.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.URLEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PercentEncodingTest {
  @ParameterizedTest
  @ValueSource(strings = {"Zoë", "東京", "💳", "a+b"})
  void encodedAndUnencodedBytesGiveTheSameText(String text) {
    String unencoded = new String(text.getBytes(UTF_8), ISO_8859_1);

    assertThat(PercentEncoding.decodePathSegment(unencoded)).isEqualTo(text);
    assertThat(PercentEncoding.decodePathSegment(URLEncoder.encode(text, UTF_8))).isEqualTo(text);
    assertThat(PercentEncoding.decodeParameter(URLEncoder.encode(text, UTF_8))).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Zo%EB", "Zoë", "%C3", "%ED%A0%80"})
  void refusesBytesThatAreNotUtf8(String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PercentEncoding.decodePathSegment(value))
        .withMessageContaining("is not UTF-8");
  }

  @Test
  void plusIsASpaceInAParameter() {
    assertThat(PercentEncoding.decodeParameter("a+b")).isEqualTo("a b");
  }
}
