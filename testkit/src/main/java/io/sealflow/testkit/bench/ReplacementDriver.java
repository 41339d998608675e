package io.sealflow.testkit.bench;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.control.ReplacementMessages.ReplacementStatus;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.testkit.history.HistoryRecord;
import io.sealflow.testkit.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces Pivara three times during the measured interval: by the {@link PivaraChange}, with twice
 * the shards, and with the first shard count again.
 */
final class ReplacementDriver implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplacementDriver.class);
  private static final int SWITCH_COUNT = 3;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final SealflowClient client;
  private final ReplacementClient replacements;
  private final RunContext context;
  private final PivaraChange change;
  private final Map<String, String> plannerOptions;
  private final List<PartialReport.InjectedFault> events = new ArrayList<>();
  private @Nullable SinkReaders addedReader;
  private long earlierTime;
  private long lastEventTime;

  ReplacementDriver(
      SealflowClient client,
      RunContext context,
      PivaraChange change,
      Map<String, String> plannerOptions) {
    this.client = client;
    this.context = context;
    this.change = change;
    this.plannerOptions = plannerOptions;
    replacements = new ReplacementClient(client);
  }

  /**
   * Makes the switches, and returns them together with the faults.
   *
   * @param faults if not null, it injects one fault when the last switch has chosen its barrier
   */
  List<PartialReport.InjectedFault> runSwitches(@Nullable FaultInjector faults)
      throws InterruptedException {
    int shardCount = PlannerOptions.parse(plannerOptions).shardCount();
    long warmUpNanos = context.getSettings().getWarmUpNanos();
    long intervalNanos = (context.getSettings().getEndNanos() - warmUpNanos) / (SWITCH_COUNT + 1);
    for (int number = 1; number <= SWITCH_COUNT; number++) {
      int newCount = number == 2 ? 2 * shardCount : shardCount;
      long switchNanos = warmUpNanos + number * intervalNanos;
      // Planning competes with the producers of this process, so it avoids the previous switch.
      context.clock().sleepUntil(switchNanos - intervalNanos / 4);
      ReplacementClient.Change checked = checkChange(newCount);
      context.clock().sleepUntil(switchNanos);
      if (number == 1) {
        earlierTime =
            client
                .getAdminClient()
                .explainSeal(Workload.CARD_EVENTS, null, SealMap.CLOSED)
                .join()
                .closedBefore();
      }
      PipelineVersion version =
          switchVersion(
              checked,
              number == 1 ? "new threshold and component" : newCount + " shards",
              number == SWITCH_COUNT ? faults : null);
      if (number == 1) {
        lastEventTime = requireNonNull(version.lastEventTimes().get(Workload.CARD_EVENTS));
        addedReader =
            new SinkReaders(client, List.of(PivaraChange.ADDED_SINK), null, change::addBatch);
      }
    }
    return events;
  }

  /** Adds the comparison of the changed components' sinks to the history. */
  void checkOutputs(List<LogPosition> ends) throws InterruptedException, ExecutionException {
    requireNonNull(addedReader).readUntil(ends);
    change.compareSinks(earlierTime, lastEventTime).forEach(context.history());
  }

  @Override
  public void close() {
    if (addedReader != null) {
      addedReader.close();
    }
  }

  private ReplacementClient.Change checkChange(int shardCount) {
    Map<String, String> options = new TreeMap<>(plannerOptions);
    options.put(PlannerOptions.SHARDS, String.valueOf(shardCount));
    VersionStatus status = replacements.getStatus().join();
    CheckedChange checked =
        CheckedChange.check(
            status,
            client.getAdminClient().downloadBundle(status.deployment()).join(),
            BenchCluster.createBundle(context.workload(), change.getFiles(true), options),
            CheckedChange.Overrides.NONE);
    if (!checked.refusals().isEmpty()) {
      throw new IllegalStateException("the change is refused: " + checked.refusals());
    }
    return checked.change();
  }

  private PipelineVersion switchVersion(
      ReplacementClient.Change checked, String description, @Nullable FaultInjector faults)
      throws InterruptedException {
    HistoryRecord.Fault start =
        new HistoryRecord.Fault("replace", description, context.clock().getNanos());
    LOGGER.info(
        "Replacement at {} ms: {}", TimeUnit.NANOSECONDS.toMillis(start.nanos()), description);
    CompletableFuture<PipelineVersion> version =
        replacements.replace(checked, ReplacementClient.DEFAULT_TIMEOUT);
    CompletableFuture<Long> endNanos = version.thenApply(_ -> context.clock().getNanos());
    List<PartialReport.InjectedFault> injected = List.of();
    if (faults != null) {
      while (!version.isDone() && !hasBarrier()) {
        Thread.sleep(POLL_INTERVAL);
      }
      injected = faults.injectOneFault();
    }
    events.add(new PartialReport.InjectedFault(start, endNanos.join(), null));
    events.addAll(injected);
    return version.join();
  }

  private boolean hasBarrier() {
    VersionStatus status = replacements.getStatus().join();
    ReplacementStatus replacement = status.replacement();
    return (replacement != null
            && replacement.phase().isSwitching()
            && replacement.phase() != Replacement.Phase.PAUSING)
        || status.layout().reshardings().stream()
            .anyMatch(
                each -> each.phase().isSwitching() && each.phase() != Resharding.Phase.PAUSING);
  }
}
