package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class JdkReleaseTest {
  @Test
  void acceptsEveryUpdateOfOnlyOneFeatureRelease() {
    JdkRelease.requireSupportedVersion(Runtime.Version.parse("25"));
    JdkRelease.requireSupportedVersion(Runtime.Version.parse("25.0.9+7"));

    assertThatThrownBy(() -> JdkRelease.requireSupportedVersion(Runtime.Version.parse("26.0.1")))
        .hasMessageContainingAll("needs JDK 25", "JDK 26.0.1", "Unicode");
  }

  @Test
  void unicodeTablesAreThoseOfCommittedOutput() {
    CRC32C checksum = new CRC32C();
    for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
      String text = Character.toString(codePoint);
      String properties =
          text.toLowerCase(Locale.ROOT)
              + text.toUpperCase(Locale.ROOT)
              + Character.getType(codePoint);
      checksum.update(properties.getBytes(StandardCharsets.UTF_8));
    }

    assertThat(checksum.getValue()).isEqualTo(1354066721L);
  }
}
