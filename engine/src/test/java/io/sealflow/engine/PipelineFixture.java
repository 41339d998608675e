package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Schema;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.TimestampDefaults;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.ChangeAnalyzer;
import io.sealflow.planner.change.ChangeReport;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A pipeline over fixed sources with the fields {@code time, key, value}, run in process. */
final class PipelineFixture {
  static final long HOUR = 3_600_000;

  private static final String SOURCES =
      """
      pipeline: test
      sources:
        events:
          fields: {time: timestamp, key: int64, value: int64}
          derived: {second: "window(time, '1s')", hour: "window(time, '1h')"}
          seal: [key, second]
          producers: 1
        local:
          fields: {time: timestamp, key: int64, value: int64}
          derived: {shifted: "window(time - 1500, '1h') + 1500", day: "window(time, '1d', 'America/New_York')"}
          seal: [time]
        reference:
          fields: {time: timestamp, key: int64, value: int64}
          seal: []
        others:
          fields: {time: timestamp, key: int64, value: int64}
          derived: {second: "window(time, '1s')", hour: "window(time, '1h')"}
          seal: [key, second]
          producers: 1
        keyed:
          fields: {time: timestamp, key: int64, value: int64}
          seal: [key]
          producers: 1
        bucketed:
          fields: {time: timestamp, key: int64, value: int64}
          derived: {bucket: key % 2, hour: "window(time, '1h')"}
          seal: [bucket, hour]
          producers: 1
        unsealed:
          fields: {time: timestamp, key: int64, value: int64}
          derived: {second: "window(time, '1s')", hour: "window(time, '1h')"}
          producers: 1
      """;

  Topology topology;
  LocalPipeline pipeline;
  private Bundle bundle;

  PipelineFixture(String componentsAndSinks) {
    this(componentsAndSinks, Map.of("shards", "2"), Long.MAX_VALUE);
  }

  PipelineFixture(String componentsAndSinks, Map<String, String> options, long memoryLimitBytes) {
    this(Bundles.create(getText(componentsAndSinks), options), memoryLimitBytes);
  }

  PipelineFixture(Bundle bundle, long memoryLimitBytes) {
    this(new PipelineCompiler().compile(bundle), memoryLimitBytes);
    this.bundle = bundle;
  }

  PipelineFixture(CompiledPipeline compiled, long memoryLimitBytes) {
    topology = compiled.getTopology();
    LocalPipeline.Settings settings = new LocalPipeline.Settings(1, 3, memoryLimitBytes, 0.02);
    pipeline = new LocalPipeline(compiled, TestDisks.createDisk(), settings);
  }

  /** Continues with another pipeline, in which {@code restoredComponents} keep their state. */
  void replace(String componentsAndSinks, int shardCount, String... restoredComponents)
      throws IOException {
    replace(componentsAndSinks, RuleVersion.CURRENT, shardCount, restoredComponents);
  }

  void replace(
      String componentsAndSinks, RuleVersion rules, int shardCount, String... restoredComponents)
      throws IOException {
    CompiledPipeline next = compilePipeline(componentsAndSinks, rules, shardCount);
    topology = next.getTopology();
    pipeline = pipeline.replace(next, Set.of(restoredComponents));
  }

  /** As {@link #replace}, from rules before V4, whose sources keep their precision. */
  void replaceRules(
      String componentsAndSinks, RuleVersion rules, int shardCount, String... restoredComponents)
      throws IOException {
    PipelineFiles files =
        new PipelineFiles("pipeline.yaml", getText(componentsAndSinks), Map.of(), rules);
    Bundle next = Bundles.create(files, List.of(), Map.of("shards", String.valueOf(shardCount)));
    next = StoredPlans.withMillisecondNames(next, Set.of(TimestampDefaults.ALL_NAMES));
    CompiledPipeline compiled = new PipelineCompiler().compile(Bundles.planBundle(next, rules));
    topology = compiled.getTopology();
    pipeline = pipeline.replace(compiled, Set.of(restoredComponents));
  }

  static CompiledPipeline compilePipeline(
      String componentsAndSinks, RuleVersion rules, int shardCount) {
    PipelineFiles files =
        new PipelineFiles("pipeline.yaml", getText(componentsAndSinks), Map.of(), rules);
    return new PipelineCompiler()
        .compile(Bundles.create(files, List.of(), Map.of("shards", String.valueOf(shardCount))));
  }

  /** Continues with another pipeline as the change analysis decides, which must refuse nothing. */
  void applyChange(String componentsAndSinks, String... acceptedNames) throws IOException {
    applyChange(Bundles.create(getText(componentsAndSinks), Map.of("shards", "2")), acceptedNames);
  }

  void applyChange(Bundle nextBundle, String... acceptedNames) throws IOException {
    ChangeReport report = analyzeChange(nextBundle, acceptedNames);
    assertThat(report.getRefusals()).isEmpty();
    bundle = report.bundle();
    CompiledPipeline next = new PipelineCompiler().compile(bundle);
    topology = next.getTopology();
    pipeline = pipeline.replace(next, report.getHandoverStarts());
  }

  ChangeReport analyzeChange(Bundle nextBundle, String... acceptedNames) {
    return ChangeAnalyzer.analyze(
        new ChangeAnalyzer.Running(bundle, Map.of(), Map.of()),
        nextBundle,
        Set.of(acceptedNames),
        Set.of());
  }

  /** Returns the fixture of a complete pipeline file, which has sources of its own. */
  static PipelineFixture load(String text, RuleVersion rules) {
    return load(text, rules, Long.MAX_VALUE);
  }

  static PipelineFixture load(String text, RuleVersion rules, long memoryLimitBytes) {
    PipelineFiles files = new PipelineFiles("pipeline.yaml", text, Map.of(), rules);
    return new PipelineFixture(Bundles.create(files, List.of(), Map.of()), memoryLimitBytes);
  }

  /** Appends one entry with {@code rows}, which have the fields that {@code source} sends. */
  void appendRows(String source, List<?>... rows) {
    BatchBuilder builder =
        new BatchBuilder(
            topology.sources().stream()
                .filter(each -> each.name().equals(source))
                .findFirst()
                .orElseThrow()
                .schema());
    Arrays.stream(rows).forEach(row -> builder.addRow(new ArrayList<>(row)));
    pipeline.append(source, builder.build());
  }

  static String getText(String componentsAndSinks) {
    return SOURCES + componentsAndSinks;
  }

  static List<Object> createRow(long... values) {
    return Arrays.stream(values).<Object>mapToObj(Long::valueOf).toList();
  }

  /** Appends one entry; {@code values} holds the time, key and value of each event in turn. */
  void append(String source, long... values) {
    Schema schema = topology.sources().getFirst().schema();
    BatchBuilder builder = new BatchBuilder(schema);
    for (int from = 0; from < values.length; from += schema.size()) {
      builder.addRow(createRow(Arrays.copyOfRange(values, from, from + schema.size())));
    }
    pipeline.append(source, builder.build());
  }

  List<List<Object>> drainAndRead(String sink) {
    pipeline.drain();
    return pipeline.getRows(sink);
  }

  Stage getStage(String component) {
    return topology.stages().stream()
        .filter(stage -> stage.components().contains(component))
        .findFirst()
        .orElseThrow();
  }
}
