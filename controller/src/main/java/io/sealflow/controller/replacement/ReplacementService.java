package io.sealflow.controller.replacement;

import io.sealflow.controller.cluster.Deployer;
import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.controller.store.BundleStore;
import io.sealflow.controller.store.MetadataStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.control.ReplacementMessages.GetVersionStatus;
import io.sealflow.protocol.control.ReplacementMessages.ReplacementStatus;
import io.sealflow.protocol.control.ReplacementMessages.SetRetentions;
import io.sealflow.protocol.control.ReplacementMessages.StartReplacement;
import io.sealflow.protocol.control.ReplacementMessages.UploadReplacementChunk;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.control.ReshardingMessages.StartResharding;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.Barrier;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.HeldSources;
import io.sealflow.protocol.metadata.NextVersion;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.ShardOptions;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.SinkKey;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Answers the calls by which an administrator starts and follows a {@link Replacement}. */
public final class ReplacementService {
  private static final int MAX_REPORTED_VERSION_BYTES = 1 << 20;

  private final ClusterMetadata metadata;
  private final Deployer deployer;
  private final ShardReports shardReports;
  private final VersionActivator activator;
  private final ReshardingService reshardings;

  public ReplacementService(
      LeaderContext context,
      Deployer deployer,
      ShardReports shardReports,
      VersionActivator activator) {
    this.deployer = deployer;
    this.shardReports = shardReports;
    this.activator = activator;
    metadata = context.getMetadata();
    reshardings = new ReshardingService(metadata, context.getLoop().getRandom());
    MetadataStore store = context.getStore();
    context.setCallHandler(
        StartResharding.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                store, call, transaction -> startResharding(request, call, transaction)));
    context.setCallHandler(
        UploadReplacementChunk.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                store, call, transaction -> storeChunk(request.chunk(), transaction)));
    context.setCallHandler(
        StartReplacement.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                store, call, transaction -> startReplacement(request, false, transaction)));
    context.setCallHandler(
        SetRetentions.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                store, call, transaction -> setRetentions(request, call, transaction)));
    context.setCallHandler(
        GetVersionStatus.class,
        (_, call) -> {
          // A deposed leader may report a running replacement, but no outcome that is outdated.
          Replacement replacement = metadata.getReplacement();
          if ((replacement != null && !replacement.phase().isFinished())
              || !Resharding.getRunning(metadata).isEmpty()) {
            call.reply(createStatus());
          } else {
            CallTransactions.commitAndReply(store, call, _ -> createStatus());
          }
        });
  }

  VersionStatus createStatus() {
    Deployment deployment = TopologyLookup.requireDeployment(metadata);
    List<PipelineVersion> versions = listLatestVersions();
    return new VersionStatus(
        deployment,
        versions,
        ReplacementStatus.of(metadata.getReplacement()),
        activator.getLastEventTimes(),
        activator.getPresentTimes(),
        activator.getUnboundedSources(),
        activator.getSourcesSealedAhead(),
        !PoisonDecisions.getCorrectionFingerprints(metadata).isEmpty(),
        deployment.storedTopology().sinks().stream()
            .map(Sink::name)
            .filter(this::hasDeletedRecords)
            .toList(),
        reshardings.describeLayout(),
        findMultiLogVersions(versions));
  }

  private Map<String, List<Integer>> findMultiLogVersions(List<PipelineVersion> versions) {
    Map<String, List<Integer>> numbers = new TreeMap<>();
    for (PipelineVersion version : versions) {
      for (Sink sink : version.sinks()) {
        if (metadata.getVersions().getSinkLogs(version, sink.name()).size() > 1) {
          numbers.computeIfAbsent(sink.name(), _ -> new ArrayList<>()).add(version.number());
        }
      }
    }
    return numbers;
  }

  private boolean hasDeletedRecords(String sink) {
    return metadata.getVersions().getSinkLogs(sink).stream()
        .anyMatch(
            log -> metadata.getTruncation(log.group()).getRecordEnd(log.index()).offset() > 0);
  }

  /** Records may have been deleted since the change was checked. From now on, none is. */
  private void requireRecordsOfNewTables(
      Map<String, ComponentStart> starts, Transaction transaction) {
    starts.forEach(
        (name, start) -> {
          if (start == ComponentStart.REBUILT) {
            String sink = SinkKey.getSinkName(name);
            metadata
                .getVersions()
                .getSinkLogs(sink)
                .forEach(log -> transaction.require(RecordKey.ofTruncation(log.group())));
            if (hasDeletedRecords(sink)) {
              throw new ControlException(
                  Code.CONFLICT,
                  "the sink '%s' has deleted records since the change was checked, so its table would lack them; --accept %s builds it from the retained ones"
                      .formatted(sink, sink));
            }
          }
        });
  }

  private List<PipelineVersion> listLatestVersions() {
    List<PipelineVersion> versions = metadata.getVersions().versions();
    int firstIndex = versions.size();
    long byteCount = 0;
    while (firstIndex > 0 && byteCount < MAX_REPORTED_VERSION_BYTES) {
      byteCount +=
          RecordCodec.of(PipelineVersion.class)
              .encode(versions.get(--firstIndex), SoftwareRelease.CURRENT.maxLevel())
              .length;
    }
    return versions.subList(firstIndex, versions.size());
  }

  Done storeChunk(BundleChunk chunk, Transaction transaction) {
    String activeFingerprint = TopologyLookup.requireDeployment(metadata).fingerprint();
    requireNoReplacement(transaction);
    if (!chunk.fingerprint().equals(activeFingerprint)) {
      BundleStore.storeChunk(metadata, chunk, transaction);
    }
    return new Done();
  }

  private void requireNoReplacement(Transaction transaction) {
    Replacement running = metadata.getReplacement();
    if (running != null && !running.phase().isFinished()) {
      throw new ControlException(
          Code.CONFLICT,
          "the replacement by version %d (fingerprint %.12s) is still running"
              .formatted(running.version().number(), running.version().fingerprint()));
    }
    transaction.require(Replacement.KEY);
    reshardings.requireNoResharding(transaction);
  }

  private void requireActiveVersion(int expectedNumber) {
    int number = metadata.getVersions().getActive().number();
    if (number != expectedNumber) {
      throw new ControlException(
          Code.CONFLICT,
          "the change was checked against version %d, but version %d is active now"
              .formatted(expectedNumber, number));
    }
  }

  private Done setRetentions(
      SetRetentions request, LeaderContext.IncomingCall<Done> call, Transaction transaction) {
    Deployment deployment = TopologyLookup.requireDeployment(metadata);
    requireNoReplacement(transaction);
    requireActiveVersion(request.activeVersion());
    Deployment changed = deployment.withRetentionsOf(request.planned());
    transaction.require(Deployment.KEY);
    if (!changed.equals(deployment)) {
      call.requireUnchangedSinceEarlierAttempt(Deployment.KEY);
      transaction.put(changed);
    }
    return new Done();
  }

  private Done startResharding(
      StartResharding request, LeaderContext.IncomingCall<Done> call, Transaction transaction) {
    TopologyLookup.requireDeployment(metadata);
    if (!reshardings.hasStarted(request.request())) {
      requireNoReplacement(transaction);
      requireActiveVersion(request.activeVersion());
      requireRunningShards();
      call.requireUnchangedSinceEarlierAttempt(ShardOptions.KEY);
      reshardings.startResharding(request, transaction);
    }
    return new Done();
  }

  Done startReplacement(StartReplacement request, boolean keepsSkips, Transaction transaction) {
    TopologyLookup.requireDeployment(metadata);
    Replacement latest = metadata.getReplacement();
    if (latest != null && latest.id() == request.id()) {
      return new Done();
    }
    requireNoReplacement(transaction);
    PipelineVersions versions = metadata.getVersions();
    requireActiveVersion(request.activeVersion());
    Deployment planned = request.planned();
    deployer.validateDeployment(planned, transaction);
    NextVersion next;
    try {
      next = NextVersion.allocateIds(versions, planned.topology(), planned.fingerprint());
    } catch (IllegalArgumentException refusal) {
      throw new ControlException(Code.INVALID_REQUEST, String.valueOf(refusal.getMessage()));
    }
    List<Integer> abandonedStages =
        AbandonedStages.selectStages(
            metadata, shardReports, request.components().keySet(), planned.topology().sinks());
    requireRunningShards(abandonedStages);
    requireNoWriterOfRemovedSources(next.version(), transaction);
    requireRecordsOfNewTables(request.components(), transaction);
    transaction.put(
        new Replacement(
            request.id(),
            Replacement.Phase.COMPILING,
            new Replacement.Timeout(request.timeoutMillis(), 0),
            next.createDeployment(planned.chunkCount()),
            next.version(),
            request.components(),
            request.futureDatedSources(),
            request.sourcesSealedAhead(),
            Barrier.ORIGIN,
            List.of(),
            "",
            keepsSkips,
            abandonedStages));
    return new Done();
  }

  void requireRunningShards() {
    requireRunningShards(List.of());
  }

  /** A stopped shard cannot reach a barrier, so the other outputs would pause in vain. */
  private void requireRunningShards(List<Integer> abandonedStages) {
    String refusal = StoppedShards.findReplacementRefusal(metadata, shardReports, abandonedStages);
    if (refusal != null) {
      throw new ControlException(Code.CONFLICT, refusal);
    }
  }

  /** Events of a removed source would be acknowledged and never read. */
  private void requireNoWriterOfRemovedSources(PipelineVersion next, Transaction transaction) {
    PipelineVersions versions = metadata.getVersions();
    for (int source : versions.getActive().sources()) {
      if (next.sources().contains(source)) {
        continue;
      }

      transaction.require(RecordKey.ofProducerSet(source));
      for (ProducerRecord producer : metadata.getProducers(source)) {
        transaction.require(RecordKey.ofWrittenLog(producer.getLog()));
        if (metadata.getWrittenLog(producer.getLog()).status() != WrittenLog.Status.CLOSED) {
          throw new ControlException(
              Code.CONFLICT,
              "the source '%s' is removed, but its producer '%s' has an open session; stop it, or run 'sealflow producers remove'"
                  .formatted(versions.topology().sources().get(source).name(), producer.name()));
        }
      }
      transaction.require(HeldSources.KEY);
      if (HeldSources.hasHeldEntries(metadata, source)) {
        throw new ControlException(
            Code.CONFLICT,
            "the source '%s' is removed, but holds input that no stage has read; first deploy a pipeline that keeps it, or process that input with the setting 'rule_upgrade: manual'"
                .formatted(versions.topology().sources().get(source).name()));
      }
    }
  }
}
