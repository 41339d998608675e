package io.sealflow.controller.shard;

import io.sealflow.controller.agent.NodeMessages.NodeReport;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.control.HealthRequests.Problem;
import java.time.Duration;

/** Tells whether a journal's throughput depends on how soon its logs are truncated. */
public final class TruncationDemand {
  /** Longer than the interval of heartbeats. */
  private static final long REPORT_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

  private final LeaderContext context;
  private long endNanos;

  public TruncationDemand(LeaderContext context) {
    this.context = context;
    endNanos = context.getLoop().getMonotonicNanos();
  }

  public void handleReport(NodeReport report) {
    if (report.isJournalShort()) {
      endNanos = context.getLoop().getMonotonicNanos() + REPORT_LIFETIME_NANOS;
    }
  }

  /** At feature level 4, only the alarm of a journal that stays full reaches the leader. */
  public boolean isUrgent() {
    return context.getLoop().getMonotonicNanos() < endNanos
        || context.getProblems().hasProblem(Problem.Kind.JOURNAL_FULL);
  }
}
