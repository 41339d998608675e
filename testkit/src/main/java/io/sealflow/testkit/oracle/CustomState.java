package io.sealflow.testkit.oracle;

import io.sealflow.api.DoubleSlot;
import io.sealflow.api.ListSlot;
import io.sealflow.api.LongArraySlot;
import io.sealflow.api.LongSlot;
import io.sealflow.api.MapSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.State;
import io.sealflow.api.Values;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The state of one partition of a custom component. */
final class CustomState implements State {
  private final Values key;
  private final Map<Object, @Nullable Object> slots = new HashMap<>();

  /** The slots whose collections this state does not share with the one that it was copied from. */
  private final Set<Object> copiedSlots = new HashSet<>();

  private boolean isNew = true;

  private @Nullable Long timerMillis;
  private long lastRecordMillis;

  private record Element(LongArraySlot slot, int index) {
    Element {
      Objects.checkIndex(index, slot.length());
    }
  }

  CustomState(Values key) {
    this.key = key;
  }

  /** Returns a copy for a callback to modify, so that a failed callback leaves this one intact. */
  CustomState copyState() {
    CustomState copy = new CustomState(key);
    copy.slots.putAll(slots);
    copy.isNew = false;
    copy.timerMillis = timerMillis;
    copy.lastRecordMillis = lastRecordMillis;
    return copy;
  }

  /** Returns whether nothing has been assigned since the partition began or was cleared. */
  boolean isEmpty() {
    return slots.isEmpty() && timerMillis == null;
  }

  @Nullable Long getTimerMillis() {
    return timerMillis;
  }

  long getLastRecordMillis() {
    return lastRecordMillis;
  }

  void setLastRecordMillis(long timeMillis) {
    lastRecordMillis = timeMillis;
  }

  @Override
  public boolean isNew() {
    return isNew;
  }

  @Override
  public Values getKey() {
    return key;
  }

  @Override
  public long getLong(LongSlot slot) {
    return slots.get(slot) instanceof Long value ? value : 0;
  }

  @Override
  public long getLong(LongArraySlot slot, int index) {
    return slots.get(new Element(slot, index)) instanceof Long value ? value : 0;
  }

  @Override
  public void setLong(LongSlot slot, long value) {
    slots.put(slot, value);
  }

  @Override
  public void setLong(LongArraySlot slot, int index, long value) {
    slots.put(new Element(slot, index), value);
  }

  @Override
  public double getDouble(DoubleSlot slot) {
    return slots.get(slot) instanceof Double value ? value : 0;
  }

  @Override
  public void setDouble(DoubleSlot slot, double value) {
    slots.put(slot, value);
  }

  @Override
  @SuppressWarnings("unchecked") // Only setObject stores under an ObjectSlot<T>.
  public <T> @Nullable T getObject(ObjectSlot<T> slot) {
    return (T) slots.get(slot);
  }

  @Override
  public <T> void setObject(ObjectSlot<T> slot, @Nullable T value) {
    slots.put(slot, value);
  }

  @Override
  @SuppressWarnings("unchecked") // Only this method stores under a MapSlot<K, V>.
  public <K, V> Map<K, V> getMap(MapSlot<K, V> slot) {
    if (copiedSlots.add(slot)) {
      Map<K, V> copy =
          new TreeMap<>(
              Comparator.comparing(mapKey -> encodeKey(slot, mapKey), Arrays::compareUnsigned));
      copy.putAll((Map<K, V>) Objects.requireNonNullElse(slots.get(slot), Map.of()));
      slots.put(slot, copy);
    }
    return (Map<K, V>) Objects.requireNonNull(slots.get(slot));
  }

  @Override
  @SuppressWarnings("unchecked") // Only this method stores under a ListSlot<T>.
  public <T> List<T> getList(ListSlot<T> slot) {
    if (copiedSlots.add(slot)) {
      slots.put(
          slot, new ArrayList<>((List<T>) Objects.requireNonNullElse(slots.get(slot), List.of())));
    }
    return (List<T>) Objects.requireNonNull(slots.get(slot));
  }

  private static <K, V> byte[] encodeKey(MapSlot<K, V> slot, K mapKey) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      slot.keyCodec().write(mapKey, new DataOutputStream(bytes));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }

  @Override
  public void setTimer(long timeMillis) {
    timerMillis = timeMillis;
  }

  @Override
  public void cancelTimer() {
    timerMillis = null;
  }

  @Override
  public void clear() {
    slots.clear();
    copiedSlots.clear();
    timerMillis = null;
  }
}
