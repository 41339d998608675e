package io.sealflow.system;

import static io.sealflow.system.CardEvents.HOUR;
import static io.sealflow.system.CardEvents.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.time.StoredZone;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.objectstore.ObjectStores;
import io.sealflow.objectstore.S3Settings;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.system.CardEvents.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs {@code sealflow run --archive} over archives that an {@link ArchiveBuilder} writes. */
class BacktestTest {
  private static final String PIPELINE = CardEvents.createPipeline(3, "second");
  private static final String TWO_TIMES =
      """
      pipeline: days
      sources:
        events:
          fields: {time: {type: timestamp, precision: ms}, paid_time: {type: timestamp, precision: ms}}
          derived: {day: "window(paid_time, '1d', 'Asia/Tokyo')"}
          seal: [%s]
      components:
        counts: {type: aggregate, input: events, by: [%<s], compute: {n: count(*)}}
      sinks: [counts]
      """;
  private static final int HOUR_COUNT = 8;

  /** The cluster has closed half of the last hour. */
  private static final long CLOSED_MILLIS = START + HOUR_COUNT * HOUR - HOUR / 2;

  private static final List<Event> EVENTS =
      CardEvents.generateEvents(new Random(1), 200_000, HOUR_COUNT, 500);

  @TempDir Path directory;
  private final List<EntryObject> objects = new ArrayList<>();
  private ObjectStore store;

  @BeforeEach
  void openStore() {
    store = ObjectStores.open("file://" + directory.resolve("archive"), S3Settings.DEFAULT);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void emitsOnlyTheWindowsThatTheClusterHadClosed() throws IOException {
    writeArchive();

    CommandResult result = runBacktest(PIPELINE);

    checkResults(result, event -> event.time() < START + 7 * HOUR);
    assertThat(result.error())
        .contains("Processed 200,000 events", "closed before 2026-01-01T07:30:00Z", "--seal-all");
    checkResults(runBacktest(PIPELINE, "--seal-all", "--shards=1"), _ -> true);
  }

  @Test
  void emitsTheWindowsOfKeysThatTheClusterHadClosed() throws IOException {
    var keys = new KeyRange(SealKey.of(1), SealKey.of(100));
    SealMap closed = SealMap.ofRanges(List.of(keys), SealMap.CLOSED);
    writeArchive(createBundle(PIPELINE), closed, SourceHistory.NO_MISSING_EVENT);

    checkResults(
        runBacktest(PIPELINE), event -> event.time() < START + 7 * HOUR || event.merchant() <= 100);
    // Merchant 50 is closed, but event 50 is not.
    String byEvent = PIPELINE.replace("merchant_id, ", "").replace("seal: [", "seal: [event_id, ");
    assertThat(runBacktest(byEvent).status()).isZero();
    assertThat(readSorted("totals")).hasSize(7);
  }

  @Test
  void readsOnlyTheTimeRange() throws IOException {
    writeArchive();
    Files.delete(getPath(objects.getFirst()));
    Files.delete(getPath(objects.getLast()));
    long fromMillis = START + 2 * HOUR + 600_000;
    long toMillis = START + 5 * HOUR + 600_000;
    String from = "--from=2026-01-01T03:10+01:00";
    String to = "--to=" + Instant.ofEpochMilli(toMillis);

    checkResults(
        runBacktest(PIPELINE, from, to),
        event -> event.time() >= START + 3 * HOUR && event.time() < START + 5 * HOUR);
    checkResults(
        runBacktest(PIPELINE, from, to, "--seal-all"),
        event -> event.time() >= fromMillis && event.time() < toMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "2026-01-01T02:00Z, 2",
    "2026-01-01T02:00:00.001Z, 3",
    "2026-01-01T01:59Z, 2",
    "2025-12-31T23:30Z, 0"
  })
  void emitsOnlyTheWindowsThatAreCompleteAfterFrom(String from, int firstHour) throws IOException {
    writeArchive();

    checkResults(
        runBacktest(PIPELINE, "--from=" + from),
        event -> event.time() >= START + firstHour * HOUR && event.time() < START + 7 * HOUR);
  }

  @Test
  void runsAnotherPipelineWithOtherFieldsAndAnotherSeal() throws IOException {
    writeArchive();
    String pipeline =
        """
        pipeline: declines
        sources:
          events:
            fields: {status: string, note: {type: string, optional: true}, event_time: timestamp}
            derived: {period: "window(event_time, '2h')"}
            seal: [period]
        components:
          declined: {type: filter, input: events, where: "status = 'declined' and note is null"}
          counts: {type: aggregate, input: declined, by: [period], compute: {n: count(*)}}
        sinks: [counts]
        """;

    CommandResult result = runBacktest(pipeline);

    assertThat(result.status()).as(result.error()).isZero();
    List<String> expected = new ArrayList<>();
    for (long start : List.of(START, START + 2 * HOUR, START + 4 * HOUR)) {
      long count =
          EVENTS.stream()
              .filter(event -> event.status().equals("declined"))
              .filter(event -> event.time() >= start && event.time() < start + 2 * HOUR)
              .count();
      expected.add("{\"period\":\"%s\",\"n\":%d}".formatted(Instant.ofEpochMilli(start), count));
    }
    assertThat(readSorted("counts")).isEqualTo(expected);
  }

  @Test
  void fromLeavesTheWindowsOfAnotherTimeOpen() throws IOException {
    writeTwoTimes(createBundle(TWO_TIMES.formatted("time")));
    String pipeline = TWO_TIMES.formatted("day");
    String from = "--from=2026-01-01T01:00:00Z";

    assertThat(runBacktest(pipeline, from).error()).contains("not closed", "--seal-all");
    assertThat(readSorted("counts")).isEmpty();
    assertThat(runBacktest(pipeline, from, "--seal-all").status()).isZero();
    assertThat(readSorted("counts")).containsExactly("{\"day\":\"2025-12-31T15:00:00Z\",\"n\":1}");
    assertThat(runBacktest(pipeline, "--from=2026-01-01T00:00:00Z").status()).isZero();
    assertThat(readSorted("counts")).containsExactly("{\"day\":\"2025-12-31T15:00:00Z\",\"n\":2}");
  }

  @ParameterizedTest
  @EnumSource(names = {"V4", "V5"})
  void usesTheDeployedRulesOfATimeZone(RuleVersion rules) throws IOException {
    String pipeline = TWO_TIMES.formatted("day");
    var oneHourAhead = new StoredZone("Asia/Tokyo", "3600");
    var files = new PipelineFiles("pipeline.yaml", pipeline, Map.of(), rules);
    writeTwoTimes(Bundles.create(files.addZones(List.of(oneHourAhead)), List.of(), Map.of()));

    assertThat(runBacktest(pipeline).status()).isZero();
    assertThat(readSorted("counts")).containsExactly("{\"day\":\"2025-12-31T23:00:00Z\",\"n\":2}");
  }

  @Test
  void knownBugLocalZoneRulesRefuseTheDeployedPipeline() throws IOException {
    String pipeline =
        TWO_TIMES
            .formatted("day")
            .replace("Asia/Tokyo", "Europe/Berlin")
            .replace(
                "input: events, by: [day]",
                "input: events, by: [time], rolling: {time: day, size: 7d}");
    var withoutClockChanges = new StoredZone("Europe/Berlin", "3600");
    var files = new PipelineFiles("pipeline.yaml", pipeline, Map.of(), RuleVersion.V5);
    writeTwoTimes(
        Bundles.create(files.addZones(List.of(withoutClockChanges)), List.of(), Map.of()));

    // Once this is fixed, the backtest must succeed.
    checkFailure(runBacktest(pipeline), "UNEVEN_WINDOW");
  }

  /** Archives an ended source with two events of one day. */
  private void writeTwoTimes(Bundle bundle) {
    var builder = new ArchiveBuilder(store, bundle);
    Column times = Column.of(FieldType.TIMESTAMP, new long[] {START, START + 2 * HOUR});
    List<Batch> batches = List.of(Batch.of(2, times, times));
    builder.addIncrement(0, SealMap.FULL, List.of(builder.writeEvents(0, batches)));
    builder.writeRestorePoint(SourceHistory.NO_MISSING_EVENT);
  }

  @Test
  void readsTheMillisecondsOfAnEarlierRelease() throws IOException {
    Bundle released = Bundles.planBundle(createBundle(PIPELINE), RuleVersion.V3);
    writeArchive(released, SealMap.FULL, SourceHistory.NO_MISSING_EVENT);

    checkResults(runBacktest(PIPELINE), _ -> true);
    checkResults(runBacktest(PIPELINE.replace("= 'approved'", "<> 'declined'")), _ -> true);
  }

  @Test
  void joinsSourcesByNameFromS3AndReadsAnUntimedOneWhole() throws Exception {
    String payments = "  payments: {fields: {id: int64, time: timestamp}, seal: [time]}\n";
    String blocked = "  blocked: {fields: {id: int64}}\n";
    String pipeline =
        """
        pipeline: matches
        sources:
        %scomponents:
          matches: {type: join, inputs: {left: payments, right: blocked}, on: [id]}
        sinks: [matches]
        """;
    try (var server = new S3Server(directory.resolve("server"))) {
      store.close();
      store = ObjectStores.open("s3://" + S3Server.BUCKET + "/archive", server.getSettings());
      var builder = new ArchiveBuilder(store, createBundle(pipeline.formatted(payments + blocked)));
      for (long id = 0; id < 10; id++) {
        Column ids = Column.of(FieldType.INT64, new long[] {id});
        Batch payment = Batch.of(1, ids, Column.of(FieldType.TIMESTAMP, new long[] {id * 1000}));
        builder.addIncrement(0, SealMap.EMPTY, List.of(builder.writeEvents(0, List.of(payment))));
        List<Batch> entries = id % 2 == 0 ? List.of(Batch.of(1, ids)) : List.of();
        builder.addIncrement(1, SealMap.EMPTY, List.of(builder.writeEvents(1, entries)));
      }
      builder.writeRestorePoint(SourceHistory.NO_MISSING_EVENT);

      CommandResult result =
          runBacktest(
              pipeline.formatted(blocked + payments),
              "--archive-endpoint=" + server.getSettings().endpoint(),
              "--archive-region=" + S3Server.REGION,
              "--from=1970-01-01T00:00:05Z");

      assertThat(result.error()).contains("The source blocked was not sealed on a time");
      assertThat(readSorted("matches"))
          .containsExactly(
              "{\"id\":6,\"time\":\"1970-01-01T00:00:06Z\"}",
              "{\"id\":8,\"time\":\"1970-01-01T00:00:08Z\"}");
    }
  }

  @Test
  void keepsAssignedTimes() throws IOException {
    String pipeline =
        """
        pipeline: arrivals
        sources:
          events: {fields: {time: {type: timestamp, assigned: ingest}, id: int64}, seal: [time]}
        components:
          copies: {type: map, input: events, select: {time: time}}
        sinks: [copies]
        """;
    var builder = new ArchiveBuilder(store, createBundle(pipeline));
    long[] values = {1_000_007};
    Batch batch =
        Batch.of(
            1, Column.of(FieldType.TIMESTAMP_MICROS, values), Column.of(FieldType.INT64, values));
    builder.addIncrement(0, SealMap.EMPTY, List.of(builder.writeEvents(0, List.of(batch))));
    builder.writeRestorePoint(SourceHistory.NO_MISSING_EVENT);

    assertThat(runBacktest(pipeline).status()).isZero();
    assertThat(readSorted("copies")).containsExactly("{\"time\":\"1970-01-01T00:00:01.000007Z\"}");
  }

  @Test
  void refusesARangeWithExpiredEvents() throws IOException {
    writeArchive(createBundle(PIPELINE), SealMap.FULL, START + HOUR);

    String message = "events of source 'events' up to 2026-01-01T01:00:00Z have expired";
    checkFailure(runBacktest(PIPELINE), message);
    checkFailure(runBacktest(PIPELINE, "--from=2026-01-01T01:00:00Z"), message);
    checkResults(
        runBacktest(PIPELINE, "--from=2026-01-01T01:00:00.001Z", "--seal-all"),
        event -> event.time() > START + HOUR);
    checkResults(runBacktest(PIPELINE, "--allow-missing"), _ -> true);
  }

  @Test
  void namesEachMissingOrCorruptObjectAndKeepsEarlierResults() throws IOException {
    writeArchive();
    checkResults(runBacktest(PIPELINE, "--seal-all"), _ -> true);
    List<Path> paths = new ArrayList<>(List.of(getPath(objects.get(objects.size() / 2))));
    for (String prefix : List.of("pages", "metadata")) {
      store
          .list(prefix)
          .join()
          .forEach(info -> paths.add(directory.resolve("archive/" + info.key())));
    }

    for (Path path : paths) {
      byte[] bytes = Files.readAllBytes(path);
      Files.delete(path);
      checkFailure(runBacktest(PIPELINE), path + " is missing");
      bytes[bytes.length / 2] ^= 1;
      Files.write(path, bytes);
      checkFailure(runBacktest(PIPELINE), path + " is corrupt");
      bytes[bytes.length / 2] ^= 1;
      Files.write(path, bytes);
    }

    checkFiles(_ -> true);
    assertThat(directory.resolve("output").toFile().list())
        .containsExactlyInAnyOrder("totals.jsonl", "holds.jsonl", "errors.jsonl", "rejected.jsonl");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          events | payments | no source 'payments'; its sources are [events]
          event_id: int64 | event_id: string | its field 'event_id' changes from int64 to string
          status: string | status: string, mcc: int64 | its field 'mcc' is neither archived nor
          amount_cents: int64 | amount_cents: {type: int64, min: 0} | has a narrower min or max
          time: timestamp | time: {type: timestamp, precision: ms} | changes its precision
          """)
  void refusesASourceThatTheArchivedEventsMayViolate(String text, String edited, String message)
      throws IOException {
    writeArchive();
    checkFailure(runBacktest(PIPELINE.replace(text, edited)), message);
  }

  @Test
  void explainsInvalidArguments() throws IOException {
    checkFailure(runBacktest(PIPELINE), store.getUrl() + " has no restore point");
    assertThat(runBacktest(PIPELINE, "--from=2026-01-01").error()).contains("--from needs a time");
    assertThat(runBacktest(PIPELINE, "--from=2026-01-01T00:00Z", "--to=2026-01-01T00:00Z").error())
        .contains("is not before --to");
    assertThat(runBacktest(PIPELINE, "--input=events=a.csv").error())
        .contains("mutually exclusive");
  }

  private void writeArchive() {
    writeArchive(createBundle(PIPELINE), SealMap.EMPTY, SourceHistory.NO_MISSING_EVENT);
  }

  /** Archives each half hour as an increment, whose events are in no order. */
  private void writeArchive(Bundle bundle, SealMap lastClosed, long maxMissingTimeMillis) {
    ArchiveBuilder builder = new ArchiveBuilder(store, bundle);
    for (long end = START + HOUR / 2; end <= START + HOUR_COUNT * HOUR; end += HOUR / 2) {
      long endMillis = end;
      List<EntryObject> added =
          EVENTS.stream()
              .filter(event -> event.time() >= endMillis - HOUR / 2 && event.time() < endMillis)
              .sorted(Comparator.comparingLong(Event::id))
              .gather(Gatherers.windowFixed(700))
              .map(CardEvents::toBatch)
              .gather(Gatherers.windowFixed(8))
              .map(batches -> builder.writeEvents(0, batches))
              .toList();
      objects.addAll(added);
      builder.addIncrement(0, SealMap.ofAllKeys(Math.min(end, CLOSED_MILLIS)), added);
    }
    builder.addIncrement(0, lastClosed.union(SealMap.ofAllKeys(CLOSED_MILLIS)), List.of());
    builder.writeRestorePoint(maxMissingTimeMillis);
  }

  private static Bundle createBundle(String pipeline) {
    return Bundles.create(pipeline, Map.of());
  }

  private Path getPath(EntryObject object) {
    return directory.resolve("archive").resolve(object.key());
  }

  private CommandResult runBacktest(String pipeline, String... options) throws IOException {
    Path file = Files.writeString(directory.resolve("pipeline.yaml"), pipeline);
    Stream<Object> arguments =
        Stream.of(
            "run", file, "--archive", store.getUrl(), "--output", directory.resolve("output"));
    return CommandResult.execute(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private static void checkFailure(CommandResult result, String message) {
    assertThat(result.error()).contains(message).doesNotContain("Exception");
    assertThat(result.status()).isEqualTo(1);
  }

  private void checkResults(CommandResult result, Predicate<Event> isIncluded) throws IOException {
    assertThat(result.status()).as(result.error()).isZero();
    checkFiles(isIncluded);
  }

  private void checkFiles(Predicate<Event> isIncluded) throws IOException {
    var expected = CardEvents.computeResults(EVENTS.stream().filter(isIncluded).toList());
    assertThat(expected.holds()).hasSizeGreaterThan(100);
    assertThat(readSorted("totals"))
        .isEqualTo(CardEvents.formatRecords(expected.totals(), "total_cents", "event_count"));
    assertThat(readSorted("holds"))
        .isEqualTo(CardEvents.formatRecords(expected.holds(), "crossing_event_id", "total_cents"));
  }

  private List<String> readSorted(String sink) throws IOException {
    return Files.readAllLines(directory.resolve("output/" + sink + ".jsonl")).stream()
        .sorted()
        .toList();
  }
}
