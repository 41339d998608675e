package io.sealflow.controller.replacement;

import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.topology.Topology;
import java.util.List;

/** Passes the skips of poison records on to new shards that run the same code. */
final class SkipInheritance {
  private SkipInheritance() {}

  /** Gives {@code shards} of {@code stage} the active version's skips of the stage's components. */
  static void storeSkips(
      ClusterMetadata metadata,
      Topology topology,
      int stage,
      IdRange shards,
      Transaction transaction) {
    List<String> components = topology.stages().get(stage).components();
    List<PoisonRecord> skips =
        PoisonDecisions.streamActive(metadata)
            .flatMap(PoisonDecisions::streamRepeatedSkips)
            .filter(record -> components.contains(record.component()))
            .distinct()
            .toList();
    if (!skips.isEmpty()
        && ClusterIdentity.getFeatureLevel(metadata) >= PoisonDecisions.INHERITANCE_LEVEL) {
      shards
          .toList()
          .forEach(shard -> transaction.put(new PoisonDecisions(stage, shard, List.of(), skips)));
    }
  }
}
