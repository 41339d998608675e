package io.sealflow.controller.shard;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.controller.store.BundleStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.AdminRequests.CorrectShards;
import io.sealflow.protocol.control.AdminRequests.SkipRecord;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.control.ShardStatus;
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
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Commits an operator's decision about a poison record. Two replicas must have stopped before it,
 * which proves that none of its output can be committed. None is committed yet if the third has
 * stopped there too, or if those two have computed all committed output.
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
    context.setCallHandler(
        CorrectShards.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                context.getStore(), call, transaction -> correctShards(request, transaction)));
  }

  private Done skipRecord(String id, Transaction transaction) {
    TopologyLookup.requireDeployment(metadata);
    boolean isReported = false;
    boolean isSkipped = false;
    boolean isForbidden = false;
    for (ShardPlacement placement : metadata.getActivePlacements()) {
      // The id has no component, so a skipped one can stop the shard again in another component.
      isSkipped |=
          getDecisions(placement).stream()
              .anyMatch(old -> old.correction() == null && old.record().getId().equals(id));
      Map<Integer, PoisonStop> stops = getStops(placement);
      PoisonRecord record =
          stops.values().stream()
              .map(PoisonStop::record)
              .filter(candidate -> candidate.getId().equals(id))
              .findFirst()
              .orElse(null);
      isForbidden |=
          stops.values().stream()
              .anyMatch(
                  stop -> stop.record().equals(record) && stop.skipMode() == SkipMode.FORBIDDEN);
      List<Integer> nodes =
          record == null ? List.of() : findNodesAtLastOccurrence(placement, record, stops);
      isReported |= record != null;
      if (record != null && nodes.size() >= QUORUM) {
        requireComputedOutput(placement, nodes, id);
        addDecision(
            placement,
            createSkip(placement, record, nodes, nodes.stream().map(stops::get).toList()),
            transaction);
        isSkipped = true;
      }
    }
    if (isSkipped) {
      return new Done();
    }
    if (isForbidden) {
      throw new ControlException(
          Code.CONFLICT,
          "the record '%s', or an equal one to which the skip would apply, may have been delivered. Deploy a corrected jar, or raise the setting callback_timeout or memory and restart the workers"
              .formatted(id));
    }
    throw isReported
        ? new ControlException(
            Code.CONFLICT,
            "only one replica has stopped at the record '%s', so the others may have processed it. Deploy a corrected jar, or change the setting callback_timeout and restart the workers, which then try again"
                .formatted(id))
        : new ControlException(
            Code.NOT_FOUND,
            ("no shard has stopped at a record '%s' that can be skipped; see the alarms in"
                    + " 'sealflow cluster status'")
                .formatted(id));
  }

  /**
   * Replicas that take rows in the order of arrival may have stopped at different equal records. So
   * the skip begins after all input that one of them has processed. If that includes the step for
   * which the record has waited, it includes the record. Each replica then skips one equal record,
   * which gives all of them the same multiset of output.
   */
  private Decision createSkip(
      ShardPlacement placement, PoisonRecord record, List<Integer> nodes, List<PoisonStop> stops) {
    InputPoint point =
        stops.stream().map(PoisonStop::point).reduce(InputPoint::merge).orElseThrow();
    Stage.Mode mode = getStage(placement).mode();
    if (mode.isOrdered() || isInSealedStep(placement, record, stops)) {
      return new Decision(record, nodes, null, point, false);
    }
    if (mode.emitsOnlyAtSteps()
        || stops.stream().allMatch(stop -> stop.skipMode() == SkipMode.FROM_CHECKPOINT)) {
      return new Decision(record, nodes, null);
    }
    // A record that stops the shard again lies before its own skip point.
    boolean isSingleSkip =
        getDecisions(placement).stream()
                .anyMatch(old -> old.skipPoint() != null && old.record().equals(record))
            || stops.stream()
                .anyMatch(
                    stop ->
                        stop.skipMode() == SkipMode.FROM_STEP
                            && stop.point().step() < point.step());
    return new Decision(record, nodes, null, isSingleSkip ? null : point, isSingleSkip);
  }

  /** Returns whether all replicas in mode SEAL run the callback of {@code record} in one step. */
  private boolean isInSealedStep(
      ShardPlacement placement, PoisonRecord record, Collection<PoisonStop> stops) {
    return getStage(placement).mode().emitsOnlyAtSteps()
        && stops.stream()
            .filter(stop -> stop.record().equals(record))
            .noneMatch(stop -> stop.skipMode() == SkipMode.FROM_CHECKPOINT);
  }

  /** One of {@code stoppedNodes} may have replaced a replica that voted for the record's output. */
  private void requireComputedOutput(
      ShardPlacement placement, List<Integer> stoppedNodes, String id) {
    List<ShardStatus> stopped =
        reports.getReports(placement).stream()
            .filter(report -> stoppedNodes.contains(report.nodeId()))
            .map(ShardReports.Report::status)
            .toList();
    if (stoppedNodes.size() < placement.nodes().size()
        && !CommittedOutputCheck.isOutputComputed(stopped, reports.getLastStatuses(placement))) {
      throw new ControlException(
          Code.CONFLICT,
          "the record '%s' may have been delivered: the stopped replicas on the nodes %s have not reproduced all output that the shard may have committed. Start the third replica if it is down and retry when it has stopped at the record, deploy a corrected jar, or raise the setting callback_timeout or memory and restart the workers"
              .formatted(id, stoppedNodes));
    }
  }

  /**
   * The switch point includes what either stopped replica has processed. One of them has computed
   * any committed output, so the new jars need to reproduce only that of an unfinished step or cut.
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
          InputPoint switchPoint =
              stops.entrySet().stream()
                  .filter(entry -> nodes.contains(entry.getKey()))
                  .map(entry -> entry.getValue().point())
                  .reduce(stop.point(), InputPoint::merge);
          Correction correction =
              new Correction(request.fingerprint(), request.chunkCount(), switchPoint);
          addDecision(placement, new Decision(stop.record(), nodes, correction), transaction);
          break;
        }
      }
    }
    return new Done();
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
    // A restarted node may have other limits, and process the record.
    decision.stoppedNodes().forEach(nodeId -> transaction.require(RecordKey.ofNode(nodeId)));
    transaction.require(placement.getKey());
    List<Decision> decisions = new ArrayList<>(getDecisions(placement));
    decisions.add(decision);
    transaction.put(new PoisonDecisions(placement.stage(), placement.shard(), decisions));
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
   * Replicas that take rows in the order of arrival may each stop at another record. If all three
   * have, no two agree on one, and all count as stopped for a correction. They do not for a skip,
   * because two may have delivered the record of the third.
   */
  private List<Integer> findStoppedNodes(
      ShardPlacement placement, PoisonRecord record, Map<Integer, PoisonStop> stops) {
    boolean areAllDifferent =
        !getStage(placement).mode().isOrdered()
            && stops.values().stream().map(PoisonStop::record).distinct().count()
                == placement.nodes().size();
    return areAllDifferent ? List.copyOf(stops.keySet()) : findNodesAtRecord(record, stops);
  }

  /** The other replicas may have delivered an equal record of an earlier step, cut or entry. */
  private List<Integer> findNodesAtLastOccurrence(
      ShardPlacement placement, PoisonRecord record, Map<Integer, PoisonStop> stops) {
    boolean isInStep = isInSealedStep(placement, record, stops.values());
    NavigableMap<Long, List<Integer>> nodesByCutOffset = new TreeMap<>();
    stops.forEach(
        (nodeId, stop) -> {
          if (record.equals(stop.record())) {
            long offset = isInStep ? stop.point().step() : getOrderOffset(placement, stop.point());
            nodesByCutOffset.computeIfAbsent(offset, _ -> new ArrayList<>()).add(nodeId);
          }
        });
    return nodesByCutOffset.lastEntry().getValue().stream()
        .filter(
            nodeId -> Objects.requireNonNull(stops.get(nodeId)).skipMode() != SkipMode.FORBIDDEN)
        .toList();
  }

  private long getOrderOffset(ShardPlacement placement, InputPoint point) {
    return getStage(placement).mode().readsOneLog()
        ? point.feedOffsets().stream()
            .flatMapToLong(offsets -> Arrays.stream(offsets).skip(placement.shard()))
            .findFirst()
            .orElse(0)
        : point.cutOffset();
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
