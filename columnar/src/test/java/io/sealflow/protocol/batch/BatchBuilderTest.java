package io.sealflow.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchBuilderTest {
  @Test
  void refusedRowLeavesNoValueBehind() {
    BatchBuilder builder = new BatchBuilder(List.of(FieldType.INT64, FieldType.INT64));

    assertThatThrownBy(() -> builder.addRow(List.of(1, "n/a"))).hasMessageContaining("column 1");
    assertThatThrownBy(() -> builder.addRow(List.of(2, 19.99))).hasMessageContaining("19.99");

    Batch batch = builder.addRow(List.of(3, 300)).build();
    assertThat(batch.rowCount()).isEqualTo(1);
    assertThat(batch.getRow(0)).containsExactly(3L, 300L);
  }
}
