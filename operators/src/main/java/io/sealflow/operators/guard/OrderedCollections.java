package io.sealflow.operators.guard;

import java.io.Serializable;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What {@link PortableCalls} gives component code instead of {@code Map.of}, {@code Set.of} and
 * their relatives, whose order the JDK draws anew in each process. These iterate in the order of
 * their arguments. A collection of the JDK does the lookups, and refuses nulls and duplicates.
 */
public final class OrderedCollections {
  /** Checkpoints hold the names of both classes if a codec uses Java serialization. */
  private static final class OrderedSet<E> extends AbstractSet<E> implements Serializable {
    private static final long serialVersionUID = 1;
    private final List<E> elements;
    private final Set<E> index;

    OrderedSet(List<E> elements, Set<E> index) {
      this.elements = elements;
      this.index = index;
    }

    @Override
    public boolean contains(Object element) {
      return index.contains(element);
    }

    @Override
    public Iterator<E> iterator() {
      return elements.iterator();
    }

    @Override
    public int size() {
      return elements.size();
    }
  }

  private static final class OrderedMap<K, V> extends AbstractMap<K, V> implements Serializable {
    private static final long serialVersionUID = 1;
    private final List<Entry<K, V>> entries;
    private final Map<K, V> index;

    OrderedMap(List<Entry<K, V>> entries, Map<K, V> index) {
      this.entries = entries;
      this.index = index;
    }

    @Override
    public @Nullable V get(Object key) {
      return index.get(key);
    }

    @Override
    public boolean containsKey(Object key) {
      return index.containsKey(key);
    }

    @Override
    public Set<Entry<K, V>> entrySet() {
      return new OrderedSet<>(entries, index.entrySet());
    }
  }

  private OrderedCollections() {}

  public static Set<Object> createSet(Object[] elements) {
    return Collections.unmodifiableSet(new OrderedSet<>(List.of(elements), Set.of(elements)));
  }

  public static Set<Object> copySet(Collection<?> elements) {
    return createSet(new LinkedHashSet<>(elements).toArray());
  }

  public static Map<Object, Object> createMap(Object[] keysAndValues) {
    return createMapOfEntries(
        IntStream.range(0, keysAndValues.length / 2)
            .mapToObj(index -> Map.entry(keysAndValues[2 * index], keysAndValues[2 * index + 1]))
            .toArray(Map.Entry<?, ?>[]::new));
  }

  public static Map<Object, Object> createMapOfEntries(Map.Entry<?, ?>[] entries) {
    Map<Object, Object> index = Map.ofEntries(entries);
    List<Map.Entry<Object, Object>> copies =
        Arrays.stream(entries)
            .<Map.Entry<Object, Object>>map(AbstractMap.SimpleImmutableEntry::new)
            .toList();
    return Collections.unmodifiableMap(new OrderedMap<>(copies, index));
  }

  public static Map<Object, Object> copyMap(Map<?, ?> map) {
    return createMapOfEntries(
        map.entrySet().stream()
            .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
            .toArray(Map.Entry<?, ?>[]::new));
  }

  public static Collector<Object, ?, Set<Object>> toUnmodifiableSet() {
    return Collectors.collectingAndThen(
        Collectors.toCollection(LinkedHashSet::new), OrderedCollections::copySet);
  }

  public static <T, K, V> Collector<T, ?, Map<Object, Object>> toUnmodifiableMap(
      Function<T, K> keyMapper, Function<T, V> valueMapper) {
    return toUnmodifiableMap(
        keyMapper,
        valueMapper,
        (first, second) -> {
          throw new IllegalStateException(
              "Duplicate key (attempted merging values " + first + " and " + second + ")");
        });
  }

  public static <T, K, V> Collector<T, ?, Map<Object, Object>> toUnmodifiableMap(
      Function<T, K> keyMapper, Function<T, V> valueMapper, BinaryOperator<V> merger) {
    return Collectors.collectingAndThen(
        Collectors.toMap(keyMapper, valueMapper, merger, LinkedHashMap::new),
        OrderedCollections::copyMap);
  }
}
