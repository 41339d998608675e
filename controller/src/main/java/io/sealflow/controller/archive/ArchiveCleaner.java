package io.sealflow.controller.archive;

import io.sealflow.protocol.archive.ArchiveKeys;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.archive.UploadId;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.env.ObjectStore.ObjectInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One pass that deletes the objects which no retained restore point names. It runs beside later
 * uploads, whose ids it does not touch.
 */
final class ArchiveCleaner {
  private static final int CONCURRENT_DELETION_COUNT = 8;

  private final ObjectStore store;
  private final List<RestorePoint> points;
  private final UploadId firstRunningId;
  private final Set<String> namedKeys = new HashSet<>();
  private final Set<String> livePrefixes = new HashSet<>();

  /**
   * Prepares a pass.
   *
   * @param points those to retain. The last is the one that has just been published
   * @param checkpointKeys further objects that a later restore point may name
   */
  ArchiveCleaner(
      ObjectStore store,
      List<RestorePoint> points,
      List<String> checkpointKeys,
      UploadId firstRunningId) {
    this.store = store;
    this.points = points;
    this.firstRunningId = firstRunningId;
    namedKeys.addAll(checkpointKeys);
    for (RestorePoint point : points) {
      namedKeys.add(point.getKey());
      point.streamRestoredKeys().forEach(namedKeys::add);
      for (SourceHistory history : point.sources()) {
        livePrefixes.add(history.getOpenPrefix());
        for (SourceHistory.PageRef page : history.pages()) {
          namedKeys.add(page.key());
          livePrefixes.add(ArchiveKeys.getEventsPrefix(page.key()));
        }
        history.recent().stream()
            .flatMap(increment -> increment.objects().stream())
            .forEach(object -> namedKeys.add(object.key()));
        history.replacements().values().stream()
            .flatMap(List::stream)
            .forEach(object -> namedKeys.add(object.key()));
      }
    }
  }

  /** Manifests go first, so that none names a deleted object. */
  CompletableFuture<Void> deleteUnnamedObjects() {
    List<String> prefixes =
        new ArrayList<>(
            List.of(
                ArchiveKeys.RESTORE_POINTS,
                ArchiveKeys.METADATA,
                ArchiveKeys.CHECKPOINTS,
                ArchiveKeys.LOGS));
    points.getLast().sources().forEach(history -> prefixes.add(history.getOpenPrefix()));
    return Futures.runForEach(prefixes.iterator(), 1, this::cleanPrefix)
        .thenCompose(_ -> store.list(ArchiveKeys.PAGES))
        .thenCompose(pages -> Futures.runForEach(findUnnamed(pages), 1, this::deletePage));
  }

  /** A page's object stays until its events are deleted, so that a later pass finds the rest. */
  private CompletableFuture<Void> deletePage(String key) {
    String prefix = ArchiveKeys.getEventsPrefix(key);
    if (livePrefixes.contains(prefix)) {
      return store.delete(key);
    }
    return cleanPrefix(prefix)
        .thenCompose(
            isEmpty -> isEmpty ? store.delete(key) : CompletableFuture.completedFuture(null));
  }

  /** Returns whether no object is left. */
  private CompletableFuture<Boolean> cleanPrefix(String prefix) {
    return store
        .list(prefix)
        .thenCompose(
            objects ->
                Futures.runForEach(findUnnamed(objects), CONCURRENT_DELETION_COUNT, store::delete)
                    .thenApply(
                        _ -> objects.stream().map(ObjectInfo::key).allMatch(this::isUnnamed)));
  }

  private Iterator<String> findUnnamed(List<ObjectInfo> objects) {
    return objects.stream().map(ObjectInfo::key).filter(this::isUnnamed).iterator();
  }

  private boolean isUnnamed(String key) {
    UploadId id = UploadId.parseKey(key);
    return id != null && id.compareTo(firstRunningId) < 0 && !namedKeys.contains(key);
  }
}
