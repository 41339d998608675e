package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.state.PartitionCloser;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.BatchBuilder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LongKeyCloseTest {
  private static final long KEY_COUNT = 60_000;

  /** Their order by code points differs from that by UTF-16 units. */
  private static final List<String> SUFFIXES = List.of("a", "\uff5e", "\ud83d\ude00");

  @Test
  void closeSortsKeysThatFitTheHeapOnlyOnce() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Closes a window with 60 MB of keys, and checks their order. */
  public static void main(String[] arguments) {
    Schema schema = Schema.of(Field.of("key", FieldType.STRING));
    PartitionTable table = new PartitionTable(schema.fields(), new int[0], new StateLayout());
    for (long index = 0; index < KEY_COUNT; index++) {
      BatchBuilder key = new BatchBuilder(schema);
      key.addRow(List.of(createKey(index * 7919 % KEY_COUNT)));
      table.findOrInsert(key.build());
    }
    AtomicLong finishedCount = new AtomicLong();
    PartitionCloser.Finisher finisher =
        (_, keys) -> {
          for (int row = 0; row < keys.rowCount(); row++) {
            assertThat(keys.getColumn(0).getString(row))
                .isEqualTo(createKey(finishedCount.getAndIncrement()));
          }
        };
    PartitionCloser closer = new PartitionCloser(table, 1, finisher, PartitionSelector.ALL, false);
    for (boolean isComplete = false; !isComplete; ) {
      isComplete = closer.continueClose();
    }
    assertThat(finishedCount).hasValue(KEY_COUNT);
  }

  private static String createKey(long rank) {
    return (100_000 + rank / 3) + SUFFIXES.get((int) (rank % 3)) + "x".repeat(1000);
  }
}
