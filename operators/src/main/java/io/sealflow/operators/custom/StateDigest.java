package io.sealflow.operators.custom;

import io.sealflow.model.PathLabel;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.operators.state.StateField;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.StringPool;
import io.sealflow.protocol.engine.Hashes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the state that a callback receives, which tells a poison record from equal records that
 * the component can process. The metadata stores these hashes, so they are part of that format.
 */
final class StateDigest {
  private static final int NO_WORD = -1;

  private final ComponentBinding binding;
  private final StateLayout.Flag hasState;
  private final List<StateField> fields;

  /**
   * Hashes the partition's callbacks so far. It stands for the mutable objects, whose encodings may
   * differ between replicas, and for the maps and lists, which may exceed the memory.
   */
  private final int historyWord;

  /** May add a field to the layout of {@code binding}. */
  StateDigest(ComponentBinding binding, StateLayout.Flag hasState) {
    this.binding = binding;
    this.hasState = hasState;
    fields =
        binding.layout.getFields().stream()
            .filter(field -> binding.slotNames.contains(field.name()))
            .toList();
    historyWord =
        binding.mutableObjects.isEmpty() && binding.collections.isEmpty()
            ? NO_WORD
            : binding.layout.addWord(StateField.INTERNAL_PREFIX + "history");
  }

  /** Replicas agree on the state at a callback only if they agree on the order of the writes. */
  static boolean isApplicable(Signature signature, RuleVersion rules, boolean isWriteOrderFixed) {
    return rules.isAtLeast(RuleVersion.V3)
        && !signature.getWriters().isEmpty()
        && (isWriteOrderFixed
            || signature.paths().stream()
                .noneMatch(path -> path.commutative() || path.label() == PathLabel.CW));
  }

  /** Follows a callback that has succeeded. */
  void recordCallback(StateView state) {
    if (historyWord != NO_WORD && state.isWritable() && !state.isNew()) {
      state.putWord(
          historyWord,
          Hashes.combine(
              state.getWord(historyWord), CallbackHashes.hashArguments(binding.invocation)));
    }
  }

  /** Returns the hash of the state without the changes of the running callback. */
  long computeHash(StateView state) {
    StateView.Contents contents = state.getCommittedContents();
    long[] words = contents.words();
    if (!hasState.isSet(words, 0)) {
      return 0;
    }
    long hash = Hashes.combine(1, historyWord == NO_WORD ? 0 : words[historyWord]);
    for (StateField field : fields) {
      if (field.kind() == StateField.Kind.WORDS) {
        hash =
            Arrays.stream(words, field.index(), field.index() + field.size())
                .reduce(hash, Hashes::combine);
      } else if (!binding.mutableObjects.get(field.index())) {
        hash = Hashes.combine(hash, hashObject(getObject(contents, field.index())));
      }
    }
    return hash;
  }

  private @Nullable Object getObject(StateView.Contents contents, int index) {
    StateLayout.BitField bits = binding.stringCodes.get(index);
    int code =
        bits == null ? StringPool.NO_CODE : (int) bits.getValue(contents.words()[bits.word()]);
    return code == StringPool.NO_CODE
        ? contents.objects()[index]
        : binding.layout.getStringPool().getString(code);
  }

  private static long hashObject(@Nullable Object value) {
    return switch (value) {
      case String text -> text.chars().asLongStream().reduce(1, Hashes::combine);
      case long[] array -> Arrays.stream(array).reduce(1, Hashes::combine);
      case null, default -> 0;
    };
  }
}
