package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.FieldType;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.cli.backtest.ArchivedPipeline;
import io.sealflow.cli.backtest.Backtest;
import io.sealflow.cli.backtest.EventSelection;
import io.sealflow.objectstore.ObjectStores;
import io.sealflow.objectstore.S3Settings;
import io.sealflow.operators.guard.StoredZoneRules;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A backtest skips the poison records that the archived cluster has skipped. */
class BacktestSkipTest {
  private static final long POISON_ID = 13;
  private static final Bundle BUNDLE =
      Bundles.create(
          """
          pipeline: skips
          sources:
            events: {fields: {id: int64}}
          components:
            subject:
              type: custom
              class: %s
              inputs: {events: events}
              outputs: {out: {number: int64}}
              paths: [{from: events, to: out, label: CR}]
          sinks: [subject.out]
          """
              .formatted(Subject.class.getName()),
          Map.of("shards", "1"));

  enum Skip {
    EQUAL_RECORDS,
    INHERITED,
    SINGLE_RECORDS
  }

  /** Exceeds the stack at {@link #POISON_ID}. */
  public static final class Subject implements Component {
    private InputField id;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      id = configuration.getInput("events").getField("id");
      output = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      if (row.getLong(id) == POISON_ID) {
        throw new StackOverflowError();
      }
      output.setLong(output.getField("number"), 1).emit();
    }
  }

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void skippedRecordsGoToErrors(Skip skip) throws IOException {
    checkSkips(skip, BUNDLE);
  }

  @Test
  void skipsApplyIfOnlyTheZoneRulesOfTheJarsDiffer() throws IOException {
    var jar = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(jar)) {
      zip.putNextEntry(new ZipEntry("META-INF/sealflow/zone-rules"));
      zip.write(StoredZoneRules.readLocalRules(false).encode());
    }
    checkSkips(Skip.EQUAL_RECORDS, BUNDLE.withJars(List.of(jar.toByteArray())));
  }

  private void checkSkips(Skip skip, Bundle deployed) throws IOException {
    try (ObjectStore store =
        ObjectStores.open("file://" + directory.resolve("archive"), S3Settings.DEFAULT)) {
      ArchiveBuilder builder = new ArchiveBuilder(store, deployed);
      long[] ids = {1, POISON_ID, 2, POISON_ID, 3};
      Batch events = Batch.of(ids.length, Column.of(FieldType.INT64, ids));
      builder.addIncrement(0, SealMap.EMPTY, List.of(builder.writeEvents(0, List.of(events))));
      builder.writeRestorePoint(SourceHistory.NO_MISSING_EVENT);
      builder.addRecord(createDecisions(skip, findPoisonRecord(store)));
      builder.addIncrement(0, SealMap.EMPTY, List.of());
      builder.writeRestorePoint(SourceHistory.NO_MISSING_EVENT);

      assertThat(runBacktest(store)).containsEntry("subject.out", 3L).containsEntry("errors", 2L);
    }
  }

  private static PoisonDecisions createDecisions(Skip skip, PoisonRecord record) {
    Decision single = new Decision(record, List.of(), null, null, true, null, false, List.of());
    return switch (skip) {
      case EQUAL_RECORDS ->
          new PoisonDecisions(0, 0, List.of(new Decision(record, List.of(), null)), List.of());
      case INHERITED -> new PoisonDecisions(0, 0, List.of(), List.of(record));
      case SINGLE_RECORDS -> new PoisonDecisions(0, 0, List.of(single, single), List.of());
    };
  }

  private PoisonRecord findPoisonRecord(ObjectStore store) {
    return Stream.iterate(
            catchThrowable(() -> runBacktest(store)), Objects::nonNull, Throwable::getCause)
        .filter(PoisonRecordException.class::isInstance)
        .map(failure -> ((PoisonRecordException) failure).getRecord())
        .findFirst()
        .orElseThrow();
  }

  private Map<String, Long> runBacktest(ObjectStore store) throws IOException {
    var selection = new EventSelection(SealMap.OPEN, SealMap.CLOSED, false, false);
    var archive = new Archive(store);
    ArchivedPipeline archived = ArchivedPipeline.readLatest(archive);
    return new Backtest(archive, archived, BUNDLE, selection, new PrintWriter(Writer.nullWriter()))
        .writeSinks(Files.createTempDirectory(directory, "output"));
  }
}
