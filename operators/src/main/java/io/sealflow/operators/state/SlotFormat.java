package io.sealflow.operators.state;

import io.sealflow.api.Field;
import java.util.List;

/**
 * The contents of a slot. Its words are those of the key, then those of the {@link StateLayout},
 * then those of the {@link KeyStrings}. Its objects are those of the layout, then the long strings
 * of the key.
 *
 * @param keyFields the fields of the key, without those of the window
 * @param stride the number of words
 */
record SlotFormat(
    List<Field> keyFields, int keyWordCount, int stride, int firstKeyObject, int objectCount) {
  static SlotFormat of(List<Field> keyFields, StateLayout layout) {
    int keyWordCount = EncodedKeys.countWords(keyFields);
    return new SlotFormat(
        keyFields,
        keyWordCount,
        keyWordCount + layout.getWordCount() + EncodedKeys.countStrings(keyFields),
        layout.getObjectCount(),
        layout.getObjectCount() + EncodedKeys.countStrings(keyFields));
  }

  int keyStringCount() {
    return objectCount - firstKeyObject;
  }
}
