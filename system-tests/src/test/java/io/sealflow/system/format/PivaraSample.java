package io.sealflow.system.format;

import io.sealflow.api.Field;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.migration.LegacyBundles;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.Simulation;
import io.sealflow.store.budget.NodeBudget;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Plans the Pivara example as release c5113af did, and runs the first shard of each stage on fixed
 * source events.
 */
final class PivaraSample {
  private static final long START_MILLIS = 1_767_225_600_000L;
  private static final int SPAN_MILLIS = 3 * 3_600_000;
  private static final int EVENT_COUNT = 2000;

  /** Values that pass the pipeline's validation, by field name. */
  private static final Map<String, List<Object>> VALID_VALUES =
      Map.of(
          "currency", List.of("USD", "CAD"),
          "country", List.of("US", "CA"),
          "mcc", List.of(5411L, 5541L),
          "amount_cents", List.of(-500L, 1999L, 250_000L, 9_000_000L),
          "channel", List.of("pos", "ecom", "atm"),
          "status", List.of("approved", "declined"));

  private final CompiledPipeline pipeline;
  private final Topology topology;

  private final List<String> feedLines = new ArrayList<>();
  private final List<String> snapshotLines = new ArrayList<>();

  PivaraSample() throws IOException {
    Bundle bundle =
        Bundles.load(Path.of("../examples/pivara/pipeline.yaml"), List.of(), Map.of("shards", "2"));
    Bundle released =
        new Bundle(bundle.pipelineText(), bundle.tables(), bundle.jars(), bundle.options());
    pipeline = new PipelineCompiler().compile(LegacyBundles.addMissingPlan(released));
    topology = pipeline.getTopology();
    for (int stage = 0; stage < topology.stages().size(); stage++) {
      runStage(stage);
    }
  }

  /** Returns what a node compares with the deployed plan, and the bytes that feeds carry. */
  List<String> describePlan() {
    return Stream.of(topology.stages(), topology.feeds(), describeOutputs(), feedLines)
        .flatMap(List::stream)
        // The first release had no prompt stages.
        .map(element -> element.toString().replace(", isPrompt=false", ""))
        .toList();
  }

  List<String> describeSnapshots() {
    return snapshotLines;
  }

  private List<String> describeOutputs() {
    return topology.outputs().stream()
        .map(
            output ->
                output.name() + ": " + describeBytes(RecordCodec.of(Output.class).encode(output)))
        .toList();
  }

  private void runStage(int stageIndex) throws IOException {
    Stage stage = topology.stages().get(stageIndex);
    Disk disk = new Simulation(1).addNode(1, NodeRole.WORKER, _ -> {}).getContext().disk();
    var context = new StageEngine.Context((_, _) -> {}, disk, new NodeBudget(Long.MAX_VALUE));
    try (StageEngine engine = pipeline.createEngine(stageIndex, 0, context)) {
      for (int feed : stage.feeds()) {
        LogGroup origin = topology.feeds().get(feed).origin();
        if (origin.kind() == LogGroup.Kind.SOURCE) {
          byte[] rows = evaluateFeed(feed, origin);
          feedLines.add("rows of feed " + feed + ": " + describeBytes(rows));
          if (rows.length > 0) {
            engine.acceptRows(feed, BatchCodec.decode(rows));
          }
        }
      }
      if (!stage.stepSources().isEmpty()) {
        engine.beginStep(createStep(stage));
        while (!engine.continueStep()) {}
      }
      engine.flush();
      ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
      engine.writeSnapshot(new DataOutputStream(snapshot)).complete();
      snapshotLines.add(stage.name() + ": " + describeBytes(snapshot.toByteArray()));
    }
  }

  /** Closes half of the events, so that a snapshot holds both state and buffered rows. */
  private static SealStep createStep(Stage stage) {
    SealMap region = SealMap.ofAllKeys(START_MILLIS + SPAN_MILLIS / 2);
    return new SealStep(
        1,
        stage.stepSources().stream()
            .map(source -> new SealStep.SourceAdvance(source, region, 1, List.of()))
            .toList());
  }

  private byte[] evaluateFeed(int feed, LogGroup origin) {
    FeedEvaluator evaluator = pipeline.createEvaluator(origin);
    Batch events = createEvents(topology.sources().get(origin.index()));
    return evaluator.evaluate(List.of(BatchCodec.encode(events))).getRows(feed, 0).batch();
  }

  private static Batch createEvents(Source source) {
    Random random = new Random(1);
    BatchBuilder builder = new BatchBuilder(source.schema());
    for (int row = 0; row < EVENT_COUNT; row++) {
      builder.addRow(
          source.schema().fields().stream().map(field -> createValue(field, random)).toList());
    }
    return builder.build();
  }

  private static Object createValue(Field field, Random random) {
    List<Object> values = VALID_VALUES.get(field.name());
    if (values != null) {
      return values.get(random.nextInt(values.size()));
    }
    return switch (field.type()) {
      case INT64 -> 1L + random.nextInt(20);
      case FLOAT64 -> random.nextInt(20) / 4.0;
      case BOOL -> random.nextBoolean();
      case STRING -> "text-" + random.nextInt(3);
      case TIMESTAMP, TIMESTAMP_MICROS -> START_MILLIS + random.nextInt(SPAN_MILLIS);
      default -> throw new IllegalArgumentException("pivara has no " + field.type());
    };
  }

  private static String describeBytes(byte[] bytes) {
    return "%d bytes, CRC-32C %08x".formatted(bytes.length, Checksums.computeCrc32c(bytes));
  }
}
