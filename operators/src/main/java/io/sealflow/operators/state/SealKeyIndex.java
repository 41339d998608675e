package io.sealflow.operators.state;

import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the slots of one window that a step may close: those in its key ranges, and those that no
 * step has tested yet. Slots are in buckets by seal key, and a step splits the large buckets that
 * it reaches, so no call sorts the window. A bucket may list a slot that another key has reused.
 */
final class SealKeyIndex {
  /** An index costs more than this many scans. */
  private static final int INITIAL_SCAN_COUNT = 4;

  private static final int MAX_BUCKET_SLOT_COUNT = 256;
  private static final int SPLIT_BUCKET_COUNT = 16;

  /** The selector whose advances an index follows, and the columns of the seal key in the gate. */
  record Owner(PartitionSelector selector, List<Integer> keyColumns) {}

  private static final class SlotList {
    int[] values = {};
    int count;

    void addSlot(int slot) {
      if (count == values.length) {
        values = Arrays.copyOf(values, count + count / 2 + 4);
      }
      values[count++] = slot;
    }

    IntStream streamSlots() {
      return Arrays.stream(values, 0, count);
    }
  }

  private static final class Bucket {
    final SlotList slots = new SlotList();
    SealKey first;
    SealKey last;

    Bucket(SealKey key) {
      first = key;
      last = key;
    }

    boolean containsKey(SealKey key) {
      return first.compareTo(key) <= 0 && key.compareTo(last) <= 0;
    }
  }

  private final WindowTable window;
  private final Function<int[], Batch> keyReader;

  /** Disjoint, and in the order of their keys. */
  private final List<Bucket> buckets = new ArrayList<>();

  private final SlotList nullKeySlots = new SlotList();
  private SlotList addedSlots = new SlotList();

  /** The slots that were added before the last step, and that are in no bucket yet. */
  private SlotList testedSlots = new SlotList();

  private List<Bucket> advancedBuckets = List.of();
  private long stepCount;
  private long entryCount;

  /** {@code keyReader} returns the columns of the seal key for some live slots. */
  SealKeyIndex(WindowTable window, Function<int[], Batch> keyReader) {
    this.window = window;
    this.keyReader = keyReader;
  }

  void addSlot(int slot) {
    if (stepCount > INITIAL_SCAN_COUNT) {
      addedSlots.addSlot(slot);
      entryCount++;
    }
  }

  /** Returns whether most entries belong to removed partitions. */
  boolean isStale() {
    return entryCount > 4L * window.getLiveCount();
  }

  /** Starts a step that advances the keys that {@code advancedKeys} seals. */
  void beginStep(SealMap advancedKeys) {
    if (++stepCount == INITIAL_SCAN_COUNT + 1) {
      Arrays.stream(window.getLiveSlots(0)).forEach(this::addSlot);
    }
    visitKeys(
        testedSlots.streamSlots(),
        (key, slot) -> {
          if (key == null) {
            nullKeySlots.addSlot(slot);
          } else {
            insertSlot(buckets, key, slot);
          }
        });
    testedSlots = addedSlots;
    addedSlots = new SlotList();
    findBuckets(advancedKeys).reversed().forEach(this::splitBucket);
    advancedBuckets = findBuckets(advancedKeys).stream().map(buckets::get).toList();
  }

  /** Returns the slots that the current step must test. They may repeat, or be free. */
  IntStream streamCandidates() {
    if (stepCount <= INITIAL_SCAN_COUNT) {
      return Arrays.stream(window.getLiveSlots(0));
    }
    List<SlotList> lists = new ArrayList<>(List.of(nullKeySlots, testedSlots, addedSlots));
    advancedBuckets.forEach(bucket -> lists.add(bucket.slots));
    return lists.stream().flatMapToInt(SlotList::streamSlots);
  }

  private List<Integer> findBuckets(SealMap keys) {
    List<Integer> indexes = new ArrayList<>();
    if (!buckets.isEmpty()) {
      searchBuckets(keys, 0, buckets.size(), indexes);
    }
    return indexes;
  }

  private void searchBuckets(SealMap keys, int from, int to, List<Integer> indexes) {
    SealKey first = buckets.get(from).first;
    if (keys.isUniformBetween(first, buckets.get(to - 1).last)
        && keys.getTime(first) == SealMap.OPEN) {
      return;
    }
    if (to - from == 1) {
      indexes.add(from);
    } else {
      searchBuckets(keys, from, (from + to) >>> 1, indexes);
      searchBuckets(keys, (from + to) >>> 1, to, indexes);
    }
  }

  private void splitBucket(int index) {
    Bucket bucket = buckets.get(index);
    SlotList slots = bucket.slots;
    if (slots.count <= MAX_BUCKET_SLOT_COUNT || bucket.first.equals(bucket.last)) {
      return;
    }
    List<SealKey> pivots = new ArrayList<>(List.of(bucket.first));
    visitKeys(
        IntStream.range(1, SPLIT_BUCKET_COUNT)
            .map(part -> slots.values[slots.count / SPLIT_BUCKET_COUNT * part]),
        (key, _) -> pivots.add(key != null && bucket.containsKey(key) ? key : bucket.first));
    List<Bucket> parts = pivots.stream().sorted().distinct().map(Bucket::new).toList();
    visitKeys(
        slots.streamSlots(),
        (key, slot) -> {
          if (key != null && bucket.containsKey(key)) {
            insertSlot(parts, key, slot);
          }
        });
    buckets.remove(index);
    buckets.addAll(index, parts);
  }

  /** Extends the last bucket that does not start after {@code key}, or else the first one. */
  private static void insertSlot(List<Bucket> targets, SealKey key, int slot) {
    if (targets.isEmpty()) {
      targets.add(new Bucket(key));
    }
    int low = 0;
    for (int high = targets.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (targets.get(middle).first.compareTo(key) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    Bucket bucket = targets.get(low);
    bucket.first = key.compareTo(bucket.first) < 0 ? key : bucket.first;
    bucket.last = key.compareTo(bucket.last) > 0 ? key : bucket.last;
    bucket.slots.addSlot(slot);
  }

  /** Visits the live ones of {@code slots}. The key is null if one of its fields is. */
  private void visitKeys(IntStream slots, ObjIntConsumer<@Nullable SealKey> visitor) {
    int[] live = window.selectLiveSlots(slots, 0);
    for (int from = 0; from < live.length; from += Slots.CHUNK_ROW_COUNT) {
      int[] chunk =
          Arrays.copyOfRange(live, from, Math.min(live.length, from + Slots.CHUNK_ROW_COUNT));
      List<Column> keys = keyReader.apply(chunk).columns();
      for (int row = 0; row < chunk.length; row++) {
        visitor.accept(SealKey.ofNullableRow(keys, row), chunk[row]);
      }
    }
  }
}
