package io.sealflow.cli;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.MissedRecords;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.gateway.SinkCopier;
import io.sealflow.gateway.format.DecimalNotation;
import io.sealflow.protocol.id.LogPosition;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code sealflow consume}. */
@Command(
    name = "consume",
    description = "Prints a sink's records as JSON Lines, and the next cursor to standard error.")
@SuppressWarnings("NullAway.Init")
final class ConsumeCommand implements Callable<Integer> {
  private static final Duration COMMIT_PERIOD = Duration.ofSeconds(1);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  @Spec private CommandSpec spec;
  @Mixin private ClusterOptions clusterOptions;

  @Parameters(paramLabel = "SINK", description = "The sink.")
  private String sink;

  @Option(names = "--cursor", description = "Start after this cursor. Default: the oldest record.")
  private @Nullable String cursor;

  @Option(
      names = "--subscription",
      paramLabel = "NAME",
      description =
          "Continue this subscription, and commit what has been printed. With --with-cursors, commit only --cursor.")
  private @Nullable String subscription;

  @Option(names = "--unsubscribe", description = "Delete the subscription instead of reading.")
  private boolean unsubscribes;

  @Option(names = "--follow", description = "Wait for further records.")
  private boolean follows;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after N records.")
  private long maxRecordCount = Long.MAX_VALUE;

  @Option(names = "--with-cursors", description = "Print each record with the cursor after it.")
  private boolean includesCursors;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ConsumerOptions options =
        ConsumerOptions.of(sink)
            .withSubscription(subscription)
            .withCursor(cursor == null ? null : Cursor.parse(cursor));
    if (unsubscribes && subscription == null) {
      throw new CommandException(ExitStatus.USAGE, "--unsubscribe needs --subscription");
    }
    try (SealflowClient client = clusterOptions.connect()) {
      if (unsubscribes && subscription != null) {
        client.getAdminClient().deleteSubscription(sink, subscription).join();
        return ExitStatus.SUCCESS;
      }
      try (SinkConsumer consumer = client.openConsumer(options).join()) {
        CompletableFuture<List<LogPosition>> ends =
            follows
                ? new CompletableFuture<>()
                : client.getAdminClient().waitUntilProcessed(sink, STALL_TIMEOUT);
        spec.commandLine().getErr().println("cursor: " + printRecords(consumer, ends));
        if (ends.isCompletedExceptionally()) {
          throw new CommandException(
              ExitStatus.CLUSTER_FAILURE,
              "the records of some saved events may be missing, because "
                  + ends.exceptionNow().getMessage());
        }
      }
    }
    return ExitStatus.SUCCESS;
  }

  private static boolean isFinished(SinkConsumer consumer, Future<List<LogPosition>> ends) {
    return ends.isDone()
        && consumer.hasCaughtUp()
        && (ends.state() != Future.State.SUCCESS || consumer.hasReached(ends.resultNow()));
  }

  /** Prints while the pipeline works, because a subscription may have to free the disk for it. */
  private Cursor printRecords(SinkConsumer consumer, Future<List<LogPosition>> ends)
      throws IOException, InterruptedException {
    PrintWriter output = spec.commandLine().getOut();

    SinkCopier copier =
        new SinkCopier(
            consumer,
            Utf8Writer.getStream(output),
            maxRecordCount,
            includesCursors,
            DecimalNotation.NUMBER);
    Cursor committed = copier.getCursor();
    if (subscription != null
        && includesCursors
        && cursor != null
        && !consumer.isBehindSubscription()) {
      consumer.commit(committed).join();
    }
    MissedRecords missed = reportMissedRecords(consumer, null);
    long commitNanos = System.nanoTime();
    while (!copier.isAtLimit() && !isFinished(consumer, ends)) {
      copier.copyBatches();
      missed = reportMissedRecords(consumer, missed);
      if (output.checkError()) {
        throw new IOException("cannot write to standard output");
      }
      long elapsedNanos = System.nanoTime() - commitNanos;
      if (elapsedNanos > COMMIT_PERIOD.toNanos() && !copier.getCursor().equals(committed)) {
        committed = commitCursor(consumer, copier.getCursor());
        commitNanos = System.nanoTime();
      } else if (!ends.isDone() && copier.getCursor().equals(committed)) {
        commitNanos = System.nanoTime();
      } else if (elapsedNanos > STALL_TIMEOUT.toNanos()) {
        throw new CommandException(
            ExitStatus.CLUSTER_FAILURE,
            "the sink's replicas do not answer; continue with --cursor " + committed);
      }
    }
    return commitCursor(consumer, copier.getCursor());
  }

  /**
   * Prints and returns the records that {@code consumer} has missed, unless they are {@code
   * reported}.
   */
  private @Nullable MissedRecords reportMissedRecords(
      SinkConsumer consumer, @Nullable MissedRecords reported) {
    MissedRecords missed = consumer.getMissedRecords();
    if (missed != null && !missed.equals(reported)) {
      spec.commandLine().getErr().println("missed: " + missed);
    }
    return missed;
  }

  /**
   * A reader of cursors may return to any printed record, so only its {@code --cursor} is
   * committed.
   */
  private Cursor commitCursor(SinkConsumer consumer, Cursor printed) {
    if (subscription != null && !includesCursors) {
      consumer.commit(printed).join();
    }
    return printed;
  }
}
