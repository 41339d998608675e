package io.sealflow.testkit.plan;

import io.sealflow.api.Schema;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchDecoder;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.testkit.workload.SourceLoad;
import io.sealflow.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures the time per event of the feeds that read {@code card_events}, on entries that are not
 * in the processor cache, in spans as a feed server forms them. Prints the fastest of its rounds.
 * Arguments: the workload, the round count, the rows of a span, and planner options as {@code
 * name=value}.
 */
public final class FeedBenchmark {
  private static final long BATCH_NANOS = 10_000_000;
  private static final long LOAD_MILLIS = 4000;

  private final Topology topology;
  private final FeedEvaluator evaluator;
  private final ArrayArena readerArena = new ArrayArena();
  private final Map<String, Long> nanosByActivity = new TreeMap<>();
  private final Map<String, Long> bytesByActivity = new TreeMap<>();
  private long lastNanos;

  private FeedBenchmark(CompiledPipeline pipeline) {
    topology = pipeline.getTopology();
    evaluator = pipeline.createEvaluator(EngineBenchmark.CARD_EVENTS);
  }

  public static void main(String[] arguments) {
    Workload workload = EngineBenchmark.createWorkload(arguments[0], LOAD_MILLIS);
    Map<String, String> options = EngineBenchmark.parseOptions(arguments, 3);
    FeedBenchmark benchmark =
        new FeedBenchmark(
            new PipelineCompiler()
                .compile(Bundles.create(workload.getFiles(), List.of(), options)));
    List<List<byte[]>> spans = generateSpans(workload, Integer.parseInt(arguments[2]));
    Map<String, Long> fastestNanos = new TreeMap<>();
    for (int round = Integer.parseInt(arguments[1]); round > 0; round--) {
      benchmark.runRound(spans);
      benchmark.nanosByActivity.forEach(
          (name, nanos) -> fastestNanos.merge(name, nanos, Math::min));
    }
    double eventCount =
        spans.stream().flatMap(List::stream).mapToLong(EncodedBatch::readRowCount).sum();
    long storedBytes = spans.stream().flatMap(List::stream).mapToLong(batch -> batch.length).sum();
    benchmark.bytesByActivity.put("decode entries", storedBytes);
    fastestNanos.forEach(
        (name, nanos) ->
            System.out.printf(
                "%7.1f ns %6.2f bytes  %s%n",
                nanos / eventCount,
                benchmark.bytesByActivity.getOrDefault(name, 0L) / eventCount,
                name));
  }

  private static List<List<byte[]>> generateSpans(Workload workload, int spanRowCount) {
    SourceLoad load = workload.getSource(Workload.CARD_EVENTS);
    Schema schema = workload.getPipeline().getSource(Workload.CARD_EVENTS).sentSchema();
    List<List<byte[]>> spans = new ArrayList<>();
    int rowCount = spanRowCount;
    for (long nanos = 0; nanos < LOAD_MILLIS * 1_000_000; nanos += BATCH_NANOS) {
      for (int producer = 0; producer < load.producerCount(); producer++) {
        if (rowCount >= spanRowCount) {
          spans.add(new ArrayList<>());
          rowCount = 0;
        }
        long from = load.countSequences(producer, nanos);
        long to = load.countSequences(producer, nanos + BATCH_NANOS);
        Batch events = load.generateEvents(producer, from, to).batch();
        spans.getLast().add(BatchCodec.encode(Timestamps.convertPrecisions(schema, events)));
        rowCount += (int) (to - from);
      }
    }
    return spans;
  }

  private void runRound(List<List<byte[]>> spans) {
    nanosByActivity.clear();
    bytesByActivity.clear();
    for (List<byte[]> span : spans) {
      List<byte[]> chunks = new ArrayList<>();
      lastNanos = System.nanoTime();
      FeedEvaluator.Evaluation evaluation = evaluator.evaluate(span);
      endServerActivity("decode entries", 0);

      for (int index = 0; index < topology.feeds().size(); index++) {
        if (topology.feeds().get(index).origin().equals(EngineBenchmark.CARD_EVENTS)) {
          serveFeed(evaluation, index, chunks);
        }
      }
      for (byte[] chunk : chunks) {
        readerArena.reset();
        BatchDecoder.decode(chunk, readerArena);
      }
      nanosByActivity.merge("total of the workers", System.nanoTime() - lastNanos, Long::sum);
    }
  }

  private void serveFeed(FeedEvaluator.Evaluation evaluation, int index, List<byte[]> chunks) {
    Feed feed = topology.feeds().get(index);
    Stage stage = topology.stages().get(feed.stage());
    long byteCount = 0;
    for (int shard = 0; shard < stage.shardCount(); shard++) {
      FeedEvaluator.ShardRows rows = evaluation.getRows(index, shard);
      if (rows.rowCount() > 0) {
        chunks.add(rows.batch());
        byteCount += rows.batch().length;
      }
    }
    endServerActivity("feed " + index + " to " + stage.name(), byteCount);
  }

  private void endServerActivity(String activity, long byteCount) {
    long nanos = System.nanoTime() - lastNanos;
    for (String name : List.of(activity, "total of the server")) {
      nanosByActivity.merge(name, nanos, Long::sum);
      bytesByActivity.merge(name, byteCount, Long::sum);
    }
    lastNanos = System.nanoTime();
  }
}
