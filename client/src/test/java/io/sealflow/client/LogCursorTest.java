package io.sealflow.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.Truncation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogCursorTest {
  private static final LogGroup GROUP = new LogGroup(LogGroup.Kind.OUTPUT, 0);

  /** The entries below 5 are unknown, and those from 5 to 9 were markers. */
  @ParameterizedTest
  @CsvSource({"5, 2, 5", "7, 4, 3", "4, 2, 0", "7, 5, 0"})
  void onlyMarkersAfterAnUnknownPrefixAreSkipped(
      long offset, long lastRowsOffset, long expectedCount) {
    ClusterMetadata metadata = new ClusterMetadata();
    Truncation truncation =
        new Truncation(GROUP, new long[] {10}, 0, List.of(RecordEnd.ofUnknownPrefix(5)), 0);
    metadata.applyDelta(1, new MetadataDelta(List.of(truncation), List.of(), null, 0));
    LogCursor cursor = new LogCursor(offset, 0, offset - lastRowsOffset, 1);

    assertThat(cursor.countDeletedMarkers(metadata, GROUP.getLog(0))).isEqualTo(expectedCount);
  }
}
