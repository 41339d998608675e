package io.sealflow.controller.activity;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.HealthRequests.ReportDeadLetters;
import io.sealflow.protocol.metadata.Deployment;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Lists the imports that have recently refused a large share of their records. */
public final class DeadLetterService {
  private static final Duration REPORT_LIFETIME = Duration.ofMinutes(2);

  private record Report(long receivedNanos, ReportDeadLetters counts) {}

  private final LeaderContext context;
  private final Map<String, Report> reportsBySource = new TreeMap<>();

  public DeadLetterService(LeaderContext context) {
    this.context = context;
    context.setCallHandler(ReportDeadLetters.class, this::handleReport);
    context.getProblems().addFinder(Problem.Kind.DEAD_LETTERS, this::describeReports);
  }

  private void handleReport(ReportDeadLetters report, LeaderContext.IncomingCall<Done> call) {
    Deployment deployment = context.getMetadata().getDeployment();
    if (deployment == null
        || deployment.topology().sources().stream()
            .noneMatch(source -> source.name().equals(report.source()))
        || !report.topic().matches("[\\w.-]{1,249}")) {
      call.fail(ControlException.Code.NOT_FOUND, "the report names no source, or no valid topic");
      return;
    }
    reportsBySource.put(report.source(), new Report(context.getLoop().getMonotonicNanos(), report));
    call.reply(new Done());
  }

  private Stream<String> describeReports() {
    long minNanos = context.getLoop().getMonotonicNanos() - REPORT_LIFETIME.toNanos();
    reportsBySource.values().removeIf(report -> report.receivedNanos() < minNanos);
    return reportsBySource.values().stream()
        .map(Report::counts)
        .map(
            counts ->
                ("A Kafka import of source '%s' has refused %d of its last %d records. The header"
                        + " 'sealflow-reason' in the topic '%s' has each cause. Check --format and"
                        + " the fields of the source.")
                    .formatted(
                        counts.source(),
                        counts.deadLetterCount(),
                        counts.recordCount(),
                        counts.topic()));
  }
}
