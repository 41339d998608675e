package io.sealflow.worker.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.feed.FeedChunk;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class MergedChunksTest {
  private static final FeedChunk EMPTY = new FeedChunk(List.of(), new byte[0], List.of());

  @Test
  void concatenatesTheRowsOfSmallChunksInOrder() {
    MergedChunks merged = new MergedChunks(EMPTY);
    assertThat(merged.decodeRows()).isNull();

    assertThat(List.of(createChunk(1, 1, 2), EMPTY, createChunk(1, 3))).allMatch(merged::tryAdd);

    Batch rows = merged.decodeRows();
    assertThat(rows.rowCount()).isEqualTo(3);
    assertThat(rows.getColumn(0).values()).startsWith(1, 2, 3);
    assertThat(merged.getChunks()).hasSize(4);
  }

  @Test
  void refusesAnotherLayoutAndALargeChunk() {
    MergedChunks merged = new MergedChunks(createChunk(1, 1));

    assertThat(merged.tryAdd(createChunk(2, 2))).isFalse();
    assertThat(merged.tryAdd(createChunk(1, new long[10_000]))).isFalse();
    assertThat(merged.getChunks()).hasSize(1);
    assertThat(new MergedChunks(createChunk(1, new long[10_000])).hasSpace()).isFalse();
  }

  private static FeedChunk createChunk(int columnCount, long... values) {
    Batch batch =
        new Batch(
            values.length, Collections.nCopies(columnCount, Column.of(FieldType.INT64, values)));
    return new FeedChunk(List.of(), BatchCodec.encode(batch), List.of());
  }
}
