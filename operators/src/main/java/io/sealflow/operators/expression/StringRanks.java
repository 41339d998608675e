package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Ranks strings in canonical order, by radix sorts of a few characters at a time. A comparison sort
 * would load both strings from memory for each of its comparisons.
 */
final class StringRanks {
  private static final int MAX_COMPARED_COUNT = 12;

  /** The widths of a character in a key, if all are below 255, and otherwise. */
  private static final int NARROW_BITS = 8;

  private static final int WIDE_BITS = 17;
  private static final RowOrder BY_KEY = new RowOrder(List.of(new RowOrder.Key(0, false)));

  /** Indexes of strings whose first {@code offset} characters are equal, and their least rank. */
  private record Group(int[] indexes, int offset, int firstRank) {}

  private final String[] strings;
  private final long[] ranks;
  private final long[] keys;
  private final Deque<Group> groups = new ArrayDeque<>();
  private final RadixSorter sorter = new RadixSorter();

  private StringRanks(String[] strings) {
    this.strings = strings;
    ranks = new long[strings.length];
    keys = new long[strings.length];
  }

  /** Returns for each string the number of lesser ones. */
  static long[] computeRanks(String[] strings) {
    StringRanks ranking = new StringRanks(strings);
    ranking.rankGroup(new Group(IntStream.range(0, strings.length).toArray(), 0, 0));
    while (!ranking.groups.isEmpty()) {
      ranking.rankGroup(ranking.groups.pop());
    }
    return ranking.ranks;
  }

  private void rankGroup(Group group) {
    int[] indexes = group.indexes;
    if (indexes.length <= MAX_COMPARED_COUNT) {
      rankByComparisons(indexes, group.firstRank);
      return;
    }
    int bitCount = loadKeys(group, NARROW_BITS) ? NARROW_BITS : WIDE_BITS;
    if (bitCount == WIDE_BITS) {
      loadKeys(group, WIDE_BITS);
    }
    sorter.sort(Batch.of(keys.length, Column.of(FieldType.INT64, keys)), indexes, BY_KEY);
    for (int from = 0, to = 1; from < indexes.length; from = to++) {
      long key = keys[indexes[from]];
      while (to < indexes.length && keys[indexes[to]] == key) {
        to++;
      }
      boolean hasEnded = (key & ((1L << bitCount) - 1)) == 0;
      if (to - from > 1 && !hasEnded) {
        int offset = group.offset + getCharacterCount(bitCount);
        groups.push(
            new Group(Arrays.copyOfRange(indexes, from, to), offset, group.firstRank + from));
      }
      for (int index = from; index < to; index++) {
        ranks[indexes[index]] = (long) group.firstRank + from;
      }
    }
  }

  private void rankByComparisons(int[] indexes, int firstRank) {
    for (int first = 0; first < indexes.length; first++) {
      ranks[indexes[first]] = firstRank;
      for (int second = 0; second < first; second++) {
        int comparison =
            CanonicalOrder.compareStrings(strings[indexes[first]], strings[indexes[second]]);
        if (comparison != 0) {
          ranks[indexes[comparison > 0 ? first : second]]++;
        }
      }
    }
  }

  /** Packs each character plus 1, and 0 after the end. Returns false if one does not fit. */
  private boolean loadKeys(Group group, int bitCount) {
    int end = group.offset + getCharacterCount(bitCount);
    int usedBits = 0;
    for (int index : group.indexes) {
      String text = strings[index];
      long key = 0;
      for (int position = group.offset; position < end; position++) {
        int code = position < text.length() ? getOrderedCode(text.charAt(position)) + 1 : 0;
        usedBits |= code;
        key = (key << bitCount) | code;
      }
      keys[index] = key ^ Long.MIN_VALUE;
    }
    return usedBits >>> bitCount == 0;
  }

  private static int getCharacterCount(int bitCount) {
    return Long.SIZE / bitCount;
  }

  /** Surrogates stand for the code points above all other characters. */
  private static int getOrderedCode(char character) {
    return Character.isSurrogate(character) ? character + 0x2800 : character;
  }
}
