package io.sealflow.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LegacyDigestsTest {
  private static final long[] NONE = {};

  @Test
  void keepsEveryPointOfAnEarlierReleaseWhenLaterEventsAreMerged() {
    EventDigests points =
        new EventDigests(
            LongStream.range(0, 300).toArray(), LongStream.rangeClosed(1, 300).toArray());
    ProducerState state =
        ProducerState.INITIAL
            .apply(new LogEntry.Events(0, 299, NONE, NONE, new byte[0]))
            .apply(new LogEntry.Digests(points));

    for (long first = 300; first < 10_000; first += 1000) {
      long last = first + 999;
      EntryDigests digests =
          new EntryDigests(
              new long[] {first, last}, new byte[4000], new long[] {first}, 1, 0, first - 1);
      state = state.apply(new LogEntry.Events(first, last, NONE, NONE, new byte[0], digests));
    }

    assertThat(state.digests().size()).isLessThan(300);
    assertThat(state.getAllDigests().sequences()).startsWith(points.sequences());
    assertThat(state.getAllDigests().sums()).startsWith(points.sums());
  }
}
