package io.sealflow.storage.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.feed.FeedChunk.Range;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntrySpanTest {
  private static final LogEntry ENTRY =
      new LogEntry.Rows(
          BatchCodec.encode(Batch.of(170, Column.of(FieldType.INT64, new long[170]))));

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 60, 120, 400, 1200})
  void advancesTheLogsOfABacklogEvenly(int logCount) {
    Positions positions =
        new Positions(
            new LogGroup(LogGroup.Kind.SOURCE, 0),
            IntStream.range(0, logCount).toArray(),
            new long[logCount]);
    long[] limits = new long[logCount];
    Arrays.fill(limits, Long.MAX_VALUE);

    for (int spanNumber = 0; spanNumber < 500; spanNumber++) {
      EntrySpan span =
          EntrySpan.read(new EndlessLogs(), positions, limits, spanNumber, 1, Long.MAX_VALUE);
      span.getSpan()
          .getLogRanges()
          .forEach(range -> positions.offsets()[range.logIndex()] = range.toOffset());

      assertThat(span.getSpan().getEntryRanges(null))
          .hasSize(49)
          .isSortedAccordingTo(
              Comparator.comparing(Range::logIndex).thenComparing(Range::fromOffset));
      LongSummaryStatistics offsets = Arrays.stream(positions.offsets()).summaryStatistics();
      assertThat(offsets.getMax() - offsets.getMin()).isLessThanOrEqualTo(24);
    }
  }

  private static final class EndlessLogs implements CommittedLogs {
    @Override
    public LogEntry readCommitted(LogId log, long offset) {
      return ENTRY;
    }

    @Override
    public long getCommittedOffset(LogId log) {
      return Long.MAX_VALUE;
    }

    @Override
    public boolean isRecovering(LogId log) {
      return false;
    }
  }
}
