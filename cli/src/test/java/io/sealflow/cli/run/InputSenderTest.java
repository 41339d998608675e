package io.sealflow.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.client.Producer;
import io.sealflow.client.SendResult;
import io.sealflow.gateway.RecordSender;
import io.sealflow.protocol.topology.Source;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.SequenceInputStream;
import java.io.Writer;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputSenderTest {
  private static final int RECORD_COUNT = 3000;
  private static final byte[] RECORD =
      ("x".repeat(100_000) + "\n").getBytes(StandardCharsets.UTF_8);
  private static final Source SOURCE =
      new Source(
          "events",
          new Schema(List.of(Field.of("note", FieldType.STRING))),
          null,
          List.of(),
          Source.NO_TIMEOUT,
          Map.of(),
          0);

  @Test
  void largeRecordsAreNotReadFarAheadOfTheirOutcomes(@TempDir Path directory) throws Exception {
    CompletableFuture<SendResult> outcome = new CompletableFuture<>();
    AtomicInteger sentCount = new AtomicInteger();
    InputSender sender =
        new InputSender(
            new RejectionFile(directory.resolve("rejected.jsonl")),
            new PrintWriter(Writer.nullWriter()));
    RecordSender.BatchSender target =
        (_, batch) -> {
          sentCount.addAndGet(batch.rowCount());
          return outcome;
        };
    FutureTask<Long> task =
        new FutureTask<>(
            () -> sender.sendInput("input", createInput(), createProducer(), target, 0));
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (thread.isAlive()
        && (sentCount.get() == 0 || thread.getState() != Thread.State.WAITING)) {
      Thread.sleep(10);
    }

    assertThat(sentCount.get()).isBetween(1, RECORD_COUNT - 1);
    outcome.complete(new SendResult(0, RECORD_COUNT - 1, List.of()));
    task.get();
    assertThat(sender.getSavedCount()).isEqualTo(RECORD_COUNT);
  }

  /** The records differ, so that no dictionary shrinks them. The input is never idle. */
  private static InputStream createInput() {
    List<InputStream> parts = new ArrayList<>();
    for (int index = 0; index < RECORD_COUNT; index++) {
      String prefix = (index == 0 ? "note\n" : "") + index;
      parts.add(new ByteArrayInputStream(prefix.getBytes(StandardCharsets.UTF_8)));
      parts.add(new ByteArrayInputStream(RECORD));
    }
    return new SequenceInputStream(Collections.enumeration(parts)) {
      @Override
      public int available() {
        return 1;
      }
    };
  }

  private static Producer createProducer() {
    Map<String, Object> results =
        Map.of(
            "getSource", SOURCE, "getLastSavedSequence", -1L, "flush", CompletableFuture.allOf());
    return (Producer)
        Proxy.newProxyInstance(
            Producer.class.getClassLoader(),
            new Class<?>[] {Producer.class},
            (_, method, _) -> results.get(method.getName()));
  }
}
