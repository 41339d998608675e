package io.sealflow.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerState;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionImportTest {
  /**
   * Every second record is refused, which is the greatest number of runs in consecutive offsets.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 40, 100_000})
  void producerRemembersEveryRefusalOfTheLastSlice(int offsetStride) {
    long[] offsets = LongStream.range(0, 50_000).map(index -> index * offsetStride).toArray();
    ProducerState state = ProducerState.INITIAL;
    for (int start = 0, end; start < offsets.length; start = end) {
      end = PartitionImport.findSliceEnd(offsets, start);
      long[] refused =
          IntStream.range(start, end)
              .filter(index -> index % 2 == 0)
              .mapToLong(index -> offsets[index])
              .toArray();
      state =
          state.apply(
              new LogEntry.Events(
                  offsets[start], offsets[end - 1], refused, new long[0], new byte[0]));

      assertThat(state.refused().isForgotten(offsets[start])).isFalse();
      assertThat(LongStream.of(refused)).allMatch(state.refused()::contains);
    }
    assertThat(state.refused().isForgotten(0)).isTrue();
  }
}
