package io.sealflow.controller.agent;

import io.sealflow.controller.agent.NodeMessages.LogReport;
import io.sealflow.protocol.control.AdminRequests;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.MarkPosition;
import io.sealflow.protocol.log.ProducerProgress;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Turns an ingest node's cumulative marks into reports that carry only what is new. */
final class ProgressReporter {
  /** Marks with at most this many intervals are sent whole, so a lost report needs no repair. */
  private static final int MAX_WHOLE_INTERVAL_COUNT = 8;

  private static final int MAX_INTERVALS_PER_REPORT = 64_000;
  private static final long MAX_MARK_BYTES_PER_REPORT = 4 << 20;

  private record SentMarks(long epoch, long offset, SealMap marks) {}

  private static final SentMarks NOTHING_SENT = new SentMarks(0, 0, SealMap.EMPTY);

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final ProducerProgress.Provider provider;
  private final Map<LogId, SentMarks> sentMarks = new HashMap<>();
  private long heartbeatNumber;

  ProgressReporter(EventLoop loop, ClusterMetadata metadata, ProducerProgress.Provider provider) {
    this.metadata = metadata;
    this.loop = loop;
    this.provider = provider;
  }

  /** Makes the next report of {@code log} carry all its marks. */
  void resetLog(LogId log) {
    sentMarks.remove(log);
  }

  List<AdminRequests.SourceLogStatus> getLogStatuses() {
    return provider.getProducerProgress().stream()
        .map(
            progress ->
                new AdminRequests.SourceLogStatus(
                    progress.log(),
                    progress.committedOffset(),
                    progress.storedOffset(),
                    progress.marksOffset(),
                    progress.intactSegment()))
        .toList();
  }

  /** Returns reports of all logs, or only of those with new marks that can release output. */
  List<LogReport> createReports(boolean includesAll) {
    return createReports(_ -> includesAll);
  }

  /** Returns the reports for the next periodic heartbeat of the node {@code nodeId}. */
  List<LogReport> createPeriodicReports(int nodeId) {
    // Near the start of a period, the clock alone would repeat and skip numbers.
    long clockNumber = ReportRotation.getHeartbeatNumber(loop.getWallClockMillis());
    heartbeatNumber =
        Math.abs(clockNumber - heartbeatNumber) > 1 ? clockNumber : heartbeatNumber + 1;
    return createReports(log -> isDue(log, nodeId));
  }

  private boolean isDue(LogId log, int nodeId) {
    Topology topology = metadata.getTopology();
    int source = log.group().index();
    if (topology == null
        || !ReportRotation.isUsed(
            topology.sources().get(source), metadata.getProducerSet(source).producerCount())) {
      return true;
    }
    WrittenLog.Segment open = metadata.getWrittenLog(log).getOpenSegment();
    return ReportRotation.isDue(
        heartbeatNumber, log.index(), open == null ? nodeId : open.indexOfNode(nodeId));
  }

  private List<LogReport> createReports(Predicate<LogId> isIncluded) {
    List<LogReport> reports = new ArrayList<>();
    int intervalCount = 0;
    long markBytes = 0;
    for (ProducerProgress progress : provider.getProducerProgress()) {
      if (hasEnded(progress)) {
        continue;
      }
      boolean includesLog = isIncluded.test(progress.log());
      SentMarks sent = sentMarks.getOrDefault(progress.log(), NOTHING_SENT);
      // In another epoch the log may belong to another name, whose marks start empty.
      sent = sent.epoch() == progress.epoch() ? sent : NOTHING_SENT;
      if (progress.marksOffset() > sent.offset()
          && intervalCount < MAX_INTERVALS_PER_REPORT
          && markBytes < MAX_MARK_BYTES_PER_REPORT
          && (includesLog || !canWaitForHeartbeat(progress, sent))) {
        SentMarks current =
            new SentMarks(progress.epoch(), progress.marksOffset(), progress.marks());
        LogReport report = createReport(progress, sent, current);
        sentMarks.put(progress.log(), current);
        intervalCount += report.marks().getIntervalCount();
        markBytes += report.marks().getEncodedBytes();
        reports.add(report);
      } else if (includesLog) {
        reports.add(createReport(progress, sent, sent));
      }
    }
    return reports;
  }

  /**
   * Returns whether the log is closed, so that its record holds all that a report would, and its
   * producer cannot expire any more. Short sessions leave thousands of such logs.
   */
  private boolean hasEnded(ProducerProgress progress) {
    if (progress.intactSegment() != ProducerProgress.NO_SEGMENT) {
      return false;
    }
    WrittenLog log = metadata.getWrittenLog(progress.log());
    if (log.status() != WrittenLog.Status.CLOSED || progress.storedOffset() > log.baseOffset()) {
      return false;
    }
    ProducerRecord producer = metadata.getProducer(progress.log());
    return progress.marks().getMinTime() == SealMap.CLOSED
        || (producer != null && !producer.isMember());
  }

  private boolean canWaitForHeartbeat(ProducerProgress progress, SentMarks sent) {
    Topology topology = metadata.getTopology();
    SealSpec seal =
        topology == null ? null : topology.sources().get(progress.log().group().index()).seal();
    return seal != null
        && seal.releasePeriodMillis() > 1
        && !seal.mayReleaseOutput(sent.marks(), progress.marks());
  }

  private static List<MarkPosition> findNewMarks(
      ProducerProgress progress, long fromOffset, long toOffset) {
    List<MarkPosition> newMarks = new ArrayList<>();
    for (Iterator<MarkPosition> marks = progress.recentMarks().descendingIterator();
        marks.hasNext(); ) {
      MarkPosition mark = marks.next();
      if (mark.offset() <= fromOffset) {
        break;
      } else if (mark.offset() <= toOffset) {
        newMarks.add(mark);
      }
    }
    return newMarks.reversed();
  }

  private LogReport createReport(ProducerProgress progress, SentMarks base, SentMarks current) {
    boolean isWhole = current.marks().getIntervalCount() <= MAX_WHOLE_INTERVAL_COUNT;
    SealMap marks = current.marks();
    if (!isWhole) {
      marks = base.offset() == current.offset() ? SealMap.EMPTY : marks.omitKnown(base.marks());
    }
    long idleMillis =
        progress.lastContactNanos() == ProducerProgress.NEVER_HEARD
            ? LogReport.NO_CONTACT
            : TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos() - progress.lastContactNanos());
    return new LogReport(
        progress.log().group().index(),
        progress.log().index(),
        isWhole ? 0 : base.offset(),
        current.offset(),
        marks,
        findNewMarks(progress, base.offset(), current.offset()),
        progress.committedOffset(),
        idleMillis,
        progress.eventTimes(),
        Math.min(progress.committedOffset(), progress.storedOffset()),
        progress.lastSequence());
  }
}
