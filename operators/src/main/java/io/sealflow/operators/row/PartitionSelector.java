package io.sealflow.operators.row;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A predicate on gate values. State is grouped by window, so that most steps inspect no key. */
public interface PartitionSelector {
  /** Matches every partition, as at the end of the stream. */
  PartitionSelector ALL =
      new PartitionSelector() {
        @Override
        public Match matchWindow(Batch window) {
          return Match.ALL;
        }

        @Override
        public void matchPartitions(Batch gateValues, boolean[] isMatch) {
          Arrays.fill(isMatch, true);
        }
      };

  /** How many partitions of a window match. */
  enum Match {
    NONE,
    SOME,
    ALL
  }

  /**
   * Classifies a window.
   *
   * @param window one row with the values of {@link OperatorOptions#windowFields}, in that order
   */
  Match matchWindow(Batch window);

  /**
   * Sets {@code isMatch[row]} for each row. Called only for windows classified as {@code SOME}.
   *
   * @param gateValues the columns of {@link OperatorFactory#getGateFields}, in that order
   */
  void matchPartitions(Batch gateValues, boolean[] isMatch);

  /**
   * Returns gate values, without the window fields, that include all matches in the windows
   * classified as {@code SOME}; null if they are unknown.
   */
  default @Nullable Batch getCandidateKeys() {
    return null;
  }

  /**
   * Returns sets of seal keys, by their columns in the gate. Each partition of {@code window} that
   * matches now, and did not at the previous close with this selector, is in one of them. An empty
   * result means that they are unknown.
   */
  default Map<List<Integer>, SealMap> findAdvancedKeys(Batch window) {
    return Map.of();
  }

  /**
   * Returns whether a table without final output, whose key is longer than the gate, may keep its
   * matches in the windows classified as {@code SOME}. A later selector matches them again.
   */
  default boolean isScanDeferred() {
    return false;
  }
}
