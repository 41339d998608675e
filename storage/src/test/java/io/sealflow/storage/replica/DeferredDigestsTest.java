package io.sealflow.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.log.EntryDigests;
import io.sealflow.protocol.log.EventDigests;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.RecentDigests;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the digests that are applied in batches with the sum at each event. */
class DeferredDigestsTest {
  private static final long[] NO_SEQUENCES = {};

  private final List<LogEntry> entries = new ArrayList<>();
  private long nextSequence;

  @ParameterizedTest
  @ValueSource(ints = {3, 200, 3000})
  void keepsTheDigestsOfTheCheckpointAndOfTheTail(int maxEventCount) {
    SplittableRandom random = new SplittableRandom(maxEventCount);
    DeferredDigests digests = new DeferredDigests(0, ProducerState.INITIAL);
    int committedOffset = 0;
    for (int round = 0; round < 8; round++) {
      for (int count = random.nextInt(1, 200); count > 0; count--) {
        entries.add(createEntry(random, maxEventCount));
        digests.addEntry(entries.getLast());
        if (round % 3 != 2) {
          committedOffset = Math.max(committedOffset, entries.size() - random.nextInt(4));
          digests.applyFullBatches(committedOffset);
        }
      }

      assertDigests(digests.addTailDigests(ProducerState.INITIAL), entries.size());
      assertDigests(
          digests.addCommittedDigests(ProducerState.INITIAL, committedOffset), committedOffset);
    }
  }

  private void assertDigests(ProducerState state, int endOffset) {
    List<EntryDigests> saved = new ArrayList<>();
    for (LogEntry entry : entries.subList(0, endOffset)) {
      if (entry instanceof LogEntry.Events events) {
        saved.add(events.digests());
      }
    }
    // The index of an exact point is its sequence number.
    EventDigests exact = EventDigests.EMPTY.appendEntries(saved);
    EventDigests actual = state.getAllDigests();
    assertThat(actual.sums())
        .containsExactly(
            LongStream.of(actual.sequences()).map(point -> exact.getSum((int) point)).toArray());
    assertThat(actual.getSequence(actual.size() - 1)).isEqualTo(exact.size() - 1);
    int recentCount = Math.min(exact.size(), RecentDigests.MIN_EVENT_COUNT);
    assertThat(state.recentDigests().eventCount()).isGreaterThanOrEqualTo(recentCount);
    assertThat(state.recentDigests().countMergeableEntries(getAcknowledgedSequence(saved)))
        .isZero();
    for (EntryDigests request : saved.subList(Math.max(1, saved.size() - 256), saved.size())) {
      assertThat(actual.sequences()).contains(request.requestStarts()[0] - 1);
    }
  }

  private static long getAcknowledgedSequence(List<EntryDigests> saved) {
    return saved.getLast().acknowledgedSequence();
  }

  private LogEntry createEntry(SplittableRandom random, int maxEventCount) {
    if (random.nextInt(10) == 0) {
      return new LogEntry.Mark(SealMap.ofAllKeys(nextSequence));
    }
    long first = nextSequence;
    byte[] hashes = new byte[Integer.BYTES * random.nextInt(1, maxEventCount + 1)];
    random.nextBytes(hashes);
    nextSequence += hashes.length / Integer.BYTES;
    long last = nextSequence - 1;
    return new LogEntry.Events(
        first,
        last,
        NO_SEQUENCES,
        NO_SEQUENCES,
        new byte[0],
        new EntryDigests(new long[] {first, last}, hashes, new long[] {first}, 1, 0, first - 1));
  }
}
