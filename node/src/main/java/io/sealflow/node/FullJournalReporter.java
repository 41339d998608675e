package io.sealflow.node;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.control.StorageRequests.DiskUsage;
import io.sealflow.protocol.control.StorageRequests.ReportFullJournal;
import io.sealflow.protocol.control.StorageRequests.RetainedBytes;
import io.sealflow.protocol.control.StorageRequests.StorageAlarms;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.storage.journal.FileJournal;
import io.sealflow.worker.WorkerRole;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the controller leader while a journal gives no credit, and logs the leader's explanation.
 */
final class FullJournalReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(FullJournalReporter.class);
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

  /** Shorter backpressure ends with the next truncation. */
  private static final int MIN_FULL_CHECK_COUNT = 5;

  private static final int REPLIES_PER_LOG_MESSAGE = 60;

  private final int nodeId;
  private final Disk disk;
  private final FileJournal journal;
  private final ControllerClient controllers;
  private int fullCheckCount;
  private int replyCount;

  FullJournalReporter(NodeContext context, FileJournal journal, ControllerClient controllers) {
    this.journal = journal;
    this.controllers = controllers;
    nodeId = context.node().id();
    disk = context.disk();
    context.loop().scheduleRepeating(CHECK_PERIOD, this::checkJournal);
  }

  private void checkJournal() {
    fullCheckCount = journal.hasCredit() && !journal.isLeadLimited() ? 0 : fullCheckCount + 1;
    if (fullCheckCount >= MIN_FULL_CHECK_COUNT) {
      List<RetainedBytes> groups =
          journal.getRetainedBytes().entrySet().stream()
              .map(entry -> new RetainedBytes(entry.getKey(), entry.getValue()))
              .toList();
      DiskClaim claim = disk.getClaims().getTotalClaim();
      DiskUsage usage =
          journal.isLimitedByDisk()
              ? new DiskUsage(
                  disk.getFreeBytes(),
                  Math.max(claim.shardBytes(), WorkerRole.measureShardBytes(disk)),
                  claim.checkpointBytes())
              : null;
      boolean isLeadLimited = journal.isLeadLimited() && journal.hasSpaceForLaggingLogs();
      controllers.call(
          new ReportFullJournal(nodeId, groups, usage, journal.isIndexFull(), isLeadLimited),
          CHECK_PERIOD,
          this::logAlarms,
          _ -> {});
    }
  }

  private void logAlarms(StorageAlarms alarms) {
    if (replyCount++ % REPLIES_PER_LOG_MESSAGE == 0) {
      alarms.messages().forEach(LOGGER::error);
    }
  }
}
