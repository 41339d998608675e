package io.sealflow.system.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.client.Cursor;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.controller.ratis.History;
import io.sealflow.controller.store.Command;
import io.sealflow.controller.store.MetadataStateMachine;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.plan.Plan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.metadata.BundleEncoding;
import io.sealflow.protocol.metadata.MetadataDelta;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.wire.MessageCodec;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.testkit.history.HistoryFile;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Manifest;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares each format with the golden file of its version; see docs/internals/formats.md. The
 * property {@code sealflow.recordFormats} creates missing golden files and never replaces one.
 */
class FormatTest {
  private static final Path GOLDEN_DIRECTORY = Path.of("src/test/resources/formats");

  static IntStream listFeatureLevels() {
    SoftwareRelease release = SoftwareRelease.CURRENT;
    return IntStream.rangeClosed(release.minLevel(), release.maxLevel());
  }

  @ParameterizedTest
  @MethodSource("listFeatureLevels")
  void wireFormatMatchesItsVersion(int level) throws Exception {
    Class<?> greeting = Class.forName("io.sealflow.transport.ReleaseGreeting");
    List<String> lines =
        describeLayouts(greeting, Class.forName("io.sealflow.transport.Connection$Hello"));
    lines.addAll(describeLayouts(level, MetadataDelta.class, MetadataSnapshot.class));
    lines.add(describeBundle());
    MessageCodec.getMessageClasses()
        .forEach(
            (id, type) -> {
              if (MessageCodec.getFirstLevel(type) <= level) {
                lines.add(id + " " + getLayout(type, level) + describeReply(type, level));
              }
            });
    lines.addAll(EncodingSamples.describeValues());
    lines.add(EncodingSamples.describeHashes());
    checkGoldenFile("wire-" + (level + readVersion(greeting, "WIRE_VERSION_OFFSET")), lines);
  }

  @Test
  void journalFormatMatchesItsVersion() throws Exception {
    List<String> lines =
        describeLayouts(
            LogEntry.class,
            LogMessages.Checkpoint.class,
            LogGroup.Kind.class,
            Class.forName("io.sealflow.storage.journal.JournalRecord$Type"));
    lines.addAll(EncodingSamples.describeValues());
    lines.add(EncodingSamples.describeHashes());
    lines.add(EncodingSamples.describeJournal());
    Class<?> journalFile = Class.forName("io.sealflow.storage.journal.JournalFile");
    checkGoldenFile("journal-" + readVersion(journalFile, "FORMAT_VERSION"), lines);
  }

  @ParameterizedTest
  @MethodSource("listFeatureLevels")
  void metadataFormatMatchesItsVersion(int level) throws Exception {
    List<String> lines = describeLayouts(level, Command.class, MetadataSnapshot.class);
    lines.add(describeBundle());
    lines.addAll(EncodingSamples.describeValues());
    checkGoldenFile(
        "metadata-" + (level + readVersion(MetadataStateMachine.class, "VERSION_OFFSET")), lines);
  }

  @Test
  void raftSnapshotFormatMatchesItsVersion() throws Exception {
    checkGoldenFile(
        "raft-snapshot-" + readVersion(History.class, "FORMAT_VERSION"),
        describeLayouts(History.class));
  }

  @ParameterizedTest
  @MethodSource("listFeatureLevels")
  void checkpointFormatMatchesItsVersion(int level) throws Exception {
    List<String> lines =
        describeLayouts(
            level,
            Manifest.class,
            Class.forName("io.sealflow.worker.arrival.OutputDifference$State"),
            LogEntry.class);
    // Only producers' logs hold digests.
    lines.replaceAll(line -> line.replace("|" + getLayout(LogEntry.Digests.class, level), ""));
    lines.add(EncodingSamples.describeHashes());
    checkGoldenFile(
        "checkpoint-" + (level + readVersion(CheckpointStore.class, "VERSION_OFFSET")), lines);
  }

  @Test
  void engineSnapshotFormatMatchesItsVersions() throws Exception {
    List<String> lines = describeLayouts(SnapshotFormat.Header.class, Section.class);
    lines.addAll(new PivaraSample().describeSnapshots());
    checkGoldenFile("engine-" + SnapshotFormat.VERSION, lines);
  }

  @Test
  void derivedPlanMatchesThatOfTheFirstRelease() throws Exception {
    checkGoldenFile("plan-3", new PivaraSample().describePlan());
  }

  /** The planner may change, so the golden plan must be readable, not equal to today's. */
  @Test
  void storedPlanOfThisVersionIsReadWhole() throws Exception {
    Path file = GOLDEN_DIRECTORY.resolve("stored-plan-" + StoredPlans.FORMAT_VERSION + ".json");
    Bundle bundle = Bundles.load(Path.of("../examples/pivara/pipeline.yaml"), List.of(), Map.of());
    if (Boolean.getBoolean("sealflow.recordFormats") && Files.notExists(file)) {
      Files.writeString(file, bundle.plan() + "\n");
    }
    Plan plan = StoredPlans.read(bundle.withPlan(Files.readString(file)));

    ObjectMapper mapper = new ObjectMapper();
    assertContained(
        mapper.readTree(file.toFile()),
        mapper.readTree(StoredPlans.attach(bundle, plan).plan()),
        "");
  }

  @Test
  void cursorFormatMatchesItsVersion() throws Exception {
    checkGoldenFile(
        "cursor-" + readVersion(Cursor.class, "FORMAT_VERSION"),
        describeLayouts(Class.forName(Cursor.class.getName() + "$Encoded")));
  }

  @Test
  void historyFormatMatchesItsVersion() throws Exception {
    checkGoldenFile(
        "history-" + readVersion(HistoryFile.class, "VERSION"),
        describeLayouts(HistoryFile.Envelope.class));
  }

  /** Asserts that {@code actual} equals {@code expected}, apart from fields that were added. */
  private static void assertContained(JsonNode expected, JsonNode actual, String path) {
    if (expected.isObject()) {
      expected
          .properties()
          .forEach(
              field ->
                  assertContained(
                      field.getValue(), actual.path(field.getKey()), path + "/" + field.getKey()));
    } else if (expected.isArray()) {
      assertThat(actual.size()).as("the length of %s", path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContained(expected.get(index), actual.get(index), path + "/" + index);
      }
    } else {
      assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
    }
  }

  private static void checkGoldenFile(String name, List<String> lines) throws IOException {
    Path file = GOLDEN_DIRECTORY.resolve(name + ".txt");
    if (Boolean.getBoolean("sealflow.recordFormats") && Files.notExists(file)) {
      Files.write(file, lines);
    }
    assertThat(file).as("the golden file; -Dsealflow.recordFormats=true creates it").exists();
    assertThat(file)
        .as("the format %s; a change needs a new version (docs/internals/formats.md)", name)
        .hasContent(String.join("\n", lines));
  }

  private static int readVersion(Class<?> owner, String fieldName)
      throws ReflectiveOperationException {
    Field field = owner.getDeclaredField(fieldName);
    field.setAccessible(true);
    return field.getInt(null);
  }

  /** Describes a format that stores no feature level. */
  private static List<String> describeLayouts(Class<?>... types) {
    return describeLayouts(WireWriter.BASE_REVISION, types);
  }

  private static List<String> describeLayouts(int level, Class<?>... types) {
    return new ArrayList<>(
        Arrays.stream(types)
            .map(type -> type.getSimpleName() + " " + getLayout(type, level))
            .toList());
  }

  private static String describeBundle() {
    return "Bundle " + getLayout(BundleEncoding.Inputs.class, WireWriter.BASE_REVISION);
  }

  private static String describeReply(Class<?> messageClass, int level) {
    for (var type : messageClass.getGenericInterfaces()) {
      if (type instanceof ParameterizedType request
          && request.getRawType() == ControlRequest.class) {
        return " -> " + getLayout((Class<?>) request.getActualTypeArguments()[0], level);
      }
    }
    return "";
  }

  private static String getLayout(Class<?> type, int level) {
    return RecordCodec.of(type).getLayout(level);
  }
}
