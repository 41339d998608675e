package io.sealflow.operators.custom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.Declaration;
import io.sealflow.api.FieldType;
import io.sealflow.api.InputField;
import io.sealflow.api.LongArraySlot;
import io.sealflow.api.LongSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.model.Pipeline;
import io.sealflow.model.load.AnnotationResolver;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.operators.Fixtures;
import io.sealflow.operators.InvalidComponentException;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.testing.ComponentHarness;
import io.sealflow.protocol.batch.BatchSizes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class CustomHostTest {
  private static final String PREFIX_PATH =
      "order_by: [time], release: prefix, paths: [{from: events, to: out, label: OW, gate: [key], preserves: [key, time]}]";

  /** Counts records in every kind of slot, then fails as the record's name says. */
  public static class Counter implements Component {
    private InputField name;
    private LongSlot count;
    private LongArraySlot counts;
    private LongArraySlot longCounts;
    private ObjectSlot<String> text;
    private Output out;

    @Override
    public void configure(Configuration configuration) {
      name = configuration.getInput("events").getField("name");
      count = configuration.declareLong();
      counts = configuration.declareLongArray(3);
      longCounts = configuration.declareLongArray(100);
      text = configuration.declareObject(Codec.STRING);
      out = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setLong(count, state.getLong(count) + 1);
      state.setLong(counts, 2, state.getLong(counts, 2) + 4);
      state.setLong(longCounts, 99, state.getLong(longCounts, 99) + 6);
      state.setObject(text, Objects.requireNonNullElse(state.getObject(text), "") + "x");
      long value =
          state.getLong(count)
              + state.getLong(counts, 2)
              + state.getLong(longCounts, 99)
              + 100L * state.getObject(text).length();
      out.setLong(out.getField("value"), value).emit();
      switch (row.getString(name)) {
        case "throw" -> {
          state.clear();
          throw new AssertionError("planted");
        }
        case "shift" ->
            out.setLong(out.getField("value"), 0).setLong(out.getField("time"), 1).emit();
        case "unset" -> out.emit();
        case "negative" -> out.setLong(out.getField("value"), -1).emit();
        case "clear" -> state.clear();
        default -> {}
      }
    }
  }

  /** Emits the hash code of the previous name, which a record replaces, removes or fails on. */
  public static class PreviousName implements Component {
    private InputField name;
    private InputField time;
    private ObjectSlot<String> previous;
    private Output out;

    @Override
    public void configure(Configuration configuration) {
      name = configuration.getInput("events").getField("name");
      time = configuration.getInput("events").getField("time");
      previous = configuration.declareObject(Codec.STRING);
      out = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      long hashCode = Integer.toUnsignedLong(Objects.hashCode(state.getObject(previous)));
      out.setLong(out.getField("value"), hashCode).emit();
      state.setObject(previous, row.getLong(time) % 10 == 1 ? null : row.getString(name));
      if (row.getLong(time) % 10 == 2) {
        throw new AssertionError("planted");
      }
    }
  }

  /** Emits the size of a session 100 ms after its last record. */
  public static class Sessions implements Component {
    private InputField time;
    private LongSlot count;
    private Output out;

    @Override
    public void configure(Configuration configuration) {
      time = configuration.getInput("events").getField("time");
      count = configuration.declareLong();
      out = configuration.getOutput("out");
      configuration.enableTimers();
      configuration.setStateExpiry(Duration.ofMillis(configuration.getLongParameter("ttl", 1000)));
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setLong(count, state.getLong(count) + 1);
      state.setTimer(row.getLong(time) + 100);
    }

    @Override
    public void onTimer(long timeMillis, State state) {
      out.setLong(out.getField("value"), state.getLong(count)).emit();
    }
  }

  /** Has state that expires, and no timer. */
  public static class Expiring implements Component {
    @Override
    public void configure(Configuration configuration) {
      configuration.setStateExpiry(Duration.ofSeconds(1));
    }

    @Override
    public void onRecord(Row row, State state) {}
  }

  /** Declares everything on the class. */
  @Declaration(
      inputs = @Declaration.InputStream(name = "events", stream = "events"),
      outputs =
          @Declaration.OutputStream(
              name = "out",
              fields = @Declaration.StreamField(name = "copy", type = FieldType.INT64)),
      paths =
          @Declaration.Path(
              from = "events",
              to = "out",
              label = Declaration.Label.CR,
              preserves = "copy=key"))
  public static class Annotated implements Component {
    private Output out;

    @Override
    public void configure(Configuration configuration) {
      out = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      out.emit();
    }
  }

  /** Emits whether its partition's key is even. */
  public static class KeyParity implements Component {
    private InputField key;
    private LongSlot count;
    private Output out;

    @Override
    public void configure(Configuration configuration) {
      key = configuration.getKeyField("key");
      count = configuration.declareLong();
      out = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setLong(count, state.getLong(count) + 1);
    }

    @Override
    public void onClose(State state) {
      out.setBoolean(out.getField("is_even"), state.getKey().getLong(key) % 2 == 0).emit();
    }
  }

  @Test
  void finalResultReadsItsKey() {
    ComponentHarness harness =
        Fixtures.createHarness(
            """
            {type: custom, class: %s, inputs: {events: events}, outputs: {out: {is_even: bool}},
            paths: [{from: events, to: out, label: OW, gate: [hour, key], final: true}]}"""
                .formatted(KeyParity.class.getName()));
    harness.sendRecord("events", Map.of("key", 7)).sendRecord("events", Map.of("key", 8));
    assertThat(harness.closePartitions().getOutput("out"))
        .map(row -> row.get("is_even"))
        .containsExactly(false, true);
  }

  /** Emits a string whose length is the key. */
  public static class LongText implements Component {
    private Output out;
    private InputField key;

    @Override
    public void configure(Configuration configuration) {
      out = configuration.getOutput("out");
      key = configuration.getInput("events").getField("key");
    }

    @Override
    public void onRecord(Row row, State state) {
      out.setString(out.getField("text"), "x".repeat((int) row.getLong(key))).emit();
    }
  }

  @Test
  void stringAboveTheLimitIsAnInvalidOutput() {
    ComponentHarness harness =
        Fixtures.createHarness(
            """
            {type: custom, class: %s, inputs: {events: events}, outputs: {out: {text: string}},
            paths: [{from: events, to: out, label: CR}]}"""
                .formatted(LongText.class.getName()));
    harness.sendRecord("events", Map.of("key", BatchSizes.MAX_EVENT_CHARACTERS));
    harness.sendRecord("events", Map.of("key", BatchSizes.MAX_EVENT_CHARACTERS + 1));
    assertThat(harness.getOutput("out").size()).isEqualTo(1);
    assertThat(harness.getErrors()).map(row -> row.get("code")).containsExactly("INVALID_OUTPUT");
  }

  @Test
  void storedStringsAreExactBeyondTheLimitsOfThePool() {
    ComponentHarness harness = createHarness(PreviousName.class, PREFIX_PATH);
    SplittableRandom random = new SplittableRandom(1);
    String[] names = new String[50];
    List<Object> expected = new ArrayList<>();
    for (int time = 0; time < 5000; time++) {
      int key = random.nextInt(names.length);
      String name = "x".repeat(random.nextInt(4) * 25) + random.nextInt(1000);
      harness.sendRecord("events", Map.of("key", key, "name", name, "time", time));
      if (time % 10 != 2) {
        expected.add(Integer.toUnsignedLong(Objects.hashCode(names[key])));
        names[key] = time % 10 == 1 ? null : name;
      }
      if (time % 700 == 0) {
        harness.restartComponent();
      }
    }
    assertThat(harness.getOutput("out")).map(row -> row.get("value")).isEqualTo(expected);
  }

  @Test
  void failedCallbackLeavesNoOutputAndNoStateChange() {
    ComponentHarness harness = createHarness(Counter.class, PREFIX_PATH);
    for (String name :
        List.of("throw", "ok", "throw", "shift", "unset", "negative", "ok", "clear", "ok")) {
      harness.sendRecord("events", Map.of("key", 1, "name", name, "time", 5)).restartComponent();
    }
    assertThat(harness.getOutput("out"))
        .map(row -> row.get("value"))
        .containsExactly(111L, 222L, 333L, 111L);
    assertThat(harness.getOutput("out"))
        .allMatch(row -> row.get("key").equals(1L) && row.get("time").equals(5L));
    assertThat(harness.getErrors())
        .map(row -> row.get("code"))
        .containsExactly(
            "COMPONENT_EXCEPTION",
            "COMPONENT_EXCEPTION",
            "PRESERVES_VIOLATION",
            "INVALID_OUTPUT",
            "INVALID_OUTPUT");
    assertThat(
            harness
                .sendRecord("events", Map.of("key", 1, "name", "clear"))
                .getOperator()
                .getPartitionCount())
        .isZero();
  }

  @Test
  void timersAndExpiryAreIndependentOfTimeAdvancesAndRestarts() {
    Random random = new Random(3);
    ComponentHarness plain = createHarness(Sessions.class, PREFIX_PATH);
    ComponentHarness advanced = createHarness(Sessions.class, PREFIX_PATH);
    long time = 0;
    for (int index = 0; index < 2000; index++) {
      time += 10 * random.nextInt(8);
      if (random.nextBoolean()) {
        advanced.advanceTime(time);
      }
      if (random.nextInt(50) == 0) {
        advanced.restartComponent();
      }
      Map<String, Long> record = Map.of("key", random.nextLong(12), "time", time);
      plain.sendRecord("events", record);
      advanced.sendRecord("events", record);
    }
    assertThat(advanced.closePartitions().getOutput("out"))
        .hasSizeGreaterThan(1000)
        .containsExactlyInAnyOrderElementsOf(plain.closePartitions().getOutput("out"));
    assertThat(advanced.getErrors()).isEmpty();
  }

  @Test
  void timerFiresAfterRecordsOfItsTimeAndExpiryFreesState() {
    ComponentHarness harness = createHarness(Sessions.class, PREFIX_PATH);
    harness.sendRecord("events", Map.of("key", 1, "time", 0)).advanceTime(100);
    harness.sendRecord("events", Map.of("key", 1, "time", 100)).advanceTime(200);
    assertThat(harness.getOutput("out")).isEmpty();
    assertThat(Fixtures.getValues(harness.advanceTime(201).getOutput("out")))
        .containsExactly(Fixtures.createRow(1, 200, 2));
    assertThat(harness.advanceTime(1100).getOperator().getPartitionCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 10, 30})
  void sweepFreesExpiredStateGraduallyWithinHalfTheTimeToLive(int stepMillis) {
    ComponentHarness harness = createHarness(Sessions.class, PREFIX_PATH);
    for (int key = 0; key < 2000; key++) {
      harness.sendRecord("events", Map.of("key", key, "time", 0));
    }
    harness.restartComponent();
    long previousCount = 2000;
    for (int time = 0; time < 1500 + stepMillis; time += stepMillis) {
      long partitionCount = harness.advanceTime(time).getOperator().getPartitionCount();
      assertThat(previousCount - partitionCount).isBetween(0L, time < 1000 ? 0L : 200L);
      previousCount = partitionCount;
    }
    assertThat(previousCount).isZero();
  }

  @Test
  void sweepAfterATimeJumpRunsInSlices() {
    ComponentHarness harness = createExpiringState(3 * PartitionTable.SLOTS_PER_SLICE);
    assertThat(harness.getOperator().advanceTime(5000)).isFalse();
    assertThat(harness.getOperator().getPartitionCount())
        .isGreaterThan(PartitionTable.SLOTS_PER_SLICE);
    assertThat(harness.advanceTime(5000).getOperator().getPartitionCount()).isZero();
  }

  @Test
  void endOfStreamFreesExpiringStateAsAWhole() {
    ComponentHarness harness = createExpiringState(3 * PartitionTable.SLOTS_PER_SLICE);
    harness.getOperator().advanceTime(Long.MAX_VALUE);
    assertThat(harness.getOperator().getPartitionCount()).isZero();
  }

  private static ComponentHarness createExpiringState(int keyCount) {
    ComponentHarness harness = createHarness(Expiring.class, PREFIX_PATH);
    for (int key = 0; key < keyCount; key++) {
      harness.sendRecord("events", Map.of("key", key, "time", 0));
    }
    assertThat(harness.getOperator().getPartitionCount()).isEqualTo(keyCount);
    return harness;
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE + 1, -1500, (1L << 44) - 1500, Long.MAX_VALUE - 10_000})
  void expiryIsExactAtAnyTime(long start) {
    ComponentHarness harness =
        ComponentHarness.create(
            Fixtures.loadComponent(formatDefinition(Sessions.class, PREFIX_PATH), "ms"),
            OperatorOptions.DEFAULT);
    for (long offset : new long[] {0, 999, 1499, 2498, 3498, 4497}) {
      harness.sendRecord("events", Map.of("key", 1, "time", start + offset)).restartComponent();
    }
    assertThat(harness.closePartitions().getOutput("out"))
        .map(row -> row.get("value"))
        .containsExactly(1L, 2L, 3L, 4L, 1L, 2L);
  }

  @Test
  void timersWithoutPrefixReleaseAreRefused() {
    assertThatThrownBy(
            () ->
                createHarness(
                    Sessions.class, "paths: [{from: events, to: out, label: OW, gate: [key]}]"))
        .isInstanceOf(InvalidComponentException.class)
        .hasMessageContainingAll("'subject'", "release: prefix");
  }

  @Test
  void annotationsDeclareTheComponent() {
    String text =
        """
        pipeline: test
        sources: {events: {fields: {key: int64}, producers: 1}}
        components: {subject: {type: custom, class: %s}}
        sinks: [subject.out]
        """
            .formatted(Annotated.class.getName());
    Pipeline pipeline =
        PipelineLoader.load(
            new PipelineFiles("p.yaml", text, Map.of()),
            new AnnotationResolver(getClass().getClassLoader()));
    ComponentHarness harness =
        ComponentHarness.create(pipeline.getComponent("subject"), OperatorOptions.DEFAULT);
    assertThat(harness.sendRecord("events", Map.of("key", 7)).getOutput("out"))
        .containsExactly(Map.of("copy", 7L));
  }

  @Test
  void jarsSupplyClassesAndResources() throws IOException, ClassNotFoundException {
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(jar)) {
      zip.putNextEntry(new ZipEntry("example/Empty.class"));
      zip.write(
          java.lang.classfile.ClassFile.of()
              .build(java.lang.constant.ClassDesc.of("example.Empty"), _ -> {}));
    }
    ClassLoader loader = ComponentJars.createClassLoader(List.of(jar.toByteArray()));
    assertThat(loader.loadClass("example.Empty").getClassLoader()).isSameAs(loader);
    try (InputStream resource = loader.getResourceAsStream("example/Empty.class")) {
      assertThat(resource).isNotEmpty();
    }
    assertThatThrownBy(() -> ComponentJars.loadComponentClass("example.Empty", loader))
        .hasMessageContaining("does not implement");
    assertThatThrownBy(() -> ComponentJars.loadComponentClass("example.Absent", loader))
        .hasMessageContaining("--jar");
    assertThatThrownBy(() -> ComponentJars.createClassLoader(List.of(new byte[40])))
        .hasMessageContaining("not a jar");
  }

  private static ComponentHarness createHarness(Class<?> type, String rest) {
    return Fixtures.createHarness(formatDefinition(type, rest));
  }

  private static String formatDefinition(Class<?> type, String rest) {
    return """
        {type: custom, class: %s, inputs: {events: events},
        outputs: {out: {key: {type: int64, optional: true}, time: timestamp, value: {type: int64, min: 0}}}, %s}"""
        .formatted(type.getName(), rest);
  }
}
