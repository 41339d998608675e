package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.api.Field;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The contents of a slot. Its words are those of the key, then those of the {@link StateLayout}.
 * Its objects are those of the layout, then the key's strings.
 *
 * @param keyFields the fields of the key, without those of the window
 * @param stride the number of words
 * @param codecs one for each object
 */
record SlotFormat(
    List<Field> keyFields,
    int keyWordCount,
    int stride,
    int firstKeyObject,
    List<Codec<?>> codecs) {
  static SlotFormat of(List<Field> keyFields, StateLayout layout) {
    int keyWordCount = EncodedKeys.countWords(keyFields);
    List<Codec<?>> keyCodecs =
        Collections.nCopies(EncodedKeys.countStrings(keyFields), Codec.STRING);
    return new SlotFormat(
        keyFields,
        keyWordCount,
        keyWordCount + layout.getWordCount(),
        layout.getObjectCount(),
        Stream.concat(layout.getCodecs().stream(), keyCodecs.stream()).toList());
  }

  /** Returns whether keys are equal if their first words are. */
  boolean hasSimpleKey() {
    return keyWordCount == 1 && firstKeyObject == codecs.size();
  }
}
