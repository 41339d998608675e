package io.sealflow.client;

import io.sealflow.api.Schema;
import io.sealflow.protocol.topology.Source;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Release 0.4.0 matched fewer spellings of a field's path. So where a retry has a value in an
 * optional field with a path, that release may have saved a null for the same text.
 */
final class LegacyPaths {
  /** Up to this many such values, a retry is compared with nulls for each subset of them. */
  private static final int MAX_SUBSET_FIELD_COUNT = 12;

  private final long[] fieldSeeds;
  private final int[] pathFields;

  LegacyPaths(Source source, long[] fieldSeeds) {
    this.fieldSeeds = fieldSeeds;
    Schema schema = source.schema();
    pathFields =
        IntStream.range(0, schema.size())
            .filter(index -> schema.getField(index).optional())
            .filter(index -> source.fieldPaths().containsKey(schema.getField(index).name()))
            .toArray();
  }

  /**
   * Returns whether such nulls can explain a difference between {@code row} and the range of saved
   * events that contains it.
   *
   * @param fieldCount the fields that the saved digest covers
   * @param expectedSum the sum of the range's digests
   */
  boolean mayHaveSavedNulls(EventsRequest request, int row, int fieldCount, long expectedSum) {
    if (pathFields.length == 0) {
      return false;
    }
    int[] presentFields =
        Arrays.stream(pathFields)
            .filter(field -> field < fieldCount && !request.batch.getColumn(field).isNull(row))
            .toArray();
    // Each event of a range can have another spelling, which leaves too many combinations.
    return presentFields.length > 0
        && (RetryComparison.getEventCount(expectedSum) != 1
            || presentFields.length > MAX_SUBSET_FIELD_COUNT
            || RowDigests.matchesWithNulls(
                fieldSeeds, request, row, fieldCount, presentFields, expectedSum));
  }
}
