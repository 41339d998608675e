package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.cli.run.RepeatableSender;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SendResult.Refusal;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.metadata.ProducerInputs.Attempt;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import io.sealflow.protocol.seal.KeyRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that are sent again, with far more late lines than a producer's log remembers. */
class RepeatedInputTest {
  private static final int LINE_COUNT = 150_000;
  private static final String PIPELINE =
      """
      pipeline: ids
      sources:
        events:
          fields: {id: {type: int64, min: -1000}, time: {type: timestamp, precision: ms}}
          derived: {tick: "window(time, '100ms')"}
          seal: [id, tick]
          producers: 2 # The second is silent, so nothing closes.
          session_timeout: never
      sinks: [events]
      """;

  @TempDir static Path directory;
  private static DeployedPipeline pipeline;

  @BeforeAll
  static void startCluster() throws IOException {
    pipeline =
        new DeployedPipeline(
            LocalCluster.start(
                directory.resolve("cluster"), new ClusterLayout(1, 3, 3).withSharedNodes()),
            PIPELINE,
            1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    pipeline.close();
  }

  @Test
  void comparesRetriesAcrossFiles() throws Exception {
    Path input = Files.createDirectory(directory.resolve("parts"));
    String lines = "{\"id\":-800,\"time\":\"2026-01-01T00:00:01Z\"}\n".repeat(100);
    for (int index = 0; index < 100; index++) {
      Files.writeString(input.resolve(index + ".jsonl"), lines);
    }
    Path whole = Files.writeString(directory.resolve("whole.jsonl"), lines.repeat(100));

    for (Path path : List.of(whole, input)) {
      CommandResult result =
          CommandResult.execute(
              "produce",
              "events",
              path,
              "--producer=parts",
              "--first-sequence=0",
              "--rejected",
              directory.resolve("parts.jsonl"),
              "--cluster",
              directory.resolve("cluster"));
      assertThat(result.output())
          .as(result.error())
          .contains(path.equals(whole) ? "10000 saved" : "10000 already saved");
    }
  }

  @Test
  void refusedLineAdvancesNoSeal() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("refused.csv"),
            "id,time\n-900,2026-01-01T00:00:01Z\n-1001,2026-06-01T00:00:00Z\n");

    CommandResult result =
        CommandResult.execute(
            "produce",
            "events",
            file,
            "--producer=refused",
            "--max-lateness=1s",
            "--rejected",
            directory.resolve("refused.jsonl"),
            "--cluster",
            directory.resolve("cluster"));

    assertThat(result.output()).contains("1 saved", "1 rejected");
    try (Producer producer =
        pipeline.client.openProducer(ProducerOptions.of("events", "refused")).join()) {
      assertThat(Instant.ofEpochMilli(producer.getSealedRegion().getMinTime()))
          .isEqualTo("2026-01-01T00:00:00Z");
    }
  }

  @Test
  void outlyingLinesMakeNoSuccessorLate() throws Exception {
    // The bursts include one across the seal after line 65,536.
    Stream<String> lines =
        LongStream.range(0, 80_000)
            .mapToObj(line -> "-800," + ((line + 50) % 8192 < 100 ? line + 300_000 : line));
    Path file =
        Files.write(
            directory.resolve("outliers.csv"), Stream.concat(Stream.of("id,time"), lines).toList());

    CommandResult result =
        CommandResult.execute(
            "produce",
            "events",
            file,
            "--producer=outliers",
            "--max-lateness=1s",
            "--rejected",
            directory.resolve("outliers.jsonl"),
            "--cluster",
            directory.resolve("cluster"));

    assertThat(result.output()).contains("80000 saved");
    try (Producer producer = openProducer("outliers")) {
      assertThat(producer.getSealedRegion().getMinTime()).isEqualTo(78_900);
    }
  }

  @Test
  void repeatedCommandRejectsTheSameLines() throws Exception {
    long[] times = drawTimes(new Random(1));
    Path file =
        Files.write(
            directory.resolve("late.csv"),
            Stream.concat(Stream.of("id,time"), Arrays.stream(times).mapToObj(time -> "-1," + time))
                .toList());
    List<List<String>> rejections = new ArrayList<>();
    for (String sealOption :
        List.of("--max-lateness=1s", "--max-lateness=1s", "--seal-all", "--max-lateness=1ms")) {
      Path rejected = directory.resolve("rejected-" + rejections.size());
      CommandResult result =
          CommandResult.execute(
              "produce",
              "events",
              file,
              sealOption,
              "--rejected",
              rejected,
              "--cluster",
              directory.resolve("cluster"));
      assertThat(result.status()).as(result.error()).isEqualTo(1);
      rejections.add(
          Files.readAllLines(rejected).stream()
              .map(line -> line.substring(0, line.indexOf("reason")))
              .toList());
    }

    assertThat(rejections.getFirst())
        .hasSizeGreaterThan(10_000)
        .allMatch(line -> line.contains("WINDOW_SEALED"));
    assertThat(Set.copyOf(rejections).size()).isOne();
    assertThat(
            pipeline.readDrained("events").stream()
                .filter(row -> row.getFirst().equals(-1L))
                .count())
        .isEqualTo(LINE_COUNT - rejections.getFirst().size());
  }

  @Test
  void inputThatIsExtendedAfterAnUnclosedQuoteRecomputesItsLateLines() throws Exception {
    String text =
        Arrays.stream(drawTimes(new Random(1)))
            .mapToObj(time -> "-2," + time + "\n")
            .collect(Collectors.joining("", "id,time\n", "-2,\"" + LINE_COUNT));
    Path file = Files.writeString(directory.resolve("extended.csv"), text);
    Path rejected = directory.resolve("extended.jsonl");
    Object[] arguments = {
      "produce",
      "events",
      file,
      "--producer=extended",
      "--max-lateness=1s",
      "--rejected",
      rejected,
      "--cluster",
      directory.resolve("cluster")
    };
    assertThat(CommandResult.execute(arguments).error()).contains("not closed");
    int lateCount = Files.readAllLines(rejected).size();
    Files.writeString(file, text + "\"\n");

    assertThat(CommandResult.execute(arguments).output())
        .startsWith("1 saved, %d already saved".formatted(LINE_COUNT - lateCount));
    assertThat(Files.readString(rejected).contains("OUTCOME_UNKNOWN")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyAttemptReportsTheOriginalOutcomes(long seed) {
    Random random = new Random(seed);
    long[] times = drawTimes(random);
    List<Attempt> attempts = new ArrayList<>();
    List<Long> refused = List.of();
    int sentCount = 0;
    for (int index = 0; index < 6; index++) {
      try (Producer producer = openProducer("attempts-" + seed)) {
        // As when windows have closed while the producer was away.
        producer.seal(List.of(KeyRange.of(index, index + 1)), random.nextInt(LINE_COUNT)).join();
        Long latenessMillis = random.nextInt(4) == 0 ? null : random.nextLong(5000);
        attempts.add(new Attempt(sentCount, producer.getSealedRegion(), latenessMillis));
        Input input = new Input(1L, 0, false, LINE_COUNT, List.copyOf(attempts));
        int previousCount = sentCount;
        sentCount = Math.min(LINE_COUNT, sentCount + random.nextInt(20_000, 60_000));

        List<Refusal> refusals =
            sendLines(
                new RepeatableSender(producer, input, latenessMillis), times, sentCount, random);

        assertThat(refusals)
            .allMatch(refusal -> refusal.code() == ProducerException.Code.WINDOW_SEALED);
        List<Long> sequences = refusals.stream().map(Refusal::sequence).toList();
        assertThat(
                sequences.stream()
                    .filter(sequence -> sequence < previousCount)
                    .toList()
                    .equals(refused))
            .isTrue();
        refused = sequences;
      }
    }
    assertThat(refused.size()).isBetween(10_000, sentCount - 10_000);
  }

  @Test
  void fencedSessionCannotClaimTheEventsOfItsSuccessor() {
    try (Producer fenced = openProducer("shared");
        Producer _ = openProducer("shared")) {
      InputHistory history =
          new InputHistory(1, List.of(new Input(1L, 0, false, 0, List.of())), true);

      assertThatThrownBy(
              () ->
                  pipeline
                      .client
                      .getAdminClient()
                      .storeInputs("events", "shared", fenced.getSessionId(), history)
                      .join())
          .hasMessageContaining("another command");
    }
  }

  private static Producer openProducer(String name) {
    return pipeline
        .client
        .openProducer(ProducerOptions.of("events", name).withImmutableInput())
        .join();
  }

  /** Returns rising times, of which a third is much earlier, and a few are far in the future. */
  private static long[] drawTimes(Random random) {
    return LongStream.range(0, LINE_COUNT)
        .map(line -> random.nextInt(3) == 0 ? random.nextLong(line + 1) : line)
        .map(time -> random.nextInt(1000) == 0 ? Long.MAX_VALUE / 2 : time)
        .toArray();
  }

  private static List<Refusal> sendLines(
      RepeatableSender sender, long[] times, int lineCount, Random random) {
    List<Refusal> refusals = new ArrayList<>();
    for (int from = 0; from < lineCount; ) {
      int to = Math.min(lineCount, from + random.nextInt(1, 30_000));
      long[] sequences = LongStream.range(from, to).toArray();
      Batch batch =
          Batch.of(
              to - from,
              Column.of(
                  FieldType.INT64,
                  Arrays.stream(sequences).map(sequence -> sequence % 16).toArray()),
              Column.of(FieldType.TIMESTAMP, Arrays.copyOfRange(times, from, to)));
      List<Refusal> added = sender.sendBatch(sequences, batch).join().refusals();
      assertThat(added).allMatch(refusal -> sequences[refusal.row()] == refusal.sequence());
      refusals.addAll(added);
      from = to;
    }
    return refusals;
  }
}
