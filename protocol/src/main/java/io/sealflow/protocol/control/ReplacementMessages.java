package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal.Role;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The messages by which a pipeline version is replaced; see {@link Replacement}. */
public final class ReplacementMessages implements MessageCatalog {
  /** Stores a part of a replacement's bundle. Fails with CONFLICT while another one is running. */
  @MessageType(id = 290, senders = Role.ADMIN)
  public record UploadReplacementChunk(BundleChunk chunk) implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /**
   * Starts to replace the active version by the uploaded bundle. Fails with CONFLICT if {@code
   * activeVersion} is no longer active, or another replacement is running.
   *
   * @param id a random number; repeating it has no effect
   * @param planned the bundle's own topology
   */
  @MessageType(id = 291, senders = Role.ADMIN)
  public record StartReplacement(
      long id,
      int activeVersion,
      Deployment planned,
      Map<String, ComponentStart> components,
      List<String> futureDatedSources,
      List<String> sourcesSealedAhead,
      long timeoutMillis)
      implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /**
   * Gives the active version the retentions of {@code planned}, without a barrier. Fails with
   * CONFLICT as {@link StartReplacement} does.
   */
  @MessageType(id = 294, senders = Role.ADMIN)
  public record SetRetentions(int activeVersion, Topology planned) implements ControlRequest<Done> {
    @Override
    public boolean needsCurrentStamp() {
      return true;
    }

    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Returns the versions of the pipeline and the progress of the latest replacement. */
  @MessageType(id = 292, senders = Role.ADMIN)
  public record GetVersionStatus() implements ControlRequest<VersionStatus> {
    @Override
    public Class<VersionStatus> getReplyType() {
      return VersionStatus.class;
    }
  }

  /**
   * The answer to {@link GetVersionStatus}.
   *
   * @param versions the latest ones, oldest first; those that do not fit the answer are omitted
   * @param lastEventTimes what {@link PipelineVersion#lastEventTimes} would be for a barrier now
   * @param presentTimes for each source with an event far in the future, the time that would
   *     replace its last event time if it is one of {@link Replacement#futureDatedSources}
   * @param unboundedSources those whose last event time is only assumed
   * @param sourcesSealedAhead those with a seal beyond their last event time, as at their end
   * @param hasCorrectedShards whether shards of the active version have got other jars than its own
   * @param truncatedSinks those that have deleted records
   * @param multiLogVersions by sink, those of {@code versions} in which it has had several logs
   */
  public record VersionStatus(
      Deployment deployment,
      List<PipelineVersion> versions,
      @Nullable ReplacementStatus replacement,
      Map<String, Long> lastEventTimes,
      Map<String, Long> presentTimes,
      List<String> unboundedSources,
      List<String> sourcesSealedAhead,
      boolean hasCorrectedShards,
      List<String> truncatedSinks,
      ReshardingMessages.ShardLayout layout,
      @SinceRevision(value = 5, isOptional = true) Map<String, List<Integer>> multiLogVersions) {
    public PipelineVersions getVersions() {
      return new PipelineVersions(deployment.topology(), versions);
    }
  }

  /** The progress of a {@link Replacement}. */
  public record ReplacementStatus(long id, Replacement.Phase phase, String cancelReason) {
    public static @Nullable ReplacementStatus of(@Nullable Replacement replacement) {
      return replacement == null
          ? null
          : new ReplacementStatus(
              replacement.id(), replacement.phase(), replacement.cancelReason());
    }
  }

  /**
   * A node's part in the running replacement, sent to the leader whenever it changes.
   *
   * @param sequence orders the reports of one incarnation
   * @param compileError why the node cannot run the new bundle, or null
   * @param laggingShards before the pause, the placement keys of its replicas that have a backlog
   * @param cuts the cut logs that the node writes and has paused
   */
  @MessageType(id = 293)
  public record BarrierReport(
      long replacementId,
      long incarnation,
      long sequence,
      boolean isCompiled,
      @Nullable String compileError,
      Set<RecordKey> laggingShards,
      List<BarrierStatus> shards,
      List<PausedCuts> cuts)
      implements Message {
    public BarrierReport withSequence(long newSequence) {
      return new BarrierReport(
          replacementId,
          incarnation,
          newSequence,
          isCompiled,
          compileError,
          laggingShards,
          shards,
          cuts);
    }
  }

  /** The input positions beyond which a sequencer writes no cut until it knows the barrier. */
  public record PausedCuts(int stage, List<GroupPosition> inputs) {}
}
