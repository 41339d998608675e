package io.sealflow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class HashesTest {
  private static final List<FieldType> TYPES =
      List.of(FieldType.STRING, FieldType.STRING, FieldType.INT64);

  private final Batch batch =
      new BatchBuilder(TYPES)
          .addRow(Arrays.asList("a", "", 0L))
          .addRow(Arrays.asList("", "a", 0L))
          .addRow(Arrays.asList("a", null, 0L))
          .addRow(Arrays.asList("a", "", null))
          .addRow(Arrays.asList("a string of more than eight bytes", "", 0L))
          .addRow(Arrays.asList("A string of more than eight bytes", "", 0L))
          .addRow(Arrays.asList("an unpaired surrogate \uD800", "", 0L))
          .build();

  @Test
  void differentRowsHaveDifferentHashes() {
    assertThat(Hashes.hashRows(batch)).doesNotHaveDuplicates();
  }

  @Test
  void rowHashSurvivesRebatchingAndEncoding() {
    long[] hashes = Hashes.hashRows(batch);
    for (int row = 0; row < batch.rowCount(); row++) {
      Batch single = batch.slice(row, row + 1);
      assertThat(Hashes.hashRows(single)).containsExactly(hashes[row]);
      assertThat(Hashes.hashRows(BatchCodec.decode(BatchCodec.encode(single))))
          .containsExactly(hashes[row]);
    }
  }
}
