package io.sealflow.system;

import io.sealflow.client.SealflowClient;
import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.wire.RecordCodec;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads logs from one given node, without failover. */
record ReplicaReader(int nodeId) implements LogLocator {
  /** Returns the entries before {@code ends} in hexadecimal. */
  static List<String> readLogs(DeployedPipeline pipeline, int nodeId, List<LogPosition> ends) {
    try (SealflowClient client = pipeline.cluster.connect()) {
      FeedClient feeds =
          client
              .submit(
                  () ->
                      new FeedClient(
                          client.getLoop(), client.getNetwork(), new ReplicaReader(nodeId)))
              .join();
      List<String> texts = new ArrayList<>();
      for (LogPosition end : ends.stream().filter(position -> position.offset() > 0).toList()) {
        CompletableFuture<List<LogEntry>> result = new CompletableFuture<>();
        client.getLoop().execute(() -> readLog(feeds, end, result));
        result
            .orTimeout(DeployedPipeline.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .join()
            .forEach(
                entry ->
                    texts.add(
                        HexFormat.of().formatHex(RecordCodec.of(LogEntry.class).encode(entry))));
      }
      return texts;
    }
  }

  private static void readLog(
      FeedClient feeds, LogPosition end, CompletableFuture<List<LogEntry>> result) {
    List<LogEntry> entries = new ArrayList<>();
    feeds.subscribe(
        end.log().group(),
        end.log().index(),
        new FeedView.Entries(),
        new long[0],
        chunk -> {
          entries.addAll(chunk.entries());
          if (entries.size() >= end.offset()) {
            result.complete(List.copyOf(entries));
          }
        });
  }

  @Override
  public int getLogCount(LogGroup group) {
    return 0;
  }

  @Override
  public List<Integer> getReplicaNodes(LogId log, long offset) {
    return List.of(nodeId);
  }

  @Override
  public long getTruncationOffset(LogId log) {
    return 0;
  }
}
