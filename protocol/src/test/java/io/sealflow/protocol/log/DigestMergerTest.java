package io.sealflow.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the merger with a merge of one point for each event. */
class DigestMergerTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 1000, 1L << 40, Long.MAX_VALUE - 10_000_000})
  void keepsThePointsOfTheDefinition(long firstSequence) {
    SplittableRandom random = new SplittableRandom(firstSequence);
    EventDigests points = EventDigests.EMPTY;
    long nextSequence = firstSequence;
    for (int round = 0; round < 100; round++) {
      List<EntryDigests> entries = new ArrayList<>();
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        entries.add(createEntry(random, nextSequence));
        nextSequence += 1000;
      }
      long lastSequence = nextSequence + random.nextInt(3000);
      EventDigests all = points.appendEntries(entries);
      DigestMerger merger = new DigestMerger(points, lastSequence);

      RequestDigests requests = RequestDigests.EMPTY.addRequests(entries, merger);
      points = merger.build();

      assertThat(points).isEqualTo(mergeRanges(all, lastSequence));
      IntStream requestIndexes =
          entries.stream()
              .flatMapToLong(entry -> LongStream.of(entry.requestStarts()))
              .mapToInt(start -> all.findRange(start) - 1)
              .filter(index -> index >= 0);
      assertThat(requests.decodePoints()).isEqualTo(selectPoints(all, requestIndexes.distinct()));
    }
  }

  /** Uses some of the 1,000 sequence numbers from {@code first} on. */
  private static EntryDigests createEntry(SplittableRandom random, long first) {
    long[] ranges = drawSequences(random, first, 2 * random.nextInt(4));
    int eventCount = 0;
    for (int index = 0; index < ranges.length; index += 2) {
      eventCount += (int) (ranges[index + 1] - ranges[index] + 1);
    }
    byte[] hashes = new byte[Integer.BYTES * eventCount];
    random.nextBytes(hashes);
    return new EntryDigests(
        ranges, hashes, drawSequences(random, first, random.nextInt(9)), 1, 0, 0);
  }

  private static long[] drawSequences(SplittableRandom random, long first, int count) {
    return random.longs(first, first + 1000).distinct().limit(count).sorted().toArray();
  }

  private static EventDigests mergeRanges(EventDigests points, long lastSequence) {
    List<Integer> kept = new ArrayList<>();
    for (int index = 0; index < points.size(); index++) {
      if (index == 0 || index == points.size() - 1) {
        kept.add(index);
        continue;
      }
      long previous = points.getSequence(kept.get(kept.size() - 1));
      long next = points.getSequence(index + 1);
      if (next - previous > Math.min(previous - points.getSequence(0), lastSequence - next) / 16) {
        kept.add(index);
      }
    }
    return selectPoints(points, kept.stream().mapToInt(Integer::intValue));
  }

  private static EventDigests selectPoints(EventDigests points, IntStream indexStream) {
    int[] indexes = indexStream.toArray();
    return new EventDigests(
        IntStream.of(indexes).mapToLong(points::getSequence).toArray(),
        IntStream.of(indexes).mapToLong(points::getSum).toArray());
  }
}
