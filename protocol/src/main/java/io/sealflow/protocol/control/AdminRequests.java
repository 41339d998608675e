package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal.Role;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The calls of administrators to the controller leader. */
public final class AdminRequests implements MessageCatalog {
  /** Stores a part of a bundle. Fails with CONFLICT if a different pipeline is deployed. */
  @MessageType(id = 230, senders = Role.ADMIN)
  public record UploadChunk(BundleChunk chunk) implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Deploys the uploaded bundle. Fails with CONFLICT if a different pipeline is deployed. */
  @MessageType(id = 231, senders = Role.ADMIN)
  public record Deploy(Deployment deployment) implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Returns a part of the deployed bundle. */
  @MessageType(id = 232, senders = Role.ADMIN)
  public record DownloadChunk(int index) implements ControlRequest<BundleChunk> {
    @Override
    public Class<BundleChunk> getReplyType() {
      return BundleChunk.class;
    }
  }

  /** Returns the state of the cluster after a commit, which a deposed leader cannot make. */
  @MessageType(id = 219, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record GetConfirmedStatus() implements ControlRequest<ClusterStatus> {
    @Override
    public Class<ClusterStatus> getReplyType() {
      return ClusterStatus.class;
    }
  }

  /** Returns the state of the cluster. */
  @MessageType(id = 233, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record GetClusterStatus() implements ControlRequest<ClusterStatus> {
    @Override
    public Class<ClusterStatus> getReplyType() {
      return ClusterStatus.class;
    }
  }

  /**
   * Returns the producers of {@code source}, and the state of the partition that holds {@code key}
   * (all keys if null) and the times below {@code before}.
   */
  @MessageType(id = 234, senders = Role.CONSUMER)
  public record ExplainSeal(String source, @Nullable SealKey key, long before)
      implements ControlRequest<SealExplanation> {
    @Override
    public Class<SealExplanation> getReplyType() {
      return SealExplanation.class;
    }
  }

  /** Makes a producer a member, or fences it and removes it at the end of its log. */
  @MessageType(id = 235, senders = Role.ADMIN)
  public record SetMembership(String source, String producer, boolean member)
      implements ControlRequest<Done> {
    @Override
    public boolean needsCurrentStamp() {
      return true;
    }

    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Closes {@code region}. Fails with CONFLICT if the source has a member. */
  @MessageType(id = 236, senders = Role.ADMIN)
  public record SealSource(String source, SealMap region) implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Starts or cancels the move of all replicas off the node with the given name. */
  @MessageType(id = 237, senders = Role.ADMIN)
  public record SetDraining(String node, boolean draining) implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Adds to the credentials that nodes refuse, and returns all of them. */
  @MessageType(id = 471, senders = Role.ADMIN)
  public record RevokeCredentials(Revocations added) implements ControlRequest<Revocations> {
    @Override
    public Class<Revocations> getReplyType() {
      return Revocations.class;
    }
  }

  /** Gives a connected client a node's revocations after they have changed. */
  @MessageType(id = 472)
  public record RevocationUpdate(Revocations revocations) implements Message {}

  /** Lists the written logs whose recovery or repair makes no progress. */
  @MessageType(id = 248, senders = Role.ADMIN)
  public record GetBlockedLogs() implements ControlRequest<BlockedLogs> {
    @Override
    public Class<BlockedLogs> getReplyType() {
      return BlockedLogs.class;
    }
  }

  /** Gives up the entries of the blocked log with the given name that no replica holds. */
  @MessageType(id = 249, senders = Role.ADMIN)
  public record AcceptLoss(String log) implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Sends the poison record {@code id} to the sink errors, in each shard that it has stopped. */
  @MessageType(id = 441, senders = Role.ADMIN)
  public record SkipRecord(String id) implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /**
   * Makes each shard that a poison record has stopped continue with the jars of an uploaded bundle.
   *
   * @param incompatibilities by component name, why it cannot continue with those jars
   */
  @MessageType(id = 442, senders = Role.ADMIN)
  public record CorrectShards(
      String fingerprint, int chunkCount, Map<String, String> incompatibilities)
      implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Asks any node directly, not through a call, for its {@link NodeStatus}. */
  @MessageType(id = 238, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record GetNodeStatus(long queryId, boolean includesActivity) implements Message {}

  /**
   * The shard replicas and producer logs of one node.
   *
   * @param isRepairing whether the node may lack data of one of its roles
   * @param eventRates the events per second that the node has recently received for producers' logs
   * @param outdatedClients those that lack the node's highest feature level; only for
   *     administrators
   */
  @MessageType(id = 239)
  public record NodeStatus(
      long queryId,
      List<ShardStatus> shards,
      List<SourceLogStatus> sourceLogs,
      boolean isRepairing,
      Map<LogId, Double> eventRates,
      long maxHeapBytes,
      ActivityRequests.NodeActivity activity,
      List<String> outdatedClients)
      implements Message {}

  /**
   * What a node or the leader knows of a producer's log.
   *
   * @param storedOffset the end of the entries that it holds, or whose state it holds. A replica
   *     stores an entry before it learns that it is committed.
   * @param marksOffset the offset below which it knows all marks; no mark that is both stored and
   *     committed follows
   * @param intactSegment as in {@code ProducerProgress}
   */
  public record SourceLogStatus(
      LogId log, long committedOffset, long storedOffset, long marksOffset, long intactSegment) {}
}
