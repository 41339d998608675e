package io.sealflow.cli;

import io.sealflow.client.SealflowClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Resumes the shards that a poison record has stopped. */
@Command(
    name = "skip-record",
    description =
        "Sends a record that has stopped a shard to the sink errors. It cannot be undone.")
final class ClusterSkipRecordCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions options = new ClusterOptions();

  @Parameters(paramLabel = "ID", description = "The record, as the shard's alarm names it.")
  private String recordId = "";

  @Override
  public Integer call() {
    try (SealflowClient client = options.connect()) {
      client.getAdminClient().skipRecord(recordId).join();
    }
    return ExitStatus.SUCCESS;
  }
}
