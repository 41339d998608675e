package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.cli.run.InputNumbering;
import io.sealflow.cli.run.InputSelection;
import io.sealflow.cli.run.InputSelector;
import io.sealflow.client.AdminClient;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.control.ProducerRequests;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sequences of {@code produce} commands with overlapping files, and streams. */
class ProduceCommandTest {
  private static final String PIPELINE =
      """
      pipeline: inputs
      sources:
        growing: {fields: {id: int64}}
        appended: {fields: {id: int64}}
        partial: {fields: {id: int64}}
        multiline: {fields: {id: int64}}
        rejecting: {fields: {id: int64}}
        conflicting: {fields: {id: int64}}
        upgraded: {fields: {id: int64}}
        globbed: {fields: {id: int64}}
        mixed: {fields: {id: int64}}
        shifted: {fields: {id: int64}}
        renamed: {fields: {id: int64}}
        resumed: {fields: {id: int64}}
        continued: {fields: {time: timestamp}, seal: [time]}
        extended:
          fields: {time: timestamp}
          seal: [time]
          producers: 3 # The third is silent, so nothing closes.
          session_timeout: never
        timed:
          fields: {time: timestamp}
          seal: [time]
          session_timeout: never
      sinks: [partial, multiline, growing, appended, rejecting, conflicting, upgraded, globbed, mixed, shifted, renamed, resumed, continued, extended, timed]
      """;
  private static final long START_MILLIS = 1_600_000_000_000L;

  @TempDir static Path clusterDirectory;
  private static DeployedPipeline pipeline;
  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    pipeline =
        new DeployedPipeline(
            LocalCluster.start(clusterDirectory, new ClusterLayout(1, 3, 3).withSharedNodes()),
            PIPELINE,
            1);
    for (String sink :
        List.of(
            "partial",
            "multiline",
            "growing",
            "appended",
            "rejecting",
            "conflicting",
            "renamed",
            "resumed",
            "upgraded")) {
      pipeline
          .client
          .openConsumer(ConsumerOptions.of(sink).withSubscription("test"))
          .join()
          .close();
    }
  }

  @AfterAll
  static void stopCluster() {
    pipeline.close();
  }

  @Test
  void unchangedFileIsSavedOnceInAnyCombinationOfFiles() throws Exception {
    Path first = writeFile("b.csv", "id\n1\n2\n");
    assertThat(runProduce("growing", directory).output()).startsWith("2 saved");
    writeFile("a.csv", "id\n3\n");
    assertThat(runProduce("growing", directory).output()).startsWith("1 saved");
    assertThat(runProduce("growing", directory).output()).startsWith("0 saved, 1 already");
    Files.delete(first);
    assertThat(runProduce("growing", directory).output()).startsWith("0 saved");

    assertThat(readIds("growing")).containsExactly(1L, 2L, 3L);
    assertThat(runProduce("growing", directory, "--new-input").output()).startsWith("1 saved");
  }

  @Test
  void filesOfAnEarlierReleaseKeepTheirOutcomesAndAreThenKnownSingly() throws Exception {
    List<Path> files = List.of(writeFile("a.csv", "id\n1,\n"), writeFile("b.csv", "id\n2\n"));
    try (Producer producer =
        pipeline.client.openProducer(ProducerOptions.of("upgraded", "0")).join()) {
      var attempt = new ProducerInputs.Attempt(0, SealMap.EMPTY, null);
      var input =
          new ProducerInputs.Input(
              new InputSelector(files).selectAll().fingerprint(),
              0,
              true,
              0,
              List.of(attempt),
              null);
      pipeline
          .client
          .getAdminClient()
          .storeInputs(
              "upgraded",
              "0",
              producer.getSessionId(),
              new ProducerRequests.InputHistory(1, List.of(input), true))
          .join();
      producer.send(1, List.of(1L)).join();
      producer.send(3, List.of(2L)).join();
    }

    for (int repetition = 0; repetition < 2; repetition++) {
      assertThat(runProduce("upgraded", directory).output())
          .startsWith("0 saved, 2 already saved, 0 rejected");
    }
    writeFile("c.csv", "id\n3\n4,\n");
    assertThat(runProduce("upgraded", directory).output())
        .startsWith("1 saved, 0 already saved, 1 rejected");
    assertThat(readIds("upgraded")).containsExactly(1L, 2L, 3L);
  }

  @Test
  void grownAndRenamedFilesSaveOnlyTheirNewLines() throws Exception {
    Path csv = writeFile("a.csv", "id,note\r\n1,\"x\r\ny\"\r\n\r\n2,");
    Path json = writeFile("b.jsonl", "{\"id\": 3}\n{\"id\": 4");
    assertThat(runProduce("appended", directory).output())
        .startsWith("3 saved, 0 already saved, 1 rejected");

    Files.writeString(csv, "\r\n5,\r\nx,\r\n", StandardOpenOption.APPEND);
    Files.writeString(json, "0}\n", StandardOpenOption.APPEND);
    assertThat(runProduce("appended", directory).output())
        .startsWith("2 saved, 0 already saved, 1 rejected");
    assertThat(Files.readAllLines(directory.resolve("rejected.jsonl")).getLast())
        .contains("\"line\":7");
    assertThat(runProduce("appended", directory).output())
        .startsWith("0 saved, 2 already saved, 1 rejected");

    Files.writeString(
        Files.move(csv, directory.resolve("c.csv")), "6,\r\n", StandardOpenOption.APPEND);
    writeFile("a.csv", "id\n7\n");
    assertThat(runProduce("appended", directory).output())
        .startsWith("2 saved, 0 already saved, 0 rejected");

    // The refused seal interrupts the input after its lines.
    Files.writeString(csv, "8\n", StandardOpenOption.APPEND);
    assertThat(runProduce("appended", directory, "--seal-before=2026-01-01T00:00:00Z").status())
        .isNotZero();
    Files.writeString(csv, "9\n", StandardOpenOption.APPEND);
    assertThat(runProduce("appended", directory).output())
        .startsWith("1 saved, 1 already saved, 0 rejected");

    writeFile("a.csv", "id\n7\n10\n");
    assertThat(runProduce("appended", directory).error())
        .contains("a.csv has changed", "--new-input");
    assertThat(readIds("appended")).containsExactly(1L, 2L, 3L, 5L, 6L, 7L, 8L, 9L, 40L);
  }

  @Test
  void interruptedInputIsFinishedAfterItsIncompleteLinesHaveGrown() throws Exception {
    Path json = writeFile("a.jsonl", "{\"id\": 1}\n{\"id\": ");
    Path quoted = writeFile("b.csv", "id,note\n4,\n5,\"x\n");
    Path unsent = writeFile("c.csv", "id\n6\n7");
    assertThat(runProduce("partial", directory).error()).contains("not closed");
    Files.writeString(json, "2}\n{\"id\": 3}\n", StandardOpenOption.APPEND);
    Files.writeString(quoted, "y\"\n", StandardOpenOption.APPEND);
    Files.writeString(unsent, "0\n", StandardOpenOption.APPEND);

    runProduce("partial", directory);

    assertThat(runProduce("partial", directory).output()).startsWith("0 saved");
    assertThat(readIds("partial")).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 70L);

    Files.move(quoted, quoted.resolveSibling("b.csv.1"));
    writeFile("b.csv", "id,note\n80,rotated\n");
    assertThat(runProduce("partial", directory).output()).startsWith("1 saved");
  }

  @Test
  void renamedFragmentIsNotCompletedFromAFileThatWasSentBefore() throws Exception {
    writeFile("a.csv", "id\n\"11\"\n");
    runProduce("renamed", directory);
    writeFile("b.csv", "id\n\"12\"\n");
    writeFile("c.csv.part", "id\n\"1");
    assertThat(runProduce("renamed", directory).error()).contains("not closed");
    Files.move(writeFile("c.csv.part", "id\n\"13\"\n"), directory.resolve("c.csv"));

    assertThat(runProduce("renamed", directory).output())
        .startsWith("1 saved, 1 already saved, 0 rejected");

    assertThat(readIds("renamed")).containsExactly(11L, 12L, 13L);
  }

  @Test
  void correctedFileOfAnAbandonedExtendedInputIsRefused() throws Exception {
    String producer = "--producer=abandoned";
    Path log = writeFile("log", "id\n1\n\"2");
    runProduce("globbed", log, producer);
    writeFile("log", "id\n1\n\"2\"\n\"3\"x\n");
    assertThat(runProduce("globbed", log, producer).error()).contains("line 4");
    Files.move(log, directory.resolve("log.1"));
    runProduce("globbed", writeFile("log", "id\n4\n"), producer, "--new-input");
    Path rotated = writeFile("log.1", "id\n1\n\"2\"\n3\n");

    assertThat(runProduce("globbed", rotated, producer).error())
        .contains("belongs to the interrupted input");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void extendedInputSealsBehindTimesAfterItsFirstStart(boolean isTimeInFirstAttempt)
      throws Exception {
    String name = "extended-" + isTimeInFirstAttempt;
    long futureMillis = System.currentTimeMillis() + 2000;
    String text = "time\n" + (isTimeInFirstAttempt ? futureMillis : START_MILLIS) + "\n\"";
    Path file = writeFile("times.csv", text);
    Object[] arguments = {"extended", file, "--producer=" + name, "--max-lateness=1s"};
    assertThat(runProduce(arguments).error()).contains("not closed");
    long time = Math.max(futureMillis, System.currentTimeMillis() + 1);
    waitUntil("the last time is past", () -> System.currentTimeMillis() > time);
    writeFile("times.csv", text + time + "\"\n");

    assertThat(runProduce(arguments).output()).startsWith("1 saved, 1 already saved");

    try (Producer producer =
        pipeline.client.openProducer(ProducerOptions.of("extended", name)).join()) {
      assertThat(producer.getSealedRegion().getMinTime()).isEqualTo(time - 1000);
    }
  }

  @Test
  void extendedInputCountsEachLineOnce() throws Exception {
    writeFile("a.csv", "id\n1\n");
    writeFile("b.csv", "id\n2\n\"3");
    assertThat(runProduce("globbed", directory, "--producer=counted").error())
        .contains("not closed");
    writeFile("b.csv", "id\n2\n\"3\"\n");

    assertThat(runProduce("globbed", directory, "--producer=counted").output())
        .startsWith("1 saved, 2 already saved, 0 rejected");
  }

  /** The last record of {@code lines} repeats a saved event under an unused number. */
  @ParameterizedTest
  @CsvSource({"0, id 7 1 2, false", "0, id 7 1 2, true", "2, id 7 2, false", "2, id 7 2, true"})
  void interruptedFirstSequenceStaysGuardedWithoutTheOption(
      long sequence, String lines, boolean hasGrown) throws Exception {
    String producer = "--producer=" + sequence + hasGrown;
    int previousCount = Collections.frequency(readIds("resumed"), 2L);
    runProduce("resumed", writeFile("first.csv", "id\n1\n2\n"), producer);
    String text = lines.replace(' ', '\n').replace("2", "\"2\"\n");
    Path shifted = writeFile("shifted.csv", hasGrown ? text.replace("2\"\n", "") : text);
    if (hasGrown) {
      assertThat(runProduce("resumed", shifted, producer, "--first-sequence=" + sequence).error())
          .contains("not closed");
      writeFile("shifted.csv", text);
    } else {
      storeInterruptedInput("resumed", sequence + "false", shifted, sequence);
    }

    for (int repetition = 0; repetition < 2; repetition++) {
      assertThat(runProduce("resumed", shifted, producer).error())
          .contains("may repeat saved events");
    }

    assertThat(Collections.frequency(readIds("resumed"), 2L)).isEqualTo(previousCount + 1);
  }

  @Test
  void incompleteRecordWithALineBreakIsSentOnceItHasGrown() throws Exception {
    Path file = writeFile("notes.csv", "note,id\nx,1\n\"a\nb\",-");
    assertThat(runProduce("multiline", file).output()).startsWith("1 saved");
    Files.writeString(file, "2\ny,3\n", StandardOpenOption.APPEND);

    assertThat(runProduce("multiline", file).output()).startsWith("2 saved");
    assertThat(runProduce("multiline", file).output()).startsWith("0 saved");
    assertThat(readIds("multiline")).containsExactlyInAnyOrder(1L, -2L, 3L);
  }

  @Test
  void directoryExcludesTheFileOfRejections() throws Exception {
    writeFile("ids.csv", "id\n1\nx\n");

    assertThat(runProduce("rejecting", directory).output())
        .startsWith("1 saved, 0 already saved, 1 rejected");
    assertThat(runProduce("rejecting", directory).output())
        .startsWith("0 saved, 1 already saved, 1 rejected");
  }

  @Test
  void namedFileOfRejectionsIsNoInput() throws Exception {
    Path rejections = writeFile("rejected.jsonl", "{\"id\": 2}\n");

    assertThat(runProduce("globbed", writeFile("ids.csv", "id\n1\n"), rejections).output())
        .startsWith("1 saved, 0 already saved, 0 rejected");
  }

  @Test
  void filesBesideAStreamAreRefusedBeforeAnyIsSavedAgain() throws Exception {
    Path file = writeFile("ids.csv", "id\n1\n");
    runProduce("mixed", file);

    CommandResult refusal = runProduce("mixed", file, "/dev/null");

    assertThat(refusal.status()).isNotZero();
    assertThat(refusal.error()).contains("/dev/null", "--new-input");
    assertThat(runProduce("mixed", file, "/dev/null", "--new-input").output())
        .startsWith("1 saved");
    assertThat(readIds("mixed")).containsExactly(1L, 1L);
  }

  @Test
  void refusedFirstSequenceLeavesTheHistoryUnchanged() throws Exception {
    Path first = writeFile("first.csv", "id\n1\n2\n");
    Path second = writeFile("second.csv", "id\n3\n4\n");
    Path copy = Files.copy(first, directory.resolve("copy.csv"));
    runProduce("conflicting", first);

    assertThat(runProduce("conflicting", second, "--first-sequence=0").status()).isOne();
    assertThat(runProduce("conflicting", copy, "--first-sequence=0").status()).isZero();

    for (Path file : List.of(first, second, copy)) {
      assertThat(runProduce("conflicting", file).status()).isZero();
    }
    assertThat(readIds("conflicting")).containsExactly(1L, 2L, 3L, 4L);
  }

  /** Each input would save the record 2 or 1 again, under an unused number. */
  @ParameterizedTest
  @CsvSource({"0, id 0 1 2", "0, id 1 7 2", "0, id 1 malformed 2", "2, id 2", "1, id 2 3 1"})
  void firstSequenceSavesNothingAfterLinesThatDifferFromTheSavedOnes(long sequence, String lines)
      throws Exception {
    String producer = "--producer=" + sequence + lines.replace(' ', '-');
    int previousCount = readIds("shifted").size();
    runProduce("shifted", writeFile("first.csv", "id\n1\n2\n"), producer);
    Path shifted = writeFile("shifted.csv", lines.replace(' ', '\n') + "\n");

    assertThat(runProduce("shifted", shifted, producer, "--first-sequence=" + sequence).status())
        .isOne();

    assertThat(readIds("shifted")).hasSize(previousCount + 2);
    Path next = writeFile("next.csv", "id\n3\n");
    assertThat(runProduce("shifted", next, producer, "--first-sequence=2").output())
        .as("a header on a used number")
        .startsWith("1 saved");
  }

  @Test
  void idleStreamHasWrittenItsRejections() throws Exception {
    try (Producer producer = openProducer("idle")) {
      producer.seal(START_MILLIS + 1).join();
    }
    Path pipe = createPipe();
    Path rejected = directory.resolve("rejected.jsonl");
    try (RandomAccessFile writer = new RandomAccessFile(pipe.toFile(), "rw");
        ChildProcess command =
            ChildProcess.startSealflow(
                directory, createArguments("timed", pipe, "--producer=idle"))) {
      writer.writeBytes("time\n" + START_MILLIS + "\n");

      waitUntil(
          "the late line is listed",
          () -> {
            command.checkRunning();
            return Files.exists(rejected) && Files.readString(rejected).endsWith("}\n");
          });
    }
    assertThat(Files.readString(rejected)).hasLineCount(1).contains("WINDOW_SEALED");
  }

  @Test
  void everyStreamEndsWithItsSeal() throws Exception {
    Path pipe = createPipe();
    for (int index = 1; index <= 20; index++) {
      long time = START_MILLIS + 1000L * index;
      Path file = writeFile("times.csv", "time\n" + time + "\n");
      try (var _ =
          new ChildProcess(directory, new ProcessBuilder("cp", file.toString(), pipe.toString()))) {
        assertThat(runProduce("timed", pipe, "--max-lateness=1s").output()).startsWith("1 saved");
      }

      try (Producer producer = openProducer("0")) {
        assertThat(producer.getSealedRegion().getMinTime()).isEqualTo(time - 1000);
      }
    }
  }

  @Test
  void continuationSealsBehindTheEqualLinesOfTheEarlierInput() throws Exception {
    String equalLine = "time\n" + (START_MILLIS + 9000) + "\n";
    Path file = writeFile("input.csv", equalLine + START_MILLIS + "\n");
    assertThat(runProduce("continued", file).output()).startsWith("2 saved");
    writeFile("input.csv", equalLine + (START_MILLIS + 60_000) + "\n");

    assertThat(runProduce("continued", file, "--first-sequence=0", "--max-lateness=1s").output())
        .startsWith("0 saved, 1 already saved, 1 rejected");

    try (Producer producer = pipeline.openProducers("continued", 1).getFirst()) {
      assertThat(producer.getSealedRegion().getMinTime()).isEqualTo(START_MILLIS + 8000);
    }
  }

  /** Leaves the history of a command with {@code --first-sequence} that is killed at its start. */
  private static void storeInterruptedInput(String source, String name, Path file, long sequence)
      throws IOException {
    AdminClient admin = pipeline.client.getAdminClient();
    InputSelection selection = new InputSelector(List.of(file)).selectAll();
    try (Producer producer =
        pipeline.client.openProducer(ProducerOptions.of(source, name)).join()) {
      long nextSequence = producer.getLastSavedSequence() + 1;
      new InputNumbering(
              admin.describeProducer(source, name).join().history(),
              nextSequence,
              history -> admin.storeInputs(source, name, producer.getSessionId(), history).join())
          .beginInput(
              selection.fingerprint(),
              selection.getFileSet(),
              sequence,
              START_MILLIS,
              new ProducerInputs.Attempt(nextSequence, SealMap.EMPTY, null));
    }
  }

  private static Producer openProducer(String name) {
    return pipeline.client.openProducer(ProducerOptions.of("timed", name)).join();
  }

  private Path createPipe() throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    return pipe;
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private static List<Object> readIds(String sink) throws InterruptedException {
    return pipeline.readDrained(sink).stream().map(List::getFirst).sorted().toList();
  }

  private CommandResult runProduce(Object... arguments) {
    return CommandResult.execute(createArguments(arguments));
  }

  private Object[] createArguments(Object... arguments) {
    List<Object> result =
        new ArrayList<>(
            List.of(
                "produce",
                "--cluster",
                clusterDirectory,
                "--rejected",
                directory.resolve("rejected.jsonl")));
    result.addAll(List.of(arguments));
    return result.toArray();
  }
}
