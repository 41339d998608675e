package io.sealflow.engine;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/** Measures the heap of state, which is almost all in arrays, independently of its estimates. */
final class ReachableArrays {
  private static final List<String> FOLLOWED_PACKAGES =
      List.of("io.sealflow.operators.", "io.sealflow.engine.");

  private ReachableArrays() {}

  /** Returns the size of the arrays that operators and engines refer to, from {@code root} on. */
  static long measureBytes(Object root) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Queue<Object> remaining = new ArrayDeque<>(List.of(root));
    Consumer<Object> follow =
        value -> {
          if (value != null && visited.add(value)) {
            remaining.add(value);
          }
        };
    long byteCount = 0;
    while (!remaining.isEmpty()) {
      switch (remaining.remove()) {
        case long[] values -> byteCount += (long) Long.BYTES * values.length;
        case int[] values -> byteCount += (long) Integer.BYTES * values.length;
        case byte[] values -> byteCount += values.length;
        case Object[] values -> Arrays.stream(values).forEach(follow);
        case Collection<?> values -> values.forEach(follow);
        case Map<?, ?> values -> values.values().forEach(follow);
        case Object other -> followFields(other, follow);
      }
    }
    return byteCount;
  }

  private static void followFields(Object owner, Consumer<Object> follow) {
    if (FOLLOWED_PACKAGES.stream().noneMatch(owner.getClass().getName()::startsWith)) {
      return;
    }
    for (Field field : owner.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
        field.setAccessible(true);
        try {
          follow.accept(field.get(owner));
        } catch (IllegalAccessException exception) {
          throw new IllegalStateException(exception);
        }
      }
    }
  }
}
