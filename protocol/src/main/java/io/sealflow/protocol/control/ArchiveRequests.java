package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that concern the archive and a restore from it. */
public final class ArchiveRequests implements MessageCatalog {
  /**
   * Is answered once a restore point covers everything that was acknowledged or committed before.
   * Fails with CONFLICT if the cluster has no archive, or cannot use it.
   */
  @MessageType(id = 560, senders = Principal.Role.ADMIN)
  public record CreateRestorePoint() implements ControlRequest<PointSummary> {
    @Override
    public Class<PointSummary> getReplyType() {
      return PointSummary.class;
    }
  }

  /** A restore point, which includes all that was acknowledged or committed before its time. */
  public record PointSummary(String url, long timeMillis) {}

  @MessageType(id = 561, senders = Principal.Role.CONSUMER)
  public record GetArchiveStatus() implements ControlRequest<ArchiveStatus> {
    @Override
    public Class<ArchiveStatus> getReplyType() {
      return ArchiveStatus.class;
    }
  }

  /**
   * The state of the archive.
   *
   * @param url null if the cluster has no archive
   * @param latest null until the leader knows of a restore point
   * @param ageMillis that of {@code latest}
   * @param failure what delays the next restore point, or null
   * @param restore null unless the cluster has been restored
   */
  public record ArchiveStatus(
      @Nullable String url,
      @Nullable PointSummary latest,
      long ageMillis,
      @Nullable String failure,
      @Nullable RestoreStatus restore) {
    public static final ArchiveStatus NONE = new ArchiveStatus(null, null, 0, null, null);
  }

  /**
   * The latest restore.
   *
   * @param warnings why later restore points were not used
   * @param downloadingNodes the names of the nodes that have yet to download their data
   * @param failures why some of them cannot, for a reason that will not pass by itself
   * @param awaitedProducers the members that have yet to resend, as {@code source/producer}
   */
  public record RestoreStatus(
      PointSummary point,
      List<String> warnings,
      List<String> downloadingNodes,
      List<String> failures,
      List<String> awaitedProducers) {}

  /**
   * Says that a node holds the data of {@code role}, unless it has a {@code failure}.
   *
   * @param isPermanent whether an object is missing or corrupt
   */
  @MessageType(id = 562)
  public record ReportDownload(
      int nodeId, NodeRole role, @Nullable String failure, boolean isPermanent)
      implements ControlRequest<Done> {
    /** The time from a failure to the node's next attempt. */
    public static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Says that the session {@code writerId} has resent all that the restore had lost. */
  @MessageType(id = 563, senders = Principal.Role.PRODUCER)
  public record ConfirmResend(LogId log, long writerId) implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }
}
