package io.sealflow.operators.guard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether code with {@link MutationInstrumentation} may have changed an existing object.
 *
 * <p>Threads may share a slot, without synchronization. No thread stores another's id or
 * allocation, so a race can only report a mutation that did not happen.
 */
public final class MutationTracker {
  private static final long NO_THREAD = 0;
  private static final int SLOT_COUNT = 256;

  /** Keeps the slots in different cache lines. */
  private static final int SLOT_STRIDE = 16;

  /** The queries of these classes, and of their views and entries, change no contents. */
  private static final Set<Class<?>> COLLECTION_CLASSES =
      Set.of(
          ArrayDeque.class,
          ArrayList.class,
          BitSet.class,
          HashMap.class,
          HashSet.class,
          LinkedHashMap.class,
          LinkedHashSet.class,
          LinkedList.class,
          PriorityQueue.class,
          StringBuilder.class,
          TreeMap.class,
          TreeSet.class);

  private static final ClassValue<Boolean> IS_COLLECTION =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return COLLECTION_CLASSES.contains(type.getNestHost());
        }
      };

  /** By slot, the thread that has changed nothing since its {@link #beginTracking}. */
  private static final long[] READ_ONLY_THREAD_IDS = new long[SLOT_COUNT * SLOT_STRIDE];

  /** By slot, an array or iterator that was created after {@link #beginTracking}. */
  private static final @Nullable Object[] LAST_ALLOCATIONS = new Object[SLOT_COUNT * SLOT_STRIDE];

  private static volatile boolean hasUntrackedClass;

  private MutationTracker() {}

  public static void beginTracking() {
    READ_ONLY_THREAD_IDS[getSlot()] = Thread.currentThread().threadId();
    LAST_ALLOCATIONS[getSlot()] = null;
  }

  /** Returns false only if this thread has changed no object since {@link #beginTracking}. */
  public static boolean mayHaveMutated() {
    return hasUntrackedClass
        || READ_ONLY_THREAD_IDS[getSlot()] != Thread.currentThread().threadId();
  }

  public static void recordMutation() {
    READ_ONLY_THREAD_IDS[getSlot()] = NO_THREAD;
  }

  public static void recordAllocation(Object allocation) {
    if (READ_ONLY_THREAD_IDS[getSlot()] != NO_THREAD) {
      LAST_ALLOCATIONS[getSlot()] = allocation;
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal object may belong to the state.
  public static void recordWrite(@Nullable Object target) {
    if (target != LAST_ALLOCATIONS[getSlot()]) {
      recordMutation();
    }
  }

  /** Precedes a method that is read-only if {@code receiver} is a known collection. */
  public static void recordQuery(@Nullable Object receiver) {
    if (READ_ONLY_THREAD_IDS[getSlot()] != NO_THREAD
        && receiver != null
        && !IS_COLLECTION.get(receiver.getClass())) {
      recordMutation();
    }
  }

  /** Precedes {@code get}, which reorders a {@link LinkedHashMap} that is in access order. */
  public static void recordLookup(@Nullable Object receiver) {
    if (receiver instanceof SequencedMap && !(receiver instanceof SortedMap)) {
      recordMutation();
    }
    recordQuery(receiver);
  }

  /** Precedes {@code add} or {@code remove}, which counts as a mutation unless it returns false. */
  public static void beginUpdate(@Nullable Object receiver) {
    recordQuery(receiver);
    long threadId = Thread.currentThread().threadId();
    int slot = getSlot();
    READ_ONLY_THREAD_IDS[slot] = READ_ONLY_THREAD_IDS[slot] == threadId ? -threadId : NO_THREAD;
  }

  public static void endUpdate(boolean hasChanged) {
    long threadId = Thread.currentThread().threadId();
    int slot = getSlot();
    READ_ONLY_THREAD_IDS[slot] =
        !hasChanged && READ_ONLY_THREAD_IDS[slot] == -threadId ? threadId : NO_THREAD;
  }

  static void recordUntrackedClass() {
    hasUntrackedClass = true;
  }

  private static int getSlot() {
    return ((int) Thread.currentThread().threadId() & (SLOT_COUNT - 1)) * SLOT_STRIDE;
  }
}
