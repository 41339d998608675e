package io.sealflow.operators.custom;

import io.sealflow.api.Component;
import io.sealflow.api.DoubleSlot;
import io.sealflow.api.ListSlot;
import io.sealflow.api.LongArraySlot;
import io.sealflow.api.LongSlot;
import io.sealflow.api.MapSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.State;
import io.sealflow.api.Values;
import io.sealflow.operators.collection.PageTable;
import io.sealflow.operators.collection.StoredList;
import io.sealflow.operators.collection.StoredMap;
import io.sealflow.operators.guard.MutationTracker;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateField;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.StringPool;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@link State} of one partition during a callback, with an undo log for failures. */
final class StateView implements State {
  /** Arrays up to this length are words of the slot; longer ones are objects. */
  static final int MAX_INLINE_ARRAY_LENGTH = 64;

  private static final int WORD_CHANGE = -1;
  private static final int OBJECT_CHANGE = -2;
  private static final int UNDO_ENTRY_SIZE = 3;
  private static final int CACHE_LINE_WORD_COUNT = 8;

  private final StringPool strings;
  private final Invocation invocation;
  private final TimeState time;
  private final StateLayout.Flag hasState;
  private final StateLayout layout;
  private final List<StateField> clearedFields;

  /** The objects of the component that are not pooled strings. */
  private final int[] declaredObjects;

  private final StateLayout.@Nullable BitField[] stringCodes;

  private final BitSet mutableObjects;
  private final boolean isMutationTracked;
  private final CollectionBuffer[] collections;
  private boolean hasExposedObject;
  private Slots slots;
  private int row;
  private long[] words;
  private int offset;
  private boolean isWritable;
  private boolean isCleared;
  private boolean mayHaveEmptyPartitions;

  /** Bit n is set if an inline array was used in the nth cache line of the state. */
  private long usedLines;

  /** Entries of (kind or array object, index, previous value), newest last. */
  private long[] undoLog = new long[8 * UNDO_ENTRY_SIZE];

  private int undoLogSize;
  private boolean hasPreviousObjects;
  private final List<@Nullable Object> previousObjects = new ArrayList<>();

  @SuppressWarnings("NullAway.Init") // bindSlots precedes every callback.
  StateView(
      ComponentBinding binding,
      StateLayout.Flag hasState,
      TimeState time,
      List<PageTable<byte[]>> pageTables) {
    invocation = binding.invocation;
    collections = new CollectionBuffer[pageTables.size()];
    Arrays.setAll(
        collections,
        index ->
            new CollectionBuffer(
                binding.collections.get(index), pageTables.get(index), this, invocation));
    strings = binding.layout.getStringPool();
    this.time = time;
    this.hasState = hasState;
    layout = binding.layout;
    clearedFields =
        layout.getFields().stream()
            .filter(field -> !field.equals(StateLayout.FINISHED_FIELD))
            .toList();
    declaredObjects = binding.declaredObjects.stream().mapToInt(Integer::intValue).toArray();
    stringCodes = new StateLayout.BitField[layout.getObjectCount()];
    Arrays.setAll(stringCodes, binding.stringCodes::get);
    mutableObjects = binding.mutableObjects;
    isMutationTracked = isInstrumented(binding.instance.getClass());
  }

  /** Returns whether all callbacks of {@code type} are those of a deployed jar, or the defaults. */
  private static boolean isInstrumented(Class<?> type) {
    return Arrays.stream(type.getMethods())
        .filter(method -> List.of("onRecord", "onTimer", "onClose").contains(method.getName()))
        .map(Method::getDeclaringClass)
        .allMatch(
            owner -> owner == Component.class || owner.getClassLoader() instanceof ComponentJars);
  }

  /** Selects the chunk to which {@link #bindRow} refers. */
  void bindSlots(Slots newSlots) {
    slots = newSlots;
    mayHaveEmptyPartitions = false;
  }

  /** Loads the objects of the chunk, and the array words that the last chunk used. */
  void prefetchState() {
    for (long lines = usedLines; lines != 0; lines &= lines - 1) {
      int end = (Long.numberOfTrailingZeros(lines) + 1) * CACHE_LINE_WORD_COUNT;
      slots.prefetchWord(Math.min(end, layout.getWordCount()) - 1);
    }
    usedLines = 0;
    for (int index : declaredObjects) {
      slots.prefetchObject(index);
    }
  }

  /** Selects the partition of {@code newRow}. An absent partition reads as empty. */
  void bindRow(int newRow, boolean newIsWritable) {
    row = newRow;
    words = slots.getWords(newRow);
    offset = slots.getOffset(newRow);
    isWritable = newIsWritable;
  }

  void setWritable(boolean newIsWritable) {
    isWritable = newIsWritable;
  }

  /** Keeps the changes of a callback. The partition then has state unless it was cleared last. */
  void commitChanges() {
    endCollectionChanges(true);
    if (isWritable && !isCleared) {
      hasState.setIfClear(words, offset);
    }
    resetUndoLog();
  }

  void rollBackChanges() {
    endCollectionChanges(false);
    for (int entry = undoLogSize - UNDO_ENTRY_SIZE; entry >= 0; entry -= UNDO_ENTRY_SIZE) {
      int kind = (int) undoLog[entry];
      int index = (int) undoLog[entry + 1];
      if (kind == WORD_CHANGE) {
        words[offset + index] = undoLog[entry + 2];
      } else if (kind == OBJECT_CHANGE) {
        slots.setObject(row, index, previousObjects.removeLast());
      } else if (getStoredObject(kind) instanceof long[] array) {
        array[index] = undoLog[entry + 2];
      }
    }
    resetUndoLog();
    mayHaveEmptyPartitions = true;
  }

  private void endCollectionChanges(boolean isCommitted) {
    for (CollectionBuffer collection : collections) {
      collection.endCallback(isCommitted);
    }
  }

  /** Returns whether the running callback has changed state outside the partition's slot. */
  boolean hasPageChanges() {
    for (CollectionBuffer collection : collections) {
      if (collection.hasPageChanges()) {
        return true;
      }
    }
    return false;
  }

  /** Records a write of a field whose previous value is in the undo log already. */
  void recordWrite() {
    isCleared = false;
  }

  /** Returns false if no state has been cleared or rolled back since {@link #bindSlots}. */
  boolean mayHaveEmptyPartitions() {
    return mayHaveEmptyPartitions;
  }

  boolean isWritable() {
    return isWritable;
  }

  /** Returns whether the running callback may have changed a stored object in place. */
  boolean hasExposedObject() {
    return hasExposedObject && (!isMutationTracked || MutationTracker.mayHaveMutated());
  }

  long[] copyWords() {
    return Arrays.copyOfRange(words, offset, offset + layout.getWordCount());
  }

  /** The words and the objects of a slot. */
  record Contents(long[] words, @Nullable Object[] objects) {}

  /** Returns a copy of the slot without the assignments of the running callback. */
  Contents getCommittedContents() {
    long[] committedWords = copyWords();
    @Nullable Object[] objects = new Object[layout.getObjectCount()];
    for (int index = 0; index < objects.length; index++) {
      objects[index] = copyIfArray(index, getStoredObject(index));
    }
    int objectCount = previousObjects.size();
    for (int entry = undoLogSize - UNDO_ENTRY_SIZE; entry >= 0; entry -= UNDO_ENTRY_SIZE) {
      int kind = (int) undoLog[entry];
      int index = (int) undoLog[entry + 1];
      long value = undoLog[entry + 2];
      if (kind == WORD_CHANGE) {
        committedWords[index] = value;
      } else if (kind == OBJECT_CHANGE && value < objectCount) {
        // A stack overflow can leave an entry whose object was neither saved nor replaced.
        objects[index] = copyIfArray(index, previousObjects.get((int) value));
      } else if (kind >= 0 && objects[kind] instanceof long[] array) {
        array[index] = value;
      }
    }
    return new Contents(committedWords, objects);
  }

  private @Nullable Object copyIfArray(int index, @Nullable Object value) {
    return value instanceof long[] array && !mutableObjects.get(index) ? array.clone() : value;
  }

  /** Sets all words of the slot to a result of {@link #copyWords}, outside any callback. */
  void putWords(long[] values) {
    System.arraycopy(values, 0, words, offset, values.length);
  }

  long getWord(int word) {
    return words[offset + word];
  }

  /** Sets a word without an entry in the undo log. */
  void putWord(int word, long value) {
    words[offset + word] = value;
  }

  /** Sets an object without an entry in the undo log. */
  void putObject(int index, @Nullable Object value) {
    slots.setObject(row, index, value);
  }

  void recordEncodedSize(int index, long encodedBytes) {
    slots.recordEncodedSize(row, index, encodedBytes);
  }

  void recordAllocation(int index, long allocatedBytes) {
    slots.recordAllocation(row, index, allocatedBytes);
  }

  /** Returns all bits if the partition has state, and otherwise none. */
  long getStateMask() {
    return -Long.bitCount(getWord(hasState.word()) & hasState.mask());
  }

  @Override
  public boolean isNew() {
    return !hasState.isSet(words, offset);
  }

  @Override
  public Values getKey() {
    return invocation.key;
  }

  @Override
  public long getLong(LongSlot slot) {
    return getWord(slot.offset());
  }

  @Override
  public long getLong(LongArraySlot slot, int index) {
    Objects.checkIndex(index, slot.length());
    if (slot.length() <= MAX_INLINE_ARRAY_LENGTH) {
      return getWord(useArrayWord(slot, index));
    }
    return getStoredObject(slot.offset()) instanceof long[] array ? array[index] : 0;
  }

  @Override
  public void setLong(LongSlot slot, long value) {
    setWord(slot.offset(), value);
  }

  @Override
  public void setLong(LongArraySlot slot, int index, long value) {
    Objects.checkIndex(index, slot.length());
    if (slot.length() <= MAX_INLINE_ARRAY_LENGTH) {
      setWord(useArrayWord(slot, index), value);
    } else {
      setArrayElement(slot, index, value);
    }
  }

  private int useArrayWord(LongArraySlot slot, int index) {
    int word = slot.offset() + index;
    usedLines |= 1L << (word / CACHE_LINE_WORD_COUNT);
    return word;
  }

  private void setArrayElement(LongArraySlot slot, int index, long value) {
    long[] array = (long[]) getStoredObject(slot.offset());
    if (array == null) {
      array = new long[slot.length()];
      replaceObject(slot.offset(), array);
    }
    logChange(slot.offset(), index, array[index]);
    array[index] = value;
  }

  @Override
  public double getDouble(DoubleSlot slot) {
    return Double.longBitsToDouble(getWord(slot.offset()));
  }

  @Override
  public void setDouble(DoubleSlot slot, double value) {
    setWord(slot.offset(), Double.doubleToLongBits(value));
  }

  @Override
  @SuppressWarnings("unchecked") // Only setObject with the same slot stores the object.
  public <T> @Nullable T getObject(ObjectSlot<T> slot) {
    StateLayout.BitField field = stringCodes[slot.index()];
    int code = field == null ? StringPool.NO_CODE : (int) field.getValue(getWord(field.word()));
    return (T) (code == StringPool.NO_CODE ? exposeObject(slot.index()) : strings.getString(code));
  }

  /** Returns a stored object to the component, which may change it in place and then fail. */
  private @Nullable Object exposeObject(int index) {
    Object value = getStoredObject(index);
    if (!hasExposedObject && value != null && mutableObjects.get(index)) {
      hasExposedObject = true;
      MutationTracker.beginTracking();
    }
    return value;
  }

  @Override
  public <T> void setObject(ObjectSlot<T> slot, @Nullable T value) {
    StateLayout.BitField field = stringCodes[slot.index()];
    int code = StringPool.NO_CODE;
    if (field != null) {
      code = value instanceof String string ? strings.getOrAddCode(string) : code;
      setWord(field.word(), field.withValue(getWord(field.word()), code));
    }
    if (code == StringPool.NO_CODE) {
      replaceObject(slot.index(), value);
    } else if (getStoredObject(slot.index()) != null) {
      replaceObject(slot.index(), null);
    }
  }

  @Override
  public <K, V> Map<K, V> getMap(MapSlot<K, V> slot) {
    return new StoredMap<>(collections[slot.index()], slot.keyCodec(), slot.valueCodec());
  }

  @Override
  public <T> List<T> getList(ListSlot<T> slot) {
    return new StoredList<>(collections[slot.index()], slot.codec());
  }

  @Override
  public void setTimer(long timeMillis) {
    boolean isInTimer = invocation.callback == Invocation.Callback.TIMER;
    if (timeMillis < invocation.timeMillis || (isInTimer && timeMillis == invocation.timeMillis)) {
      throw new IllegalArgumentException(
          "timeMillis %d is too early at event time %d"
              .formatted(timeMillis, invocation.timeMillis));
    }
    setWord(time.getTimerWord(), TimeState.encodeTime(timeMillis));
  }

  @Override
  public void cancelTimer() {
    setWord(time.getTimerWord(), TimeState.NO_TIME);
  }

  @Override
  public void clear() {
    for (CollectionBuffer collection : collections) {
      collection.clear();
    }
    for (StateField field : clearedFields) {
      switch (field.kind()) {
        case WORDS -> {
          for (int word = field.index(); word < field.index() + field.size(); word++) {
            setWord(word, 0);
          }
        }
        case BITS, STRING_CODE ->
            setWord(field.index(), field.getBits().withValue(getWord(field.index()), 0));
        case OBJECT -> replaceObject(field.index(), null);
      }
    }
    isCleared = true;
    mayHaveEmptyPartitions = true;
  }

  void setWord(int word, long value) {
    logChange(WORD_CHANGE, word, words[offset + word]);
    words[offset + word] = value;
  }

  void replaceObject(int index, @Nullable Object value) {
    logChange(OBJECT_CHANGE, index, previousObjects.size());
    hasPreviousObjects = true;
    previousObjects.add(getStoredObject(index));
    slots.setObject(row, index, value);
  }

  @Nullable Object getStoredObject(int index) {
    return slots.getObject(row, index);
  }

  private void logChange(int kind, int index, long previousValue) {
    if (!isWritable || undoLogSize == undoLog.length) {
      prepareUndoLog();
    }
    undoLog[undoLogSize] = kind;
    undoLog[undoLogSize + 1] = index;
    undoLog[undoLogSize + 2] = previousValue;
    undoLogSize += UNDO_ENTRY_SIZE;
    isCleared = false;
  }

  /** The rare cases of {@link #logChange}, which thus stays small enough to be inlined. */
  private void prepareUndoLog() {
    if (!isWritable) {
      throw new ViolationException(
          ErrorCode.PATH_VIOLATION,
          "the component wrote state for an input without a CW or OW path");
    }
    undoLog = Arrays.copyOf(undoLog, 2 * undoLogSize);
  }

  private void resetUndoLog() {
    hasExposedObject = false;
    undoLogSize = 0;
    isCleared = false;
    if (hasPreviousObjects) {
      hasPreviousObjects = false;
      previousObjects.clear();
    }
  }
}
