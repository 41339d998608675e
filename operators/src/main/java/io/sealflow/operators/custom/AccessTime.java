package io.sealflow.operators.custom;

import io.sealflow.operators.state.StateLayout;

/**
 * The time of each partition's last record. Times from 1970 to 2527 fit the spare bits of the
 * slot's header, which saves a word for each key; any other time is an object.
 */
final class AccessTime {
  private static final int BIT_COUNT = 44;
  private static final long IN_OBJECT = (1L << BIT_COUNT) - 1;

  private final StateLayout.BitField bits;
  private final int object;

  AccessTime(StateLayout layout) {
    bits = layout.addBitField("last access", BIT_COUNT);
    object = layout.addObject("wide last access", StateLayout.LONG_CODEC);
  }

  /** Returns an arbitrary time if the partition has no state. */
  long getMillis(StateView state) {
    long timeMillis = bits.getValue(state.getWord(bits.word()));
    return timeMillis == IN_OBJECT && state.getStoredObject(object) instanceof Long stored
        ? stored
        : timeMillis;
  }

  void setMillis(StateView state, long timeMillis) {
    boolean isInObject = Long.compareUnsigned(timeMillis, IN_OBJECT) >= 0;
    if (isInObject) {
      state.putObject(object, timeMillis);
    }
    long word = state.getWord(bits.word());
    state.putWord(bits.word(), bits.withValue(word, isInObject ? IN_OBJECT : timeMillis));
  }
}
