package io.sealflow.worker;

import io.sealflow.protocol.id.LogId;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;

/** Adapts the computed logs of a replica to the checkpoint that it has downloaded. */
final class DownloadedOutput {
  private DownloadedOutput() {}

  static void discardUnverifiedEntries(
      ShardContext context, WorkerResources resources, ShardReport report, Manifest manifest) {
    List<LogId> logs = context.getOutputLogs();
    long[] committedOffsets = report.getCommittedOffsets();
    for (int index = 0; index < logs.size(); index++) {
      resources
          .computedLogs()
          .discardUnverifiedEntries(
              logs.get(index), committedOffsets[index], manifest.outputs().get(index));
    }
  }

  /** Discards the entries that follow {@code manifest}, none of which may be committed. */
  static void discardLaterEntries(
      ShardContext context, WorkerResources resources, Manifest manifest) {
    List<LogId> logs = context.getOutputLogs();
    for (int index = 0; index < logs.size(); index++) {
      resources.journal().dropSuffix(logs.get(index), manifest.outputs().get(index).offset());
    }
  }
}
