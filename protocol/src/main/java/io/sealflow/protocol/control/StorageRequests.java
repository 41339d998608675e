package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that explain why full journals stop a pipeline. */
public final class StorageRequests implements MessageCatalog {
  /**
   * Says that a node's journal gives writers no credit. The reply holds the alarm of that node.
   *
   * @param disk null unless the free disk space limits the journal
   * @param isIndexFull whether the node's heap limits the journal
   * @param isLeadLimited whether only the producers that have sealed ahead of others wait
   */
  @MessageType(id = 262)
  public record ReportFullJournal(
      int nodeId,
      List<RetainedBytes> groups,
      @SinceRevision(value = 5, isOptional = true) @Nullable DiskUsage disk,
      @SinceRevision(value = 5, isOptional = true) boolean isIndexFull,
      @SinceRevision(value = 5, isOptional = true) boolean isLeadLimited)
      implements ControlRequest<StorageAlarms> {
    @Override
    public Class<StorageAlarms> getReplyType() {
      return StorageAlarms.class;
    }
  }

  /** The size of a log group's entries in one journal. */
  public record RetainedBytes(LogGroup group, long byteCount) {}

  /**
   * What a node knows of its disk, apart from its journal.
   *
   * @param shardBytes the state, checkpoints and copies of checkpoints of the shards on it
   * @param claimedBytes the free space that is kept for their next checkpoints
   */
  public record DiskUsage(
      long freeBytes,
      long shardBytes,
      @SinceRevision(value = 5, isOptional = true) long claimedBytes) {}

  /** Returns the alarms of all nodes. */
  @MessageType(id = 263, senders = Principal.Role.PRODUCER)
  public record GetStorageAlarms() implements ControlRequest<StorageAlarms> {
    @Override
    public Class<StorageAlarms> getReplyType() {
      return StorageAlarms.class;
    }
  }

  /** For each full journal, what fills it and the remedy. Those that name a sink come first. */
  public record StorageAlarms(List<String> messages) {}
}
