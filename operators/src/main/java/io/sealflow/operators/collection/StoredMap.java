package io.sealflow.operators.collection;

import static io.sealflow.operators.collection.Encodings.decodeValue;
import static io.sealflow.operators.collection.Encodings.encodeValue;

import io.sealflow.api.Codec;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The view of a map slot. Its iterators continue after their last key if the map has changed. */
public final class StoredMap<K, V> extends AbstractMap<K, V> {
  private final TreeStorage storage;
  private final PageTree tree;
  private final Codec<K> keyCodec;
  private final Codec<V> valueCodec;

  public StoredMap(TreeStorage storage, Codec<K> keyCodec, Codec<V> valueCodec) {
    this.storage = storage;
    this.keyCodec = keyCodec;
    this.valueCodec = valueCodec;
    tree = new PageTree(storage);
  }

  @Override
  public int size() {
    return tree.getEntryCount();
  }

  @Override
  public boolean containsKey(Object key) {
    return tree.findValue(encodeKey(key)) != null;
  }

  @Override
  public @Nullable V get(Object key) {
    return findValue(encodeKey(key));
  }

  @Override
  public @Nullable V put(K key, V value) {
    byte[] encodedKey = encodeKey(key);
    V previous = findValue(encodedKey);
    tree.putEntry(encodedKey, encodeValue(valueCodec, value));
    return previous;
  }

  @Override
  public @Nullable V remove(Object key) {
    byte[] encodedKey = encodeKey(key);
    V previous = findValue(encodedKey);
    tree.removeEntry(encodedKey);
    return previous;
  }

  @Override
  public void clear() {
    storage.clear();
  }

  @Override
  public Set<Map.Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Map.Entry<K, V>> iterator() {
        return new EntryIterator();
      }

      @Override
      public int size() {
        return tree.getEntryCount();
      }
    };
  }

  @SuppressWarnings("unchecked") // The codec throws the ClassCastException that Map allows.
  private byte[] encodeKey(Object key) {
    return encodeValue(keyCodec, (K) key);
  }

  private @Nullable V findValue(byte[] encodedKey) {
    byte[] value = tree.findValue(encodedKey);
    return value == null ? null : decodeValue(valueCodec, value);
  }

  private final class EntryIterator implements Iterator<Map.Entry<K, V>> {
    private byte @Nullable [] lastKey;
    private boolean canRemove;

    /** The entry after {@link #lastKey} at {@link #version}, or null if it is unknown. */
    private PageTree.@Nullable Position position;

    private long version;

    @Override
    public boolean hasNext() {
      if (position == null || version != storage.getVersion()) {
        position = tree.findNextEntry(lastKey);
        version = storage.getVersion();
      }
      return position != null;
    }

    @Override
    public Map.Entry<K, V> next() {
      if (!hasNext() || position == null) {
        throw new NoSuchElementException();
      }
      TreePage leaf = position.leaf();
      int index = position.index();
      position = index + 1 < leaf.getEntryCount() ? new PageTree.Position(leaf, index + 1) : null;
      lastKey = leaf.getKey(index);
      canRemove = true;
      return new SimpleEntry<>(
          decodeValue(keyCodec, lastKey), decodeValue(valueCodec, leaf.getValue(index))) {
        @Override
        public V setValue(V value) {
          put(getKey(), value);
          return super.setValue(value);
        }
      };
    }

    @Override
    public void remove() {
      if (!canRemove || lastKey == null) {
        throw new IllegalStateException("remove must follow next");
      }
      canRemove = false;
      tree.removeEntry(lastKey);
    }
  }
}
