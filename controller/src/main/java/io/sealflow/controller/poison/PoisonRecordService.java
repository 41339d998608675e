package io.sealflow.controller.poison;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.controller.store.BundleStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.AdminRequests.CorrectShards;
import io.sealflow.protocol.control.AdminRequests.SkipRecord;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.control.ShardStatus.PoisonStop;
import io.sealflow.protocol.control.ShardStatus.SkipMode;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.PoisonDecisions.Correction;
import io.sealflow.protocol.metadata.PoisonDecisions.Decision;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Stage;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits an operator's decision about a poison record. Two replicas must have stopped before it,
 * so that no further output of it can be committed. Each has found out whether it has voted for
 * any.
 */
public final class PoisonRecordService {
  private static final Logger LOGGER = LoggerFactory.getLogger(PoisonRecordService.class);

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
    context.setCallHandler(
        CorrectShards.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                context.getStore(), call, transaction -> correctShards(request, transaction)));
  }

  private Done skipRecord(String id, Transaction transaction) {
    TopologyLookup.requireDeployment(metadata);
    Set<SkipMode> reportedModes = EnumSet.noneOf(SkipMode.class);
    boolean isSkipped = false;
    boolean wasSkipped = false;
    for (ShardPlacement placement : metadata.getActivePlacements()) {
      // The id has no component, so a skipped one can stop the shard again in another component.
      wasSkipped |=
          getDecisions(placement).stream()
              .anyMatch(old -> old.correction() == null && old.record().getId().equals(id));
      Map<Integer, PoisonStop> stops = getStops(placement);
      stops.values().removeIf(stop -> !stop.record().getId().equals(id));
      stops.values().forEach(stop -> reportedModes.add(stop.skipMode()));
      Decision skip =
          new SkipPlanner(getStage(placement).mode(), placement.shard(), getDecisions(placement))
              .createSkip(stops);
      if (skip != null) {
        addDecision(placement, skip, transaction);
        isSkipped = true;
      }
    }
    if (isSkipped) {
      return new Done();
    }
    requireUndelivered(id, reportedModes);
    if (wasSkipped) {
      return new Done();
    }
    throw reportedModes.isEmpty()
        ? new ControlException(
            Code.NOT_FOUND,
            "no shard has stopped at a record '%s' that can be skipped; see the alarms in 'sealflow cluster status'"
                .formatted(id))
        : new ControlException(
            Code.CONFLICT,
            "only one replica has stopped at the record '%s', so the others may have processed it. Deploy a corrected jar, or change the setting callback_timeout and restart the workers, which then try again"
                .formatted(id));
  }

  private static void requireUndelivered(String id, Set<SkipMode> reportedModes) {
    if (reportedModes.contains(SkipMode.FORBIDDEN)) {
      throw new ControlException(
          Code.CONFLICT,
          "the record '%s', or an equal one to which the skip would apply, may have been delivered. See the alarms in 'sealflow cluster status' for the other remedies"
              .formatted(id));
    }
    if (reportedModes.contains(SkipMode.UNKNOWN)) {
      throw new ControlException(
          Code.CONFLICT,
          "the record '%s' may have been delivered: a stopped replica has started after the record arrived, and may have lost its output. Start the third replica if it is down and retry when it has stopped at the record, deploy a corrected jar, or raise the setting callback_timeout or memory and restart the workers"
              .formatted(id));
    }
  }

  /**
   * The switch point includes the origin of all output for which a stopped replica has voted, and
   * so of all committed output, except that of computed logs, which the new jars must reproduce.
   */
  private Done correctShards(CorrectShards request, Transaction transaction) {
    Deployment active = TopologyLookup.requireDeployment(metadata);
    BundleStore.requireBundle(
        metadata,
        new Deployment(active.topology(), request.fingerprint(), request.chunkCount()),
        transaction);
    for (ShardPlacement placement : metadata.getActivePlacements()) {
      Map<Integer, PoisonStop> stops = getStops(placement);
      for (PoisonStop stop : stops.values()) {
        List<Integer> nodes = findStoppedNodes(placement, stop.record(), stops);
        if (nodes.size() >= QUORUM) {
          requireCompatibleJars(placement, request);
          addDecision(
              placement,
              createCorrection(
                  placement,
                  request,
                  stop.record(),
                  nodes,
                  nodes.stream().map(stops::get).toList()),
              transaction);
          break;
        }
      }
    }
    return new Done();
  }

  private Decision createCorrection(
      ShardPlacement placement,
      CorrectShards request,
      PoisonRecord record,
      List<Integer> nodes,
      List<PoisonStop> stops) {
    InputPoint switchPoint =
        stops.stream().map(PoisonStop::point).reduce(InputPoint::merge).orElseThrow();
    boolean mayBeCommitted =
        stops.stream().filter(stop -> stop.record().equals(record) && stop.isSkippable()).count()
            < QUORUM;
    boolean isIncluded =
        getStage(placement).mode().hasWrittenOutputs()
            && !mayBeCommitted
            && stops.stream()
                .anyMatch(stop -> stop.record().equals(record) && stop.isIncludedIn(switchPoint));
    Correction correction =
        new Correction(request.fingerprint(), request.chunkCount(), switchPoint);
    return new Decision(
        record, nodes, correction, null, isIncluded, null, mayBeCommitted, List.of());
  }

  private void requireCompatibleJars(ShardPlacement placement, CorrectShards request) {
    for (String component : getStage(placement).components()) {
      String reason = request.incompatibilities().get(component);
      if (reason != null) {
        throw new ControlException(
            Code.CONFLICT,
            "the new jars cannot continue the stopped shard of component '%s': %s"
                .formatted(component, reason));
      }
    }
  }

  private void addDecision(ShardPlacement placement, Decision decision, Transaction transaction) {
    LOGGER.info("Deciding {} for {}, from the stops {}", decision, placement, getStops(placement));
    // A restarted node may have other limits, and process the record.
    decision.stoppedNodes().forEach(nodeId -> transaction.require(RecordKey.ofNode(nodeId)));
    transaction.require(placement.getKey());
    List<Decision> decisions = new ArrayList<>(getDecisions(placement));
    decisions.add(decision);
    transaction.put(
        new PoisonDecisions(
            placement.stage(),
            placement.shard(),
            decisions,
            PoisonDecisions.getInheritedSkips(metadata, placement.stage(), placement.shard())));
  }

  /** Returns the stops by node, without those that precede the latest decision. */
  private Map<Integer, PoisonStop> getStops(ShardPlacement placement) {
    Map<Integer, PoisonStop> stops = new TreeMap<>();
    for (ShardReports.Report report : reports.getReports(placement)) {
      PoisonStop stop = report.status().poisonStop();
      if (stop != null && stop.decisionCount() == getDecisions(placement).size()) {
        stops.put(report.nodeId(), stop);
      }
    }
    return stops;
  }

  /**
   * Replicas that take rows in the order of arrival may each stop at another record. If no two
   * agree on one, all count as stopped for a correction, since the third may never run. They do not
   * for a skip, because two may have delivered the record of the third.
   */
  private List<Integer> findStoppedNodes(
      ShardPlacement placement, PoisonRecord record, Map<Integer, PoisonStop> stops) {
    boolean areAllDifferent =
        !getStage(placement).mode().isOrdered()
            && stops.values().stream().map(PoisonStop::record).distinct().count() == stops.size();
    return areAllDifferent ? List.copyOf(stops.keySet()) : findNodesAtRecord(record, stops);
  }

  private static List<Integer> findNodesAtRecord(
      PoisonRecord record, Map<Integer, PoisonStop> stops) {
    return stops.entrySet().stream()
        .filter(entry -> record.equals(entry.getValue().record()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<Decision> getDecisions(ShardPlacement placement) {
    return PoisonDecisions.getDecisions(metadata, placement.stage(), placement.shard());
  }

  private Stage getStage(ShardPlacement placement) {
    return metadata.getVersions().topology().stages().get(placement.stage());
  }
}
