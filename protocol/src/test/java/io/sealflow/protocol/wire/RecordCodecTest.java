package io.sealflow.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.seal.SealMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  private record Sample(
      long number,
      double ratio,
      @Nullable String absent,
      Set<FieldType> types,
      Map<String, List<Field>> fields,
      List<LogEntry> entries) {}

  private static final RecordCodec<Sample> CODEC = RecordCodec.of(Sample.class);
  private static final Sample SAMPLE =
      new Sample(
          Long.MIN_VALUE,
          -0.5,
          null,
          Set.of(FieldType.BOOL),
          Map.of("é", List.of(new Field("x", FieldType.INT64, true, -1L, 2.5))),
          List.of(new LogEntry.Mark(SealMap.FULL), new LogEntry.StepComplete(7)));

  @Test
  void decodesWhatItEncoded() {
    assertThat(CODEC.decode(CODEC.encode(SAMPLE))).isEqualTo(SAMPLE);
  }

  @Test
  void refusesEveryOtherLength() {
    byte[] bytes = CODEC.encode(SAMPLE);
    for (int length = 0; length < bytes.length + 3; length++) {
      byte[] resized = Arrays.copyOf(bytes, length);
      if (length != bytes.length) {
        assertThatThrownBy(() -> CODEC.decode(resized)).isInstanceOf(WireFormatException.class);
      }
    }
  }
}
