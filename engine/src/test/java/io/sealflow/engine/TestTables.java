package io.sealflow.engine;

import io.sealflow.engine.partition.Sharding;
import io.sealflow.operators.state.BlockRestorer;
import io.sealflow.operators.state.FileRestorer;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.ShardKey;
import io.sealflow.operators.state.StateCache;
import io.sealflow.operators.state.TableSnapshot;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.StateExecutors;
import io.sealflow.protocol.env.Disk;
import io.sealflow.store.HashRange;
import java.io.IOException;
import java.util.List;

/** Gives single tables the cache and the restore that they have in an engine. */
final class TestTables {
  private TestTables() {}

  static StateCache createCache(List<NamedTable> sharers, Disk directory, MemoryBudget budget) {
    return createCache(sharers, directory, budget, HashRange.ALL);
  }

  static StateCache createCache(
      List<NamedTable> sharers, Disk directory, MemoryBudget budget, HashRange hashes) {
    StateCache cache = new StateCache(directory, budget, StateExecutors.INLINE);
    String field = sharers.getFirst().table().getFields().getFirst().name();
    cache.addTable(
        sharers,
        new ShardKey(
            List.of(field), keys -> Sharding.computeHashes(keys, ArrayArena.HEAP), hashes));
    return cache;
  }

  /** Restores the files of {@code source} into {@code target}, and returns the remaining blocks. */
  static TableSnapshot startCopy(NamedTable source, Disk sourceDirectory, NamedTable target)
      throws IOException {
    BlockRestorer restorer = target.createRestorer(source.describe());
    TableSnapshot snapshot = source.startSnapshot(restorer::restoreBlock);
    if (snapshot.getFiles() != null) {
      new FileRestorer(snapshot.getFiles(), sourceDirectory, restorer)
          .restoreFiles(FileRestorer.Mode.INHERITED)
          .complete();
    }
    return snapshot;
  }
}
