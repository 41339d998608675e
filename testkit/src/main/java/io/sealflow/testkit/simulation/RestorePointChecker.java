package io.sealflow.testkit.simulation;

import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveKeys;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.env.ObjectStore.ObjectInfo;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.simulator.SimulatedObjectStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Requires after each change of an archive that its latest restore point is complete. */
final class RestorePointChecker {
  private final SimulatedObjectStore store;
  private final Archive archive;
  private @Nullable RestorePoint latest;

  RestorePointChecker(SimulatedObjectStore store) {
    this.store = store;
    archive = new Archive(store);
  }

  void checkLatestPoint() {
    List<ObjectInfo> manifests = store.listObjects(ArchiveKeys.RESTORE_POINTS);
    if (manifests.isEmpty()) {
      Promise.SAVED_ONCE.require(latest == null, () -> "every restore point was deleted");
      return;
    }
    String key = manifests.getLast().key();
    if (latest == null || !latest.getKey().equals(key)) {
      latest = store.runImmediately(() -> archive.readRecord(key, RestorePoint.class));
      checkEntries(latest);
    }
    List<String> missingKeys =
        latest.streamRestoredKeys().filter(each -> store.listObjects(each).isEmpty()).toList();
    Promise.SAVED_ONCE.require(missingKeys.isEmpty(), () -> key + " lacks " + missingKeys);
  }

  /** Each log must be readable without a gap from its truncation offset to its end. */
  private void checkEntries(RestorePoint point) {
    ClusterMetadata metadata = store.runImmediately(() -> archive.readMetadata(point));
    Map<LogId, Long> nextOffsets = new HashMap<>();
    point.entries().stream()
        .flatMap(object -> store.runImmediately(() -> archive.readEntries(object)).stream())
        .sorted(Comparator.comparingLong(EntryObject.Entry::offset))
        .forEachOrdered(
            entry -> {
              long nextOffset =
                  nextOffsets.computeIfAbsent(entry.log(), metadata::getTruncationOffset);
              if (entry.offset() == nextOffset) {
                nextOffsets.put(entry.log(), nextOffset + 1);
              }
            });
    for (LogPosition end : point.logEnds()) {
      long nextOffset = nextOffsets.computeIfAbsent(end.log(), metadata::getTruncationOffset);
      Promise.SAVED_ONCE.require(
          nextOffset >= end.offset(),
          () ->
              "%s lacks the offset %d of log %s".formatted(point.getKey(), nextOffset, end.log()));
    }
  }
}
