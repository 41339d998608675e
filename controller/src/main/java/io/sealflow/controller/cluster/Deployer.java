package io.sealflow.controller.cluster;

import static io.sealflow.protocol.id.Replication.REPLICA_COUNT;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.HeapLimits;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.controller.store.BundleStore;
import io.sealflow.controller.store.MetadataStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.AdminRequests.Deploy;
import io.sealflow.protocol.control.AdminRequests.DownloadChunk;
import io.sealflow.protocol.control.AdminRequests.UploadChunk;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.ProducerSet;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores the cluster's first pipeline. Deploying it again has no effect; another is refused. */
public final class Deployer {
  private final ClusterMetadata metadata;
  private final List<NodeSpec> declaredNodes;

  public Deployer(LeaderContext context, List<NodeSpec> declaredNodes) {
    this.declaredNodes = declaredNodes;
    metadata = context.getMetadata();
    MetadataStore store = context.getStore();
    context.setCallHandler(
        UploadChunk.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                store, call, transaction -> storeChunk(request.chunk(), transaction)));
    context.setCallHandler(
        Deploy.class,
        (request, call) ->
            CallTransactions.commitAndReply(
                store, call, transaction -> deployPipeline(request.deployment(), transaction)));
    context.setCallHandler(
        DownloadChunk.class,
        (request, call) ->
            call.reply(
                BundleStore.requireChunk(
                    metadata,
                    TopologyLookup.requireDeployment(metadata).fingerprint(),
                    request.index())));
  }

  /** Returns whether the bundle is deployed already, and throws if another one is. */
  private boolean isDeployed(String fingerprint) {
    Deployment deployed = metadata.getDeployment();
    if (deployed != null && !deployed.fingerprint().equals(fingerprint)) {
      throw new ControlException(
          Code.CONFLICT,
          ("the cluster holds data of the pipeline '%s' (fingerprint %.12s), and the given"
                  + " pipeline file, tables, jars or options differ (fingerprint %.12s); nothing"
                  + " was changed. Use 'sealflow deploy --replace' to change the pipeline")
              .formatted(deployed.topology().name(), deployed.fingerprint(), fingerprint));
    }
    return deployed != null;
  }

  private Done storeChunk(BundleChunk chunk, Transaction transaction) {
    if (!isDeployed(chunk.fingerprint())) {
      BundleStore.storeChunk(metadata, chunk, transaction);
    }
    return new Done();
  }

  private Done deployPipeline(Deployment deployment, Transaction transaction) {
    if (isDeployed(deployment.fingerprint())) {
      return new Done();
    }
    validateDeployment(deployment, transaction);
    transaction.put(deployment);
    List<Source> sources = deployment.topology().sources();
    for (int source = 0; source < sources.size(); source++) {
      addProducerSet(source, sources.get(source), transaction);
    }
    return new Done();
  }

  /** Throws unless the bundle is uploaded and the cluster has the roles and heaps that it needs. */
  public void validateDeployment(Deployment deployment, Transaction transaction) {
    BundleStore.requireBundle(metadata, deployment, transaction);
    validateRoles(deployment.topology());
    HeapLimits.validateTopology(metadata, deployment.topology());
  }

  /** Makes the initial producers of a new source its members. */
  public static void addProducerSet(int id, Source source, Transaction transaction) {
    List<String> names = source.initialProducers();
    transaction.put(new ProducerSet(id, 1, names.size()));
    for (int index = 0; index < names.size(); index++) {
      transaction.put(
          new ProducerRecord(
              id, index, names.get(index), ProducerRecord.State.MEMBER, SealMap.EMPTY, 0, true));
    }
  }

  private void validateRoles(Topology topology) {
    requireNodeCount(NodeRole.INGEST, REPLICA_COUNT);
    requireNodeCount(NodeRole.WORKER, topology.stages().isEmpty() ? 0 : REPLICA_COUNT);
    if (topology.stages().stream().anyMatch(stage -> stage.mode().readsCuts())) {
      requireNodeCount(NodeRole.SEQUENCER, 1);
    }
  }

  /** A removed node stays in the metadata. One that still holds replicas is expected back. */
  private boolean isRemoved(@Nullable NodeRecord node, NodeRole role) {
    if (node == null || !node.draining()) {
      return false;
    }
    return role == NodeRole.SEQUENCER
        || (role == NodeRole.WORKER
            && !node.live()
            && metadata.getActivePlacements().stream()
                .noneMatch(placement -> placement.nodes().contains(node.spec().id())));
  }

  private void requireNodeCount(NodeRole role, int minCount) {
    long count =
        Stream.concat(declaredNodes.stream(), metadata.getNodes().stream().map(NodeRecord::spec))
            .filter(node -> node.roles().contains(role))
            .map(NodeSpec::id)
            .distinct()
            .filter(nodeId -> !isRemoved(metadata.getNode(nodeId), role))
            .count();
    if (count < minCount) {
      throw new ControlException(
          Code.INVALID_REQUEST,
          "the pipeline needs at least %d nodes with the role %s, but the cluster has %d"
              .formatted(minCount, role.name().toLowerCase(Locale.ROOT), count));
    }
  }
}
