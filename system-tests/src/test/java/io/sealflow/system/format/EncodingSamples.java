package io.sealflow.system.format;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.Hashes;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.FileJournal;
import io.sealflow.storage.journal.Journal;
import io.sealflow.storage.journal.JournalSettings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/** Fixed values in the encodings that are written by hand, which a layout does not describe. */
final class EncodingSamples {
  private static final int JOURNAL_HEADER_BYTES = 28;
  private static final int FIRST_RECORD_POSITION = 4096 + JOURNAL_HEADER_BYTES;

  private record Scalars(
      boolean flag, long integer, double real, List<Number> numbers, String text, int[] array) {}

  private EncodingSamples() {}

  static List<String> describeValues() {
    Scalars scalars =
        new Scalars(true, Long.MIN_VALUE, -1.5, List.of(7L, 0.25), "é", new int[] {-1, 300});
    SealMap region =
        SealMap.ofRanges(List.of(KeyRange.of(3, 9), KeyRange.of(1000, 1L << 40)), 5000)
            .union(
                SealMap.ofRanges(List.of(KeyRange.of(SealKey.ofValues(List.of("a", 2L)))), 2, 7000))
            .union(SealMap.ofAllKeys(1000));
    return List.of(
        "scalars " + formatHex(RecordCodec.of(Scalars.class).encode(scalars)),
        "seal map " + formatHex(RecordCodec.of(SealMap.class).encode(region)),
        "batch " + formatHex(BatchCodec.encode(createBatch())),
        "long batch " + Hashes.hashBytes(BatchCodec.encode(createLongBatch())));
  }

  static String describeHashes() {
    long entryHash = Hashes.combine(1, Hashes.hashBytes(new byte[] {1, 2, 3}));
    return "hashes " + entryHash + " " + Arrays.toString(Hashes.hashRows(createBatch()));
  }

  /** Returns the header and the first record of a journal file. */
  static String describeJournal() {
    Simulation simulation = new Simulation(1);
    NodeContext node = simulation.addNode(1, NodeRole.INGEST, _ -> {}).getContext();
    Journal journal = FileJournal.open(node.loop(), node.disk(), JournalSettings.SMALL);
    journal.append(
        new LogGroup(LogGroup.Kind.OUTPUT, 2).getLog(3), 4, 5, new LogEntry.StepComplete(6));
    journal.sync(() -> {});
    simulation.runFor(Duration.ofSeconds(1));
    Disk directory = node.disk().openDirectory("journal");
    try (DiskFile file = directory.openFile(directory.listNames().getFirst())) {
      // The ranges leave out the random salt, and the checksum that covers it.
      return "journal file %s %s"
          .formatted(readHex(file, 0, 16), readHex(file, FIRST_RECORD_POSITION + Long.BYTES, 46));
    }
  }

  private static Batch createBatch() {
    List<FieldType> types =
        List.of(
            FieldType.INT64,
            FieldType.FLOAT64,
            FieldType.BOOL,
            FieldType.STRING,
            FieldType.TIMESTAMP);
    return new BatchBuilder(types)
        .addRow(List.of(-3L, 0.5, true, "é", 1_767_225_600_000L))
        .addRow(Arrays.asList(null, null, null, null, null))
        .addRow(List.of(900L, -2.0, false, "second", 1_767_225_600_250L))
        .build();
  }

  /** Has a striped column of each width, an ascending column and one with few values. */
  private static Batch createLongBatch() {
    int rowCount = 3001;
    Random random = new Random(1);
    List<LongStream> columns = new ArrayList<>();
    for (int width = 1; width <= Long.SIZE; width++) {
      int shift = Long.SIZE - width;
      columns.add(LongStream.generate(() -> random.nextLong() >>> shift).limit(rowCount));
    }
    columns.add(LongStream.range(0, rowCount).map(row -> row * row));
    columns.add(LongStream.range(0, rowCount).map(row -> row % 5 * 1000));
    return new Batch(
        rowCount,
        columns.stream().map(values -> Column.of(FieldType.INT64, values.toArray())).toList());
  }

  private static String readHex(DiskFile file, long position, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    file.read(position, bytes);
    return formatHex(bytes.array());
  }

  private static String formatHex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}
