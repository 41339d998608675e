package io.sealflow.node.pipeline;

import io.sealflow.protocol.control.BarrierStatus;
import io.sealflow.protocol.control.ReplacementMessages.BarrierReport;
import io.sealflow.protocol.control.ReplacementMessages.PausedCuts;
import io.sealflow.protocol.control.ReshardingMessages.ReshardingReport;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends a node's report to the leader while a replacement or a resharding runs. */
public final class BarrierReporter {
  private static final Duration POLL_PERIOD = Duration.ofMillis(20);

  /** An unchanged report is repeated after this many polls, for a lost message or a new leader. */
  private static final int POLLS_PER_REPETITION = 10;

  /**
   * The roles' parts of a report.
   *
   * @param pipeline null on a node that runs no pipeline code
   */
  public record Sources(
      @Nullable ActivePipeline pipeline,
      Supplier<List<ShardStatus>> statuses,
      Supplier<List<BarrierStatus>> shards,
      Supplier<List<PausedCuts>> cuts,
      Supplier<@Nullable ReshardingReport> resharding) {}

  private final NodeContext context;
  private final ClusterMetadata metadata;
  private final IntSupplier leaderId;
  private final IntFunction<Peer> peers;
  private final Sources sources;
  private final BacklogDetector backlogs;
  private EventLoop.@Nullable Timer timer;
  private byte[] lastContent = {};
  private long sequence;
  private int unchangedPollCount;

  /** {@code leaderId} returns a negative number while no leader is known. */
  public BarrierReporter(
      NodeContext context,
      ClusterMetadata metadata,
      IntSupplier leaderId,
      IntFunction<Peer> peers,
      Sources sources) {
    this.context = context;
    this.metadata = metadata;
    this.leaderId = leaderId;
    this.peers = peers;
    this.sources = sources;
    backlogs = new BacklogDetector(context.loop(), metadata, sources.statuses);
    metadata.addListener(
        change -> {
          if (change.affects(RecordKey.Kind.REPLACEMENT)
              || change.affects(RecordKey.Kind.RESHARDING)) {
            backlogs.reset();
            timer =
                timer == null
                    ? context.loop().scheduleRepeating(POLL_PERIOD, this::sendReport)
                    : timer;
            context.loop().execute(this::sendReport);
          }
        });
  }

  private void sendReport() {
    Replacement replacement = metadata.getReplacement();
    if (replacement != null && !replacement.phase().isFinished()) {
      BarrierReport report = createReport(replacement);
      sendIfDue(
          RecordCodec.of(BarrierReport.class).encode(report, SoftwareRelease.CURRENT.maxLevel()),
          report::withSequence);
    } else if (!Resharding.getRunning(metadata).isEmpty()) {
      ReshardingReport report = sources.resharding.get();
      if (report != null) {
        sendIfDue(RecordCodec.of(ReshardingReport.class).encode(report), report::withSequence);
      }
    } else if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void sendIfDue(byte[] content, LongFunction<Message> withSequence) {
    if (leaderId.getAsInt() >= 0
        && (!Arrays.equals(content, lastContent) || ++unchangedPollCount >= POLLS_PER_REPETITION)) {
      lastContent = content;
      unchangedPollCount = 0;
      peers.apply(leaderId.getAsInt()).send(withSequence.apply(++sequence));
    }
  }

  private BarrierReport createReport(Replacement replacement) {
    ActivePipeline pipeline = sources.pipeline;
    boolean isSwitching = replacement.phase().isSwitching();
    return new BarrierReport(
        replacement.id(),
        context.incarnation(),
        0,
        pipeline == null || pipeline.isCompiled(replacement.deployment()),
        pipeline == null ? null : pipeline.findCompileError(replacement.deployment()),
        isSwitching ? Set.of() : backlogs.findLaggingShards(),
        isSwitching ? sources.shards.get() : List.of(),
        isSwitching ? sources.cuts.get() : List.of());
  }
}
