package io.sealflow.protocol.archive;

import java.util.concurrent.CompletableFuture;

/** The cluster that may write an archive, until a restore creates the next generation. */
public record ArchiveOwner(long clusterId) {
  /** Returns the greatest generation of {@code archive}, or -1 if it has none. */
  public static CompletableFuture<Integer> findLastGeneration(Archive archive) {
    return archive
        .getStore()
        .list(ArchiveKeys.GENERATIONS)
        .thenApply(
            objects ->
                objects.stream()
                    .map(object -> object.key().substring(ArchiveKeys.GENERATIONS.length()))
                    .filter(name -> name.matches("[0-9]{6}"))
                    .mapToInt(Integer::parseInt)
                    .max()
                    .orElse(-1));
  }

  /** Makes this the owner of {@code generation}, unless it has another; returns whether it is. */
  public CompletableFuture<Boolean> claimGeneration(Archive archive, int generation) {
    // Equal owners must have equal bytes at every feature level.
    return new Archive(archive.getStore())
        .createRecord(ArchiveKeys.getGenerationKey(generation), ArchiveOwner.class, this);
  }

  public static CompletableFuture<ArchiveOwner> readOwner(Archive archive, int generation) {
    return archive.readRecord(ArchiveKeys.getGenerationKey(generation), ArchiveOwner.class);
  }
}
