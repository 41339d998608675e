package io.sealflow.cli.run;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.gateway.format.ParsedRows;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ReadAheadBufferTest {
  @Test
  void fewWideRowsWaitForTheTarget() {
    var target =
        new CompletableFuture<Consumer<ParsedRows>>() {
          @Override
          public Consumer<ParsedRows> join() {
            throw new IllegalStateException("waits for the target");
          }
        };
    ReadAheadBuffer buffer = new ReadAheadBuffer(target, 1 << 20);

    buffer.accept(createRow(1000));

    assertThatThrownBy(() -> buffer.accept(createRow(1 << 20))).hasMessage("waits for the target");
  }

  private static ParsedRows createRow(int textLength) {
    Batch batch = Batch.of(1, Column.ofStrings(new long[1], new String[] {"x".repeat(textLength)}));
    return new ParsedRows(batch, new long[] {1}, List.of(), List.of(), null, List.of());
  }
}
