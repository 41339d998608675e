package io.sealflow.cli;

import io.sealflow.client.ConsumerException;
import io.sealflow.client.Cursor;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkTable;
import io.sealflow.gateway.format.LookupText;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code sealflow get}. */
@Command(name = "get", description = "Prints the last record of one key of a sink, as JSON.")
@SuppressWarnings("NullAway.Init")
final class GetCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions clusterOptions;

  @Parameters(index = "0", paramLabel = "SINK", description = "A sink with a key.")
  private String sink;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "VALUE",
      description = "One value for each key field.")
  private List<String> values;

  @Option(
      names = "--complete-before",
      paramLabel = "TIME",
      description = "Wait until the answer is complete before this time.")
  private @Nullable String completeBefore;

  @Option(
      names = "--cursor",
      description = "Wait until the answer reflects the records before this cursor.")
  private @Nullable String cursor;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "10s",
      converter = DurationConverter.class,
      description = "How long to wait for a replica that can answer. Default: ${DEFAULT-VALUE}.")
  private Duration maxWait;

  @Override
  public Integer call() throws IOException {
    Cursor required = cursor == null ? null : Cursor.parse(cursor);
    Instant time = LookupText.parseTime(completeBefore);
    try (SealflowClient client = clusterOptions.connect()) {
      SinkTable table =
          client
              .openTable(sink)
              .join()
              .withCursor(required)
              .withCompleteBefore(time)
              .withWait(maxWait);
      Object[] key = LookupText.parseKey(table.getKeySchema(), new ArrayList<>(values)).toArray();
      PrintWriter output = spec.commandLine().getOut();
      output.print(
          new String(LookupText.formatAnswer(table.lookUpKey(key).join()), StandardCharsets.UTF_8));
      output.flush();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof ConsumerException failure
          && failure.getCode() == ConsumerException.Code.UNAVAILABLE) {
        throw new CommandException(
            ExitStatus.CLUSTER_FAILURE, String.valueOf(failure.getMessage()));
      }
      throw exception;
    }
    return ExitStatus.SUCCESS;
  }
}
