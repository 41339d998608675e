package io.sealflow.engine.local;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.seal.SealStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The logs and seal steps of a {@link LocalPipeline}, in memory. Each source has one log. */
final class LocalLogs {
  private final CompiledPipeline pipeline;
  private final Map<LogId, List<LogEntry>> logs = new HashMap<>();
  private final Map<LogGroup, FeedEvaluator> evaluators = new HashMap<>();
  private final List<SealStep> steps = new ArrayList<>();

  LocalLogs(CompiledPipeline pipeline) {
    this.pipeline = pipeline;
  }

  List<LogEntry> getEntries(LogId log) {
    return logs.computeIfAbsent(log, _ -> new ArrayList<>());
  }

  List<SealStep> getSteps() {
    return steps;
  }

  /** Returns the rows of {@code feed} for {@code shard}, encoded and decoded as on the network. */
  Batch evaluateFeed(int feed, int shard, List<LogEntry> entries) {
    List<byte[]> batches = new ArrayList<>();
    for (LogEntry entry : entries) {
      if (entry instanceof LogEntry.Rows rows) {
        batches.add(rows.batch());
      }
    }
    if (batches.isEmpty()) {
      return Batch.of(0);
    }
    LogGroup origin = pipeline.getTopology().feeds().get(feed).origin();
    FeedEvaluator evaluator = evaluators.computeIfAbsent(origin, pipeline::createEvaluator);
    FeedEvaluator.ShardRows rows = evaluator.evaluate(batches).getRows(feed, shard);
    return rows.rowCount() == 0 ? Batch.of(0) : BatchCodec.decode(rows.batch());
  }
}
