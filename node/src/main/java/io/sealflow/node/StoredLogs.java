package io.sealflow.node;

import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HeldSources;
import io.sealflow.protocol.metadata.NodeRecord;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The written logs of a node's ingest role and the computed logs of its worker role. None is served
 * until the metadata lists this start of the node: older metadata may lack the timeline that a
 * restore has begun, and a stream keeps its first timeline. The new entries of {@link HeldSources}
 * are not served.
 */
final class StoredLogs implements CommittedLogs {
  private final CommittedLogs[] roles;
  private final ClusterMetadata metadata;
  private boolean isRegistered;
  private boolean hasHeldSources;

  StoredLogs(NodeContext context, ClusterMetadata metadata, List<CommittedLogs> roles) {
    this.roles = roles.toArray(CommittedLogs[]::new);
    this.metadata = metadata;
    metadata.addListener(
        _ -> {
          NodeRecord node = metadata.getNode(context.node().id());
          isRegistered |= node != null && node.incarnation() == context.incarnation();
          hasHeldSources = !HeldSources.getHolds(metadata).isEmpty();
        });
  }

  @Override
  public @Nullable LogEntry readCommitted(LogId log, long offset) {
    if (offset >= getReadLimit(log)) {
      return null;
    }
    for (int index = 0; isRegistered && index < roles.length; index++) {
      LogEntry entry = roles[index].readCommitted(log, offset);
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }

  @Override
  public boolean containsCommitted(LogId log, long offset) {
    boolean isStored = false;
    for (CommittedLogs role : roles) {
      isStored |= role.containsCommitted(log, offset);
    }
    return isStored && isRegistered && offset < getReadLimit(log);
  }

  @Override
  public boolean isStopped(LogId log) {
    boolean isStopped = false;
    for (CommittedLogs role : roles) {
      isStopped |= role.isStopped(log);
    }
    return isStopped && isRegistered;
  }

  @Override
  public boolean hasLostVotes(LogId log) {
    boolean hasLostVotes = false;
    for (CommittedLogs role : roles) {
      hasLostVotes |= role.hasLostVotes(log);
    }
    return hasLostVotes && isRegistered;
  }

  @Override
  public boolean isRecovering(LogId log) {
    boolean isRecovering = !isRegistered;
    for (CommittedLogs role : roles) {
      isRecovering |= role.isRecovering(log);
    }
    return isRecovering;
  }

  @Override
  public boolean isUpToDate(LogId log) {
    boolean isUpToDate = false;
    for (CommittedLogs role : roles) {
      isUpToDate |= role.isUpToDate(log);
    }
    return isUpToDate && isRegistered;
  }

  @Override
  public long getCommittedOffset(LogId log) {
    long offset = 0;
    for (int index = 0; isRegistered && index < roles.length; index++) {
      offset = Math.max(offset, roles[index].getCommittedOffset(log));
    }
    return Math.min(offset, getReadLimit(log));
  }

  private long getReadLimit(LogId log) {
    return hasHeldSources ? HeldSources.getReadLimit(metadata, log) : Long.MAX_VALUE;
  }

  @Override
  public long getStoredOffset(LogId log) {
    return Arrays.stream(roles).mapToLong(role -> role.getStoredOffset(log)).max().orElse(0);
  }

  @Override
  public boolean isJournalFull() {
    return Arrays.stream(roles).anyMatch(CommittedLogs::isJournalFull);
  }

  @Override
  public boolean hasSpaceForLaggingLogs() {
    return Arrays.stream(roles).anyMatch(CommittedLogs::hasSpaceForLaggingLogs);
  }

  @Override
  public boolean leadsWithinSource(LogId log) {
    for (CommittedLogs role : roles) {
      if (role.leadsWithinSource(log)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long getEpoch(LogId log) {
    long epoch = 0;
    for (CommittedLogs role : roles) {
      epoch = Math.max(epoch, role.getEpoch(log));
    }
    return epoch;
  }

  @Override
  public long getWriterSegment(LogId log) {
    return Arrays.stream(roles).mapToLong(role -> role.getWriterSegment(log)).max().orElse(0);
  }

  @Override
  public @Nullable LogDependency findCuts(LogGroup group) {
    for (CommittedLogs role : roles) {
      LogDependency cuts = role.findCuts(group);
      if (cuts != null) {
        return cuts;
      }
    }
    return null;
  }

  @Override
  public void addCommitListener(Consumer<LogId> listener) {
    Arrays.stream(roles).forEach(role -> role.addCommitListener(listener));
  }
}
