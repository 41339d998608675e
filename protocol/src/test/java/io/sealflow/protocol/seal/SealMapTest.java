package io.sealflow.protocol.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.wire.RecordCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SealMapTest {
  private static final RecordCodec<SealMap> CODEC = RecordCodec.of(SealMap.class);

  @Test
  void agreesWithOneTimePerNumericKey() {
    checkAgainstArrays(
        LongStream.of(Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1, 2, 3, 900, Long.MAX_VALUE)
            .mapToObj(SealKey::of)
            .toList());
  }

  @Test
  void agreesWithOneTimePerCompositeKey() {
    List<SealKey> keys = new ArrayList<>();
    for (String text : List.of("", "\0", "a", "campaig", "campaign", "campaign-1", "z", "é")) {
      keys.add(SealKey.ofValues(List.of(text, false)));
      keys.add(SealKey.ofValues(List.of(text, true)));
    }
    assertThat(keys).isSorted().doesNotHaveDuplicates();
    checkAgainstArrays(keys);
  }

  @Test
  void upperBoundOfAPrefixIncludesExactlyItsKeys() {
    List<List<?>> domains =
        List.of(
            List.of("", "c", "c\0", "campaig", "campaign", "\udbff\udfff"),
            List.of(false, true),
            List.of(Long.MIN_VALUE, 0L, Long.MAX_VALUE),
            List.of(-1.0, Double.NaN));
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      List<Object> last = new ArrayList<>();
      List<Object> key = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        List<?> domain = domains.get(random.nextInt(domains.size()));
        last.add(domain.get(random.nextInt(domain.size())));
        key.add(domain.get(random.nextInt(domain.size())));
      }
      int valueCount = 1 + random.nextInt(3);
      SealKey prefix = SealKey.ofValues(last.subList(0, valueCount));
      SealKey completeKey = SealKey.ofValues(key);
      SealKey completeBound = SealKey.ofValues(last);
      int order = SealKey.ofValues(key.subList(0, valueCount)).compareTo(prefix);
      List<KeyRange> ranges =
          List.of(
              new KeyRange(SealKey.of(Long.MIN_VALUE), prefix),
              KeyRange.of(prefix),
              new KeyRange(completeBound, prefix));

      for (int keyFieldCount : new int[] {3, KeyRange.UNKNOWN_FIELD_COUNT}) {
        assertThat(ranges)
            .map(
                range ->
                    SealMap.ofRanges(
                        List.of(range, KeyRange.of(completeBound)), keyFieldCount, 1000))
            .map(region -> region.getTime(completeKey) == 1000)
            .as("key %s, bound %s", key, last.subList(0, valueCount))
            .containsExactly(
                order <= 0, order == 0, order == 0 && completeKey.compareTo(completeBound) >= 0);
      }
    }
  }

  @Test
  void encodesScatteredKeysInUnderTwoBytesEach() {
    List<KeyRange> merchants = new ArrayList<>();
    LongStream.rangeClosed(1, 300_000).forEach(key -> merchants.add(KeyRange.of(key, key)));
    Collections.shuffle(merchants, new Random(1));
    SealMap sealed = SealMap.EMPTY;
    long byteCount = 0;
    for (int start = 0; start < merchants.size(); start += 1000) {
      byte[] mark =
          CODEC.encode(SealMap.ofRanges(merchants.subList(start, start + 1000), 3_600_000));
      byteCount += mark.length;
      sealed = sealed.union(CODEC.decode(mark));
    }
    assertThat(sealed).isEqualTo(SealMap.ofRanges(List.of(KeyRange.of(1, 300_000)), 3_600_000));
    assertThat(byteCount / 300_000.0).isLessThan(1.5);
  }

  /** Maps are derived from earlier ones, so that they have many blocks and share some. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeMapsAgreeWithOneTimePerKey(boolean hasStringKeys) {
    List<SealKey> keys =
        LongStream.range(0, 3000)
            .mapToObj(
                key ->
                    hasStringKeys
                        ? SealKey.ofValues(List.of("order-%06d".formatted(key)))
                        : SealKey.of(key))
            .toList();
    Random random = new Random(3);
    List<SealMap> maps = new ArrayList<>(List.of(SealMap.EMPTY, SealMap.ofAllKeys(1)));
    for (int round = 0; round < 400; round++) {
      SealMap left = maps.get(maps.size() - 1 - random.nextInt(Math.min(maps.size(), 6)));
      SealMap right =
          random.nextBoolean()
              ? maps.get(random.nextInt(maps.size()))
              : createScatteredMap(random, keys);
      SealMap union = left.union(right);
      SealMap reduced = left.omitKnown(right);
      checkTimes(keys, union, key -> Math.max(left.getTime(key), right.getTime(key)));
      checkTimes(
          keys, left.intersect(right), key -> Math.min(left.getTime(key), right.getTime(key)));
      checkTimes(
          keys,
          left.getAdvanceOver(right),
          key -> left.getTime(key) > right.getTime(key) ? left.getTime(key) : SealMap.OPEN);
      checkTimes(
          keys,
          left.roundDown(2),
          key -> left.getTime(key) == SealMap.CLOSED ? SealMap.CLOSED : left.getTime(key) & -2);
      assertThat(left.covers(reduced)).isTrue();
      assertThat(reduced.union(right)).isEqualTo(union);
      assertThat(reduced.getIntervalCount()).isLessThanOrEqualTo(left.getIntervalCount());
      assertThat(joinPages(union, 1 + random.nextInt(5000))).isEqualTo(union);
      maps.add(round % 5 == 0 ? left.intersect(right) : union);
    }
    assertThat(maps).anyMatch(map -> map.getIntervalCount() > 1000);
  }

  private static SealMap createScatteredMap(Random random, List<SealKey> keys) {
    List<KeyRange> ranges = new ArrayList<>();
    int maxLength = random.nextInt(8) == 0 ? 400 : 1;
    for (int count = maxLength > 1 ? 2 : 1 << random.nextInt(10); count > 0; count--) {
      int first = random.nextInt(keys.size());
      ranges.add(
          new KeyRange(
              keys.get(first),
              keys.get(Math.min(keys.size() - 1, first + random.nextInt(maxLength)))));
    }
    return SealMap.ofRanges(ranges, random.nextBoolean() ? SealMap.CLOSED : random.nextInt(5));
  }

  /** Decoding merges equal neighbors, so it also shows that {@code map} has none. */
  private static void checkTimes(
      List<SealKey> keys, SealMap map, ToLongFunction<SealKey> expected) {
    assertThat(keys).allMatch(key -> map.getTime(key) == expected.applyAsLong(key));
    assertThat(CODEC.decode(CODEC.encode(map))).isEqualTo(map);
  }

  private static SealMap joinPages(SealMap map, long pageBytes) {
    SealMap joined = SealMap.EMPTY;
    SealKey next = null;
    do {
      SealMap.Page page = map.getPage(next, pageBytes);
      assertThat(page.region().getEncodedBytes()).isLessThan(pageBytes + 4096);
      joined = joined.union(page.region());
      next = page.next();
    } while (next != null);
    return joined;
  }

  @Test
  void roundsFiniteTimesDown() {
    assertThat(SealMap.ofAllKeys(-1).roundDown(1000)).isEqualTo(SealMap.ofAllKeys(-1000));
    assertThat(SealMap.ofAllKeys(1999).roundDown(1000)).isEqualTo(SealMap.ofAllKeys(1000));
    assertThat(SealMap.FULL.roundDown(1000)).isEqualTo(SealMap.FULL);
    assertThat(SealMap.EMPTY.roundDown(1000)).isEqualTo(SealMap.EMPTY);
  }

  private static void checkAgainstArrays(List<SealKey> keys) {
    Random random = new Random(2);
    for (int round = 0; round < 3000; round++) {
      long[] leftTimes = new long[keys.size()];
      long[] rightTimes = new long[keys.size()];
      SealMap left = createMap(random, keys, leftTimes);
      SealMap right = createMap(random, keys, rightTimes);
      assertThat(CODEC.decode(CODEC.encode(left))).isEqualTo(left);
      assertThat(right.union(left.getAdvanceOver(right))).isEqualTo(left.union(right));
      for (int index = 0; index < keys.size(); index++) {
        assertThat(left.union(right).getTime(keys.get(index)))
            .isEqualTo(Math.max(leftTimes[index], rightTimes[index]));
        assertThat(left.intersect(right).getTime(keys.get(index)))
            .isEqualTo(Math.min(leftTimes[index], rightTimes[index]));
      }
    }
  }

  private static SealMap createMap(Random random, List<SealKey> keys, long[] times) {
    SealMap map = SealMap.ofAllKeys(0);
    for (int mark = random.nextInt(4); mark > 0; mark--) {
      long time = random.nextInt(5);
      List<KeyRange> ranges = new ArrayList<>();
      for (int range = random.nextInt(4); range > 0; range--) {
        int first = random.nextInt(keys.size());
        int last = Math.min(keys.size() - 1, first + random.nextInt(3));
        ranges.add(new KeyRange(keys.get(first), keys.get(last)));
        for (int index = first; index <= last; index++) {
          times[index] = Math.max(times[index], time);
        }
      }
      map = map.union(SealMap.ofRanges(ranges, time));
    }
    return map;
  }
}
