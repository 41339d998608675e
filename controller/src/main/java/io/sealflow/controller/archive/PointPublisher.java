package io.sealflow.controller.archive;

import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.env.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the manifest of a restore point once the leader has listed all objects that it names. A
 * node's report is no evidence, because that node may have written to another directory.
 */
final class PointPublisher {
  private final EventLoop loop;
  private final Archive archive;
  private final ArchiveOwnership ownership;
  private final Consumer<String> onFailure;
  private final Consumer<Set<String>> onMissingKeys;

  PointPublisher(
      EventLoop loop,
      Archive archive,
      ArchiveOwnership ownership,
      Consumer<String> onFailure,
      Consumer<Set<String>> onMissingKeys) {
    this.loop = loop;
    this.archive = archive;
    this.ownership = ownership;
    this.onFailure = onFailure;
    this.onMissingKeys = onMissingKeys;
  }

  /**
   * Fails if an object of {@code point} is missing. A restore fences before it lists the points, so
   * it sees each one whose publication has succeeded.
   */
  CompletableFuture<Void> publishPoint(RestorePoint point, @Nullable RestorePoint previous) {
    Stream<String> historyKeys =
        point.sources().stream()
            .flatMap(
                history ->
                    streamNewKeys(history, PointWriter.getHistory(previous, history.source())));
    return requireObjects(Stream.concat(point.streamRestoredKeys(), historyKeys).toList())
        .thenCompose(
            _ ->
                Futures.retryUntilDone(
                    loop,
                    () -> archive.writeRecord(point.getKey(), RestorePoint.class, point),
                    onFailure))
        .thenCompose(_ -> requireObjects(List.of(point.getKey())));
  }

  /** Returns the keys of the objects that only backtests read, and that {@code earlier} lacks. */
  private static Stream<String> streamNewKeys(SourceHistory history, SourceHistory earlier) {
    Stream<String> copyKeys =
        history.replacements().entrySet().stream()
            .filter(entry -> !earlier.replacements().containsKey(entry.getKey()))
            .flatMap(entry -> entry.getValue().stream())
            .map(EntryObject::key);
    return history.pageNumber() > earlier.pageNumber()
        ? Stream.concat(copyKeys, Stream.of(history.pages().getLast().key()))
        : copyKeys;
  }

  /** Also requires that this cluster still owns the archive. */
  private CompletableFuture<Void> requireObjects(List<String> keys) {
    return Futures.retryUntilDone(loop, () -> findMissingKeys(keys), onFailure)
        .thenAccept(
            missingKeys -> {
              if (!missingKeys.isEmpty()) {
                onMissingKeys.accept(missingKeys);
                throw new ArchiveException(
                    "the leader does not see the object %s, which is copied again. Every node needs the same directory or bucket"
                        .formatted(archive.getUrl(missingKeys.first())));
              }
            });
  }

  private CompletableFuture<SortedSet<String>> findMissingKeys(List<String> keys) {
    return ownership
        .requireOwnership()
        .thenCombine(archive.findMissingKeys(keys), (_, missingKeys) -> missingKeys);
  }
}
