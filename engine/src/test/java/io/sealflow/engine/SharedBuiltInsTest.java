package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Running aggregates and thresholds with one key and one order share a table. */
class SharedBuiltInsTest {
  private static final long SMALL_LIMIT_BYTES = 16 << 10;
  private static final String ORDER = "by: [key], order_by: [time, value], release: prefix";
  private static final String PROFILES =
      "aggregate, input: even, emit: running, compute: {n: count(*), kinds: count(distinct value)%s}";
  private static final String LIMITS =
      "threshold, input: events, when: sum(value) > 90, select: {at: time}";
  private static final String PEAKS =
      "aggregate, input: events, emit: running, compute: {peak: \"max(concat('v', value))\"}";

  private static final String PAIR =
      "sinks: [limits, peaks]\ncomponents:\n  limits: {type: %s, %s}\n  peaks: {type: %s, %s}\n"
          .formatted(LIMITS, ORDER, PEAKS, ORDER);

  /** Adds a field, adds a component, and removes one. */
  private static final List<Map<String, String>> VERSIONS =
      List.of(
          Map.of("profiles", PROFILES.formatted(""), "limits", LIMITS),
          Map.of("profiles", PROFILES.formatted(", total: sum(value)"), "limits", LIMITS),
          Map.of(
              "profiles",
              PROFILES.formatted(", total: sum(value)"),
              "limits",
              LIMITS,
              "peaks",
              PEAKS),
          Map.of("profiles", PROFILES.formatted(", total: sum(value)"), "peaks", PEAKS));

  /** A {@code ttl} that never expires keeps a component from sharing its table. */
  private static String createText(int version, boolean isShared) {
    StringBuilder text =
        new StringBuilder(
            "components:\n  even: {type: filter, input: events, where: value % 2 = 0}\n");
    Map<String, String> components = new TreeMap<>(VERSIONS.get(version));
    components.forEach(
        (name, definition) ->
            text.append(
                "  %s: {type: %s, %s%s}\n"
                    .formatted(name, definition, ORDER, isShared ? "" : ", ttl: 1d")));
    return text + "sinks: " + components.keySet();
  }

  private static void sendSecond(PipelineFixture fixture, int second) {
    Random random = new Random(second);
    for (int batch = 0; batch < 16; batch++) {
      fixture.append(
          "events",
          LongStream.range(0, 100)
              .flatMap(
                  _ ->
                      LongStream.of(
                          1000L * second + random.nextInt(1000),
                          random.nextInt(3000),
                          random.nextInt(50)))
              .toArray());
    }
    fixture.pipeline.seal("events", SealMap.ofAllKeys(1000L * second + 1000));
    fixture.pipeline.drain();
  }

  private static Map<String, List<String>> runVersions(boolean isShared, long limitBytes)
      throws IOException {
    PipelineFixture fixture =
        new PipelineFixture(createText(0, isShared), Map.of("shards", "3"), limitBytes);
    Map<String, List<String>> rows = new TreeMap<>();
    for (int version = 0; version < VERSIONS.size(); version++) {
      if (version > 0) {
        fixture.applyChange(
            createText(version, isShared), List.of("profiles", "peaks", "limits").get(version - 1));
      }
      sendSecond(fixture, 2 * version);
      sendSecond(fixture, 2 * version + 1);
      assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
      for (String sink : VERSIONS.get(version).keySet()) {
        rows.put(
            sink + version,
            fixture.drainAndRead(sink).stream().map(Object::toString).sorted().toList());
      }
    }
    return rows;
  }

  @ParameterizedTest
  @ValueSource(longs = {SMALL_LIMIT_BYTES, Long.MAX_VALUE})
  void outputIsThatOfSeparateTablesAcrossReplacements(long limitBytes) throws IOException {
    Map<String, List<String>> expected = runVersions(false, Long.MAX_VALUE);
    assertThat(expected.values()).noneMatch(List::isEmpty);
    assertThat(runVersions(true, limitBytes)).isEqualTo(expected);
  }

  @Test
  void keyOfBothComponentsIsOnePartition() {
    PipelineFixture fixture = new PipelineFixture(PAIR);
    fixture.append("events", 0, 7, 2);
    fixture.pipeline.seal("events", SealMap.ofAllKeys(1000));
    fixture.pipeline.drain();
    assertThat(fixture.pipeline.getPartitionCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedComponentOrEditedConditionLeavesTheFilesUnchanged(boolean isAdded) throws IOException {
    PipelineFixture fixture = new PipelineFixture(PAIR);
    // Replicas have different files, and a replacement inherits those of any one.
    fixture.pipeline =
        new LocalPipeline(
            PipelineFixture.compilePipeline(PAIR, RuleVersion.CURRENT, 2),
            TestDisks.createDisk(),
            new LocalPipeline.Settings(1, 1, SMALL_LIMIT_BYTES, 0));
    sendSecond(fixture, 0);
    sendSecond(fixture, 1);
    Set<String> previousHashes = getContentHashes(fixture);
    fixture.applyChange(
        isAdded
            ? PAIR.replace("sinks: [", "sinks: [added, ")
                + "  added: {type: %s, %s}\n".formatted(LIMITS.replace("> 90", "> 70"), ORDER)
            : PAIR.replace("> 90", "> 95"),
        isAdded ? "added" : "limits");
    assertThat(getContentHashes(fixture)).containsAnyElementsOf(previousHashes);
  }

  private static Set<String> getContentHashes(PipelineFixture fixture) {
    return fixture.pipeline.getSpillFiles().stream()
        .filter(name -> name.startsWith("sorted-"))
        .map(name -> name.split("-", -1)[2])
        .collect(Collectors.toSet());
  }
}
