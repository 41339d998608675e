package io.sealflow.controller.archive;

import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.env.ObjectStoreException;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the latest restore point whose manifest and metadata are intact, and that lacks no object.
 */
final class PointSelector {
  /**
   * A usable restore point.
   *
   * @param warnings why each later one is not
   */
  record Selection(RestorePoint point, ClusterMetadata metadata, List<String> warnings) {}

  private static final int MAX_WARNING_COUNT = 8;

  private final Archive archive;
  private final List<String> warnings = new ArrayList<>();

  private @Nullable Selection selection;

  private PointSelector(Archive archive) {
    this.archive = archive;
  }

  static CompletableFuture<Selection> selectPoint(Archive archive) {
    PointSelector selector = new PointSelector(archive);
    return archive
        .listRestorePoints()
        .thenApply(List::iterator)
        .thenCompose(
            keys ->
                Futures.repeatWhile(
                    () -> selector.selection == null && keys.hasNext(),
                    () -> selector.checkPoint(keys.next())))
        .thenApply(_ -> selector.requireSelection());
  }

  private Selection requireSelection() {
    if (selection == null) {
      throw new ArchiveException(
          warnings.isEmpty()
              ? "it has no restore point"
              : "no restore point is usable. " + String.join(" ", warnings));
    }
    return selection;
  }

  private CompletableFuture<Void> checkPoint(String key) {
    return archive
        .readRecord(key, RestorePoint.class)
        .thenCompose(
            point ->
                requireObjects(point)
                    .thenCompose(_ -> archive.readMetadata(point))
                    .thenAccept(metadata -> selection = new Selection(point, metadata, warnings)))
        .exceptionally(
            thrown -> {
              RuntimeException failure = Futures.requireArchiveFailure(thrown);
              if (!Futures.isDamage(failure)) {
                throw failure;
              }
              if (warnings.size() < MAX_WARNING_COUNT) {
                warnings.add(
                    "The restore point %s is unusable: %s."
                        .formatted(archive.getUrl(key), failure.getMessage()));
              }
              return null;
            });
  }

  private CompletableFuture<Void> requireObjects(RestorePoint point) {
    return archive
        .findMissingKeys(point.streamRestoredKeys().toList())
        .thenAccept(
            keys -> {
              if (!keys.isEmpty()) {
                throw ObjectStoreException.ofMissingObject(archive.getStore(), keys.first());
              }
            });
  }
}
