package io.sealflow.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state of one partition: one value of the effective gate. The runtime reuses the object. */
public interface State {
  /** Returns true if no earlier record left state in this partition. */
  boolean isNew();

  /** Returns the values of the effective gate; see {@link Configuration#getKeyField}. */
  Values getKey();

  long getLong(LongSlot slot);

  void setLong(LongSlot slot, long value);

  double getDouble(DoubleSlot slot);

  void setDouble(DoubleSlot slot, double value);

  long getLong(LongArraySlot slot, int index);

  void setLong(LongArraySlot slot, int index, long value);

  <T> @Nullable T getObject(ObjectSlot<T> slot);

  /**
   * Stores {@code value}. If the callback throws, changes inside a stored object are undone too:
   * the object is decoded again, and earlier callbacks may be repeated with their output discarded.
   */
  <T> void setObject(ObjectSlot<T> slot, @Nullable T value);

  /**
   * Returns a view of the partition's map, which is valid during this callback. It holds no null,
   * and iterates in the unsigned byte order of the encoded keys. Reads return copies, so a changed
   * value must be put again.
   */
  <K, V> Map<K, V> getMap(MapSlot<K, V> slot);

  /**
   * Returns a view of the partition's list, like {@link #getMap}. Adding or removing an element
   * takes time in proportion to its distance from the nearer end.
   */
  <T> List<T> getList(ListSlot<T> slot);

  /**
   * Schedules {@link Component#onTimer} after all records up to event time {@code timeMillis},
   * replacing the partition's previous timer. The time must not be before the current record's, and
   * in {@code onTimer} must be after the current timer's.
   */
  void setTimer(long timeMillis);

  void cancelTimer();

  /** Resets all slots, cancels the timer and frees the partition's state. */
  void clear();
}
