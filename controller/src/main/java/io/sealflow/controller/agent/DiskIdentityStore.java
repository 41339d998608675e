package io.sealflow.controller.agent;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.DiskIdentity;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.Timeline;
import io.sealflow.protocol.wire.Checksums;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Stores the {@link DiskIdentity} of a node. The cluster id is the name of a directory, whose
 * creation is atomic. The position is overwritten within one sector. Its first value in each
 * timeline is repeated in the name of an empty file, which survives damage to any file's contents.
 * The cluster id is stored after that copy, so a disk that has only the id is of release 0.2.0 or
 * earlier, or has lost its position.
 *
 * <pre>history-position: timeline number(4) timeline id(8) metadata version(8) checksum(4)</pre>
 */
final class DiskIdentityStore {
  private static final int POSITION_BYTES = Integer.BYTES + 2 * Long.BYTES;
  private static final int FILE_BYTES = POSITION_BYTES + Integer.BYTES;
  private static final Duration SYNC_INTERVAL = Duration.ofSeconds(1);
  private static final String COPY_PREFIX = "timeline-";
  private static final Pattern COPY_SYNTAX =
      Pattern.compile(COPY_PREFIX + "\\p{XDigit}{" + 2 * FILE_BYTES + "}");

  /** A name may need a new block of the directory. */
  private static final int MIN_COPY_FREE_BYTES = 64 << 10;

  private final Disk disk;
  private final Disk clusterIdDirectory;
  private final DiskFile positionFile;
  private final Throttle syncThrottle;
  private long clusterId;
  private HistoryPosition position;

  /** Null until the first position is stored by a release that repeats it. */
  private @Nullable String copyName;

  private boolean isSyncing;
  private long syncedVersion;
  private boolean isCopyDurable;
  private @Nullable Runnable onCopyDurable;

  /** A disk that lacks its position gets none before its check, or its next start would pass. */
  private boolean isAwaitingAcceptance;

  DiskIdentityStore(EventLoop loop, Disk disk) {
    this.disk = disk;
    clusterIdDirectory = disk.openDirectory("cluster-id");
    List<String> names = clusterIdDirectory.listNames();
    clusterId = names.isEmpty() ? 0 : HexFormat.fromHexDigitsToLong(names.getFirst());
    positionFile = disk.openFile("history-position");
    copyName =
        disk.listNames().stream().filter(COPY_SYNTAX.asMatchPredicate()).findFirst().orElse(null);
    disk.syncDirectory(copyName == null ? () -> {} : this::handleDurableCopy);
    position = readPosition();
    isAwaitingAcceptance = getIdentity().lacksPosition();
    syncThrottle = new Throttle(loop, SYNC_INTERVAL, this::syncPosition);
  }

  DiskIdentity getIdentity() {
    return new DiskIdentity(clusterId, position);
  }

  /** Returns a version that the position has after any crash or power loss; 0 before a sync. */
  long getSyncedVersion() {
    return syncedVersion;
  }

  /**
   * Records that the leader has accepted the disk.
   *
   * @param firstPosition null, or the position for a disk that lacks one. {@code onAccepted} runs
   *     only once that is durable, because the disk needs one after its next registration
   */
  void acceptDisk(@Nullable HistoryPosition firstPosition, Runnable onAccepted) {
    isAwaitingAcceptance = false;
    if (firstPosition != null) {
      advancePosition(firstPosition);
    }
    // A full disk stores no copy, and must register to free its space.
    if (firstPosition == null || copyName == null) {
      onAccepted.run();
    } else {
      runAfterDurableCopy(onAccepted);
    }
  }

  void storeClusterId(long registeredId) {
    if (clusterId != registeredId) {
      runAfterDurableCopy(
          () -> {
            clusterIdDirectory.openDirectory(HexFormat.of().toHexDigits(registeredId));
            clusterId = registeredId;
          });
    }
  }

  private void runAfterDurableCopy(Runnable action) {
    if (isCopyDurable) {
      action.run();
    } else {
      onCopyDurable = action;
    }
  }

  private void handleDurableCopy() {
    isCopyDurable = true;
    Runnable action = onCopyDurable;
    onCopyDurable = null;
    if (action != null) {
      action.run();
    }
  }

  /** Writes {@code latest} unless it is outdated. A new timeline is synced without a delay. */
  void advancePosition(HistoryPosition latest) {
    if (isAwaitingAcceptance || latest.version() <= position.version()) {
      return;
    }
    boolean isNewTimeline = !latest.timeline().equals(position.timeline());
    // Only the first write needs space, and a full disk stores no other data either.
    if (position.equals(HistoryPosition.UNKNOWN) && disk.getFreeBytes() < FILE_BYTES) {
      return;
    }
    position = latest;
    ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES);
    bytes
        .putInt(latest.timeline().number())
        .putLong(latest.timeline().id())
        .putLong(latest.version());
    bytes.putInt(computeChecksum(bytes));
    if (isNewTimeline || copyName == null) {
      storeCopy(bytes.array());
    }
    positionFile.write(0, bytes.flip());
    if (isNewTimeline) {
      syncPosition();
    } else {
      syncThrottle.requestRun();
    }
  }

  private void storeCopy(byte[] bytes) {
    if (disk.getFreeBytes() < MIN_COPY_FREE_BYTES) {
      return;
    }
    String name = COPY_PREFIX + HexFormat.of().formatHex(bytes);
    if (copyName == null) {
      disk.openFile(name).close();
    } else {
      disk.rename(copyName, name);
    }
    copyName = name;
    disk.syncDirectory(this::handleDurableCopy);
  }

  private void syncPosition() {
    if (isSyncing) {
      return;
    }
    isSyncing = true;
    HistoryPosition synced = position;
    positionFile.sync(
        () -> {
          isSyncing = false;
          syncedVersion = synced.version();
          if (!synced.timeline().equals(position.timeline())) {
            syncPosition();
          } else if (!synced.equals(position)) {
            syncThrottle.requestRun();
          }
        });
  }

  private HistoryPosition readPosition() {
    ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES);
    positionFile.read(0, bytes);
    HistoryPosition stored = decodePosition(bytes.flip());
    return stored.equals(HistoryPosition.UNKNOWN) && copyName != null
        ? decodePosition(
            ByteBuffer.wrap(HexFormat.of().parseHex(copyName.substring(COPY_PREFIX.length()))))
        : stored;
  }

  /** Damaged bytes count as absent, as in a directory of an earlier release. */
  private static HistoryPosition decodePosition(ByteBuffer bytes) {
    if (bytes.remaining() < FILE_BYTES || bytes.getInt(POSITION_BYTES) != computeChecksum(bytes)) {
      return HistoryPosition.UNKNOWN;
    }
    return new HistoryPosition(new Timeline(bytes.getInt(), bytes.getLong()), bytes.getLong());
  }

  private static int computeChecksum(ByteBuffer bytes) {
    return Checksums.computeCrc32c(bytes.duplicate().clear(), 0, POSITION_BYTES);
  }
}
