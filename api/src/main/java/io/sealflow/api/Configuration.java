package io.sealflow.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Resolves handles and declares state during {@link Component#configure}. An unknown name throws
 * {@link IllegalArgumentException}.
 */
public interface Configuration {
  Input getInput(String name);

  /** Returns all inputs in declaration order. */
  List<Input> getInputs();

  Output getOutput(String name);

  /** Returns the component's {@code parameters}, with values as in the pipeline file. */
  Map<String, Object> getParameters();

  /** Returns the integer parameter {@code name}, or {@code defaultValue} if it is absent. */
  default long getLongParameter(String name, long defaultValue) {
    Object value = getParameters().get(name);
    return value == null ? defaultValue : Long.parseLong(value.toString());
  }

  /** Returns the handle of a field of the effective gate, for {@link State#getKey}. */
  InputField getKeyField(String name);

  /** Declares one {@code long} per partition, initially 0. */
  LongSlot declareLong();

  /**
   * As {@link #declareLong()}. When a deployment is replaced, a named slot keeps its values by its
   * name and type, and any other by its position among the unnamed slots of its type.
   */
  default LongSlot declareLong(String name) {
    return declareLong();
  }

  /** Declares one {@code double} per partition, initially 0. */
  DoubleSlot declareDouble();

  /** Declares a named slot; see {@link #declareLong(String)}. */
  default DoubleSlot declareDouble(String name) {
    return declareDouble();
  }

  /** Declares {@code length} longs per partition, initially 0. */
  LongArraySlot declareLongArray(int length);

  /** Declares a named slot; see {@link #declareLong(String)}. */
  default LongArraySlot declareLongArray(String name, int length) {
    return declareLongArray(length);
  }

  /** Declares one object per partition, initially null. Checkpoints store it with {@code codec}. */
  <T> ObjectSlot<T> declareObject(Codec<T> codec);

  /** Declares a named slot; see {@link #declareLong(String)}. */
  default <T> ObjectSlot<T> declareObject(String name, Codec<T> codec) {
    return declareObject(codec);
  }

  /**
   * Declares one map per partition, initially empty, which may be larger than the memory. Two keys
   * are equal if {@code keyCodec} writes the same bytes for them.
   */
  <K, V> MapSlot<K, V> declareMap(String name, Codec<K> keyCodec, Codec<V> valueCodec);

  /** Declares one list per partition, initially empty, which may be larger than the memory. */
  <T> ListSlot<T> declareList(String name, Codec<T> codec);

  /**
   * Discards the state of a partition when {@code timeToLive} of event time has passed since its
   * last record. Requires {@code release: prefix}.
   */
  void setStateExpiry(Duration timeToLive);

  /** Allows {@link State#setTimer}. Requires {@code release: prefix}. */
  void enableTimers();
}
