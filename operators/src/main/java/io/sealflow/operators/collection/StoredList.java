package io.sealflow.operators.collection;

import static io.sealflow.operators.collection.Encodings.decodeValue;
import static io.sealflow.operators.collection.Encodings.encodeValue;

import io.sealflow.api.Codec;
import io.sealflow.operators.collection.TreeStorage.Counter;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The view of a list slot. The keys of its elements are consecutive positions, so an insertion or a
 * removal moves the elements between it and the nearer end.
 */
public final class StoredList<T> extends AbstractList<T> {
  private final TreeStorage storage;
  private final PageTree tree;
  private final Codec<T> codec;

  public StoredList(TreeStorage storage, Codec<T> codec) {
    this.storage = storage;
    this.codec = codec;
    tree = new PageTree(storage);
  }

  @Override
  public int size() {
    return tree.getEntryCount();
  }

  @Override
  public T get(int index) {
    return decodeValue(codec, readElement(Objects.checkIndex(index, size())));
  }

  @Override
  public T set(int index, T element) {
    T previous = get(index);
    tree.putEntry(encodeIndex(index), encodeValue(codec, element));
    return previous;
  }

  @Override
  public void add(int index, T element) {
    int size = size();
    Objects.checkIndex(index, Math.incrementExact(size));
    byte[] encoded = encodeValue(codec, element);
    if (index < size - index) {
      storage.addToCounter(Counter.FIRST_POSITION, -1);
      moveGap(0, index);
    } else {
      moveGap(size, index);
    }
    tree.putEntry(encodeIndex(index), encoded);
    modCount++;
  }

  @Override
  public T remove(int index) {
    T previous = get(index);
    int end = index < size() - index ? 0 : size() - 1;
    moveGap(index, end);
    tree.removeEntry(encodeIndex(end));
    storage.addToCounter(Counter.FIRST_POSITION, end == 0 ? 1 : 0);
    modCount++;
    return previous;
  }

  /** Moves each element at most once. The list is unchanged if {@code filter} throws. */
  @Override
  public boolean removeIf(Predicate<? super T> filter) {
    int size = size();
    BitSet removed = new BitSet();
    for (int index = 0; index < size; index++) {
      removed.set(index, filter.test(get(index)));
    }
    // Lists in time order lose a prefix, which then moves nothing.
    int target = removed.length() - 1;
    for (int index = removed.previousClearBit(target);
        index >= 0;
        index = removed.previousClearBit(index - 1)) {
      tree.putEntry(encodeIndex(target--), readElement(index));
    }
    removeRange(0, target + 1);
    return !removed.isEmpty();
  }

  /** Moves the elements on the shorter side of the range, each of them once. */
  @Override
  protected void removeRange(int fromIndex, int toIndex) {
    int size = size();
    Objects.checkFromToIndex(fromIndex, toIndex, size);
    int count = toIndex - fromIndex;
    if (count == 0) {
      return;
    }
    boolean movesPrefix = fromIndex < size - toIndex;
    if (movesPrefix) {
      for (int index = fromIndex - 1; index >= 0; index--) {
        tree.putEntry(encodeIndex(index + count), readElement(index));
      }
    } else {
      for (int index = toIndex; index < size; index++) {
        tree.putEntry(encodeIndex(index - count), readElement(index));
      }
    }
    for (int index = 0; index < count; index++) {
      tree.removeEntry(encodeIndex(movesPrefix ? index : size - 1 - index));
    }
    storage.addToCounter(Counter.FIRST_POSITION, movesPrefix ? count : 0);
    modCount++;
  }

  @Override
  public void clear() {
    storage.clear();
    modCount++;
  }

  /** Overwrites the element at {@code from} by shifting those up to {@code to} toward it. */
  private void moveGap(int from, int to) {
    int direction = Integer.signum(to - from);
    for (int index = from; index != to; index += direction) {
      tree.putEntry(encodeIndex(index), readElement(index + direction));
    }
  }

  private byte[] readElement(int index) {
    return Objects.requireNonNull(tree.findValue(encodeIndex(index)));
  }

  private byte[] encodeIndex(int index) {
    return encodeValue(Codec.LONG, storage.getCounter(Counter.FIRST_POSITION) + index);
  }
}
