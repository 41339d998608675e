package io.sealflow.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.columnar.bytes.WireFormatException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A later release's types at the feature level of an earlier one. */
class FeatureLevelCodecTest {
  private enum OldKind {
    FIRST
  }

  private enum NewKind {
    FIRST,
    @SinceRevision(5)
    SECOND
  }

  private record OldRecord(long id, OldKind kind) {}

  private record NewRecord(
      long id,
      @SinceRevision(5) List<String> names,
      NewKind kind,
      @SinceRevision(value = 5, isOptional = true) long statistic) {}

  private static final RecordCodec<OldRecord> OLD = RecordCodec.of(OldRecord.class);
  private static final RecordCodec<NewRecord> NEW = RecordCodec.of(NewRecord.class);

  @Test
  void theEarlierLevelHasTheEarlierBytesAndLayout() {
    byte[] bytes = NEW.encode(new NewRecord(7, List.of(), NewKind.FIRST, 9), 4);

    assertThat(bytes).isEqualTo(OLD.encode(new OldRecord(7, OldKind.FIRST), 4));
    assertThat(NEW.decode(bytes, 4)).isEqualTo(new NewRecord(7, List.of(), NewKind.FIRST, 0));
    assertThat(NEW.getLayout(4)).isEqualTo(OLD.getLayout(4)).isNotEqualTo(NEW.getLayout(5));
  }

  @Test
  void aValueThatTheEarlierLevelWouldLoseNeedsTheLaterOne() {
    for (NewRecord value :
        List.of(
            new NewRecord(7, List.of("name"), NewKind.FIRST, 9),
            new NewRecord(7, List.of(), NewKind.SECOND, 9))) {
      assertThatThrownBy(() -> NEW.encode(value, 4))
          .isInstanceOf(FeatureLevelException.class)
          .hasMessageContaining("needs the feature level 5");
      assertThat(NEW.decode(NEW.encode(value, 5), 5)).isEqualTo(value);
    }
  }

  @Test
  void dataOfAnUnknownLevelIsRefused() {
    int level = SoftwareRelease.CURRENT.maxLevel() + 1;
    byte[] bytes = OLD.encodeWithLevel(new OldRecord(7, OldKind.FIRST), level);

    assertThatThrownBy(() -> OLD.decodeWithLevel(bytes))
        .isInstanceOf(WireFormatException.class)
        .hasMessageContaining("feature level " + level);
  }
}
