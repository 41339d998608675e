package io.sealflow.controller.shard;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.AdminRequests.SkipRecord;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.metadata.SkippedRecords;
import io.sealflow.protocol.metadata.SkippedRecords.Decision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Commits an operator's decision to skip a poison record. Two replicas must have stopped before it,
 * which proves that none of its output is committed or can be.
 */
public final class PoisonRecordService {
  private final ClusterMetadata metadata;
  private final ShardReports reports;

  public PoisonRecordService(LeaderContext context, ShardReports reports) {
    this.reports = reports;
    metadata = context.getMetadata();
    context.setCallHandler(
        SkipRecord.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                context.getStore(), call, transaction -> skipRecord(request.id(), transaction)));
  }

  private Done skipRecord(String id, Transaction transaction) {
    boolean isKnown = false;
    boolean isSkipped = false;
    for (ShardPlacement placement : metadata.getShardPlacements()) {
      List<Decision> decisions =
          new ArrayList<>(
              SkippedRecords.getDecisions(metadata, placement.stage(), placement.shard()));
      if (decisions.stream().anyMatch(decision -> decision.record().getId().equals(id))) {
        isSkipped = true;
        continue;
      }
      Map<Integer, PoisonRecord> recordsByNode = getPoisonRecords(placement, decisions);
      PoisonRecord record =
          recordsByNode.values().stream()
              .filter(candidate -> candidate.getId().equals(id))
              .findFirst()
              .orElse(null);
      if (record == null) {
        continue;
      }
      isKnown = true;
      List<Integer> stoppedNodes = findStoppedNodes(placement, record, recordsByNode);
      if (stoppedNodes.size() >= 2) {
        // A restarted node may have other limits, and process the record.
        stoppedNodes.forEach(nodeId -> transaction.require(RecordKey.ofNode(nodeId)));
        transaction.require(placement.getKey());
        decisions.add(new Decision(record, stoppedNodes));
        transaction.put(new SkippedRecords(placement.stage(), placement.shard(), decisions));
        isSkipped = true;
      }
    }
    if (isSkipped) {
      return new Done();
    }
    throw isKnown
        ? new ControlException(
            Code.CONFLICT,
            "only one replica has stopped at the record '%s', so the others may have processed it"
                .formatted(id))
        : new ControlException(
            Code.NOT_FOUND,
            "no shard has stopped at a record '%s' that can be skipped; see the alarms in 'sealflow cluster status'"
                .formatted(id));
  }

  /** Leaves out the reports that precede one of {@code decisions}. */
  private Map<Integer, PoisonRecord> getPoisonRecords(
      ShardPlacement placement, List<Decision> decisions) {
    Map<Integer, PoisonRecord> records = new TreeMap<>();
    for (ShardReports.Report report : reports.getReports(placement)) {
      PoisonRecord record = report.status().poisonRecord();
      if (record != null && decisions.stream().noneMatch(old -> old.record().equals(record))) {
        records.put(report.nodeId(), record);
      }
    }
    return records;
  }

  /**
   * Replicas that take rows in the order of arrival may each stop at another record. If all have,
   * no two agree on one, and all count as stopped.
   */
  private List<Integer> findStoppedNodes(
      ShardPlacement placement, PoisonRecord record, Map<Integer, PoisonRecord> recordsByNode) {
    boolean isOrdered =
        Objects.requireNonNull(metadata.getTopology())
            .stages()
            .get(placement.stage())
            .mode()
            .isOrdered();
    boolean areAllDifferent =
        !isOrdered
            && Set.copyOf(recordsByNode.values()).size() == reports.getReports(placement).size();
    return recordsByNode.keySet().stream()
        .filter(nodeId -> areAllDifferent || record.equals(recordsByNode.get(nodeId)))
        .toList();
  }
}
