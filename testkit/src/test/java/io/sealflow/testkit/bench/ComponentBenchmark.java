package io.sealflow.testkit.bench;

import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.simulation.OrderDigest;
import io.sealflow.testkit.workload.SourceLoad;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.testkit.workload.WorkloadKind;
import io.sealflow.testkit.workload.WorkloadSettings;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Prints the thread CPU time per event of one replica of each kind of component, from the encoded
 * events of {@code main} to the encoded sink. Arguments: the number of events, a seed, and
 * optionally the names to measure.
 */
public final class ComponentBenchmark {
  private static final int BATCH_ROW_COUNT = 4096;
  private static final int BATCHES_PER_STEP = 50;
  private static final int ROUND_COUNT = 2;

  private static final String SOURCE =
      """
      pipeline: component
      sources:
        card_events:
          fields: {event_id: int64, event_time: timestamp, merchant_id: int64, card_id: int64, amount_cents: int64,
                   currency: string, country: string, mcc: int64, channel: string, status: string}
          derived: {second: "window(event_time, '1s')", hour: "window(event_time, '1h')"}
          seal: [merchant_id, second]
      components:
        events:
          type: map
          input: card_events
          select: {event_id: event_id, event_time: event_time, merchant_id: merchant_id, hour: hour, amount: amount_cents, mcc: mcc}
        refunds: {type: filter, input: events, where: amount < 0}
      """;

  /** Each line is a name and a component. */
  private static final String COMPONENTS =
      """
      filter {type: filter, input: events, where: amount > 1000 AND mcc <> 5411}
      map {type: map, input: events, add: {fee: amount * 29 / 1000 + 30}}
      union {type: union, inputs: [events, refunds]}
      lookup {type: lookup, input: events, table: codes.csv, fields: {mcc: int64, category: string}, on: [mcc]}
      distinct {type: distinct, input: events, by: [merchant_id, hour]}
      join {type: join, kind: inner, inputs: {left: events, right: refunds}, on: [merchant_id, hour, event_id]}
      anti_join {type: join, kind: anti, inputs: {left: events, right: refunds}, on: [merchant_id, hour]}
      aggregate {type: aggregate, input: events, by: [merchant_id, hour], compute: {total: sum(amount), n: count(*)}}
      threshold {type: threshold, input: events, by: [merchant_id, hour], order_by: [event_time, event_id], when: sum(amount) >= 5000000, select: {id: event_id}}
      top {type: top, input: events, by: [merchant_id, hour], order_by: [amount desc, event_id], limit: 3}
      deduplicate {type: deduplicate, input: events, by: [merchant_id, hour], order_by: [event_time, event_id]}
      sequence {type: sequence, input: events}
      custom {type: custom, class: %s, inputs: {events: events}, order_by: [event_time, event_id], outputs: {digests: {merchant_id: int64, hour: timestamp, digest: int64}}, paths: [{from: events, to: digests, label: OW, gate: [merchant_id, hour], preserves: [merchant_id, hour], final: true}]}
      """
          .formatted(OrderDigest.class.getName());

  private ComponentBenchmark() {}

  public static void main(String[] arguments) {
    long eventCount = Long.parseLong(arguments[0]);
    long seed = Long.parseLong(arguments[1]);
    List<String> selected = List.of(arguments).subList(2, arguments.length);
    SourceLoad load =
        new Workload(
                new WorkloadSettings(
                    WorkloadKind.MAIN,
                    seed,
                    2_000_000,
                    1,
                    300_000,
                    20_000_000,
                    0,
                    360,
                    WorkloadSettings.getDefaultStartMillis(WorkloadKind.MAIN),
                    100,
                    0,
                    1000))
            .getSource(Workload.CARD_EVENTS);
    List<Batch> batches =
        LongStream.iterate(0, from -> from < eventCount, from -> from + BATCH_ROW_COUNT)
            .mapToObj(
                from ->
                    load.generateEvents(0, from, Math.min(eventCount, from + BATCH_ROW_COUNT))
                        .batch())
            .toList();
    for (String line : COMPONENTS.lines().toList()) {
      String[] parts = line.split(" ", 2);
      if (selected.isEmpty() || selected.contains(parts[0])) {
        CompiledPipeline pipeline = compileComponent(parts[1]);
        long nanos = 0;
        // The earlier rounds let the JIT compiler work.
        for (int round = 0; round < ROUND_COUNT; round++) {
          nanos = measureRun(pipeline, batches, seed);
        }
        System.out.printf("%s %.0f%n", parts[0], (double) nanos / eventCount);
      }
    }
  }

  private static CompiledPipeline compileComponent(String component) {
    String sink = component.contains("custom") ? "subject.digests" : "subject";
    String table =
        IntStream.range(0, 10_000)
            .mapToObj(code -> code + ",category " + code % 20)
            .collect(Collectors.joining("\n", "mcc,category\n", "\n"));
    String text = SOURCE + "  subject: " + component + "\nsinks: [" + sink + "]";
    return new PipelineCompiler()
        .compile(
            Bundles.create(
                new PipelineFiles(
                    "pipeline.yaml",
                    text,
                    Map.of("codes.csv", table.getBytes(StandardCharsets.UTF_8))),
                List.of(),
                Map.of()));
  }

  private static long measureRun(CompiledPipeline compiled, List<Batch> batches, long seed) {
    Disk disk = new Simulation(seed).addNode(1, NodeRole.WORKER, _ -> {}).getContext().disk();
    LocalPipeline pipeline =
        new LocalPipeline(compiled, disk, new LocalPipeline.Settings(seed, 1, Long.MAX_VALUE, 0));
    long nanos = 0;
    for (int from = 0; from < batches.size(); from += BATCHES_PER_STEP) {
      int to = Math.min(batches.size(), from + BATCHES_PER_STEP);
      batches.subList(from, to).forEach(batch -> pipeline.append(Workload.CARD_EVENTS, batch));
      pipeline.seal(
          Workload.CARD_EVENTS,
          SealMap.ofAllKeys(findMinTime(batches.subList(to, batches.size()))).roundDown(1000));
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      pipeline.drain();
      nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }
    return nanos;
  }

  private static long findMinTime(List<Batch> batches) {
    return batches.stream()
        .flatMapToLong(batch -> Arrays.stream(batch.getColumn(1).values(), 0, batch.rowCount()))
        .min()
        .orElse(SealMap.CLOSED);
  }
}
