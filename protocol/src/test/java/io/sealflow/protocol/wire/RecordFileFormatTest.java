package io.sealflow.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RecordFileFormatTest {
  private record Sample(String name, long count) {}

  private static final Sample SAMPLE = new Sample("name", 300);
  private static final RecordFileFormat<Sample> FORMAT = new RecordFileFormat<>(Sample.class, 1);

  @Test
  void everyFlippedBitAndEveryTruncationCountsAsDamage() {
    byte[] bytes = FORMAT.encode(SAMPLE);
    assertThat(FORMAT.decode(bytes, "file")).isEqualTo(SAMPLE);
    for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
      byte[] damaged = bytes.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(FORMAT.decode(damaged, "file")).isNull();
      assertThat(FORMAT.decode(Arrays.copyOf(bytes, bit / Byte.SIZE), "file")).isNull();
    }
  }

  @Test
  void intactFileOfAnotherVersionIsRefused() {
    byte[] bytes = new RecordFileFormat<>(Sample.class, 2).encode(SAMPLE);
    assertThatThrownBy(() -> FORMAT.decode(bytes, "file"))
        .hasMessageStartingWith("file has format version 2");
  }
}
