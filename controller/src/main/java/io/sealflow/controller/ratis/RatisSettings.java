package io.sealflow.controller.ratis;

import io.sealflow.controller.consensus.Consensus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The configuration of a controller's Ratis server. */
final class RatisSettings {
  /** The limit of one append, which must hold the largest command. */
  static final SizeInBytes MAX_APPEND_SIZE =
      SizeInBytes.valueOf(Consensus.MAX_COMMAND_BYTES + 4096);

  static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** The time after which an fsync of the log counts as a fault of its controller. */
  static final Duration SYNC_TIMEOUT = Duration.ofSeconds(5);

  /** Must exceed the longest scaled election timeout, which Ratis counts as time already spent. */
  static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(8);

  static final int SNAPSHOT_ENTRY_COUNT = 4096;

  /** The bytes of commands after which a snapshot is taken, unless the state is larger. */
  static final long SNAPSHOT_LOG_BYTES = 32 << 20;

  private RatisSettings() {}

  static RaftProperties createProperties(Path directory, boolean isFounder) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new NetworkRaftRpc.Type());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

    // A follower notices the loss of the leader after at most twice the greater timeout.
    // ScaledElectionTimeouts lengthens both on a slow network.
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, ofMillis(300));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, ofMillis(500));
    if (isFounder) {
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, ofMillis(10));
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, ofMillis(20));
    }
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, ofMillis(1000));
    RaftServerConfigKeys.LeaderElection.setMemberMajorityAdd(properties, true);
    RaftServerConfigKeys.setStagingTimeout(properties, ofMillis(ADMISSION_TIMEOUT.toMillis()));

    // The commit index is recomputed after a restart, so it needs no entry and fsync of its own.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, MAX_APPEND_SIZE);
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        properties, SizeInBytes.valueOf("1MB"));
    RaftServerConfigKeys.Log.setWriteBufferSize(
        properties, SizeInBytes.valueOf(MAX_APPEND_SIZE.getSize() + 1024));
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("32MB"));
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    // By default, a snapshot purges nothing within 1,024 entries of the last purge.
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_ENTRY_COUNT);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);

    RaftServerConfigKeys.Write.setElementLimit(properties, 65_536);
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, ofMillis(1000));
    RaftServerConfigKeys.ThreadPool.setClientSize(properties, 1);
    RaftServerConfigKeys.ThreadPool.setServerSize(properties, 2);
    return properties;
  }

  private static TimeDuration ofMillis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
