package io.sealflow.controller.replacement;

import io.sealflow.controller.cluster.Deployer;
import io.sealflow.controller.seal.SealProgress;
import io.sealflow.controller.shard.ShardPlacer;
import io.sealflow.controller.store.BundleStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Handover;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Writes the metadata changes by which a {@link Replacement} takes effect. */
public final class VersionActivator {
  private final ClusterMetadata metadata;
  private final ShardPlacer placer;
  private final SealProgress progress;

  public VersionActivator(ClusterMetadata metadata, ShardPlacer placer, SealProgress progress) {
    this.metadata = metadata;
    this.placer = placer;
    this.progress = progress;
  }

  void activateVersion(Replacement replacement, Transaction transaction) {
    PipelineVersions versions = metadata.getVersions();
    Topology topology = replacement.deployment().topology();
    Map<String, Long> eventTimes = getLastEventTimes();
    PipelineVersion version = replacement.version().withStart(replacement.barrier(), eventTimes);
    Map<String, Handover.SourceStart> sources = new TreeMap<>();
    for (int source : version.sources()) {
      String name = topology.sources().get(source).name();
      sources.put(
          name,
          new Handover.SourceStart(
              metadata.getClosure(source).region(), eventTimes.getOrDefault(name, Long.MIN_VALUE)));
      if (source >= versions.topology().sources().size()) {
        Deployer.addProducerSet(source, topology.sources().get(source), transaction);
      }
    }
    // The active version's shards have checkpoints of their own at the barrier.
    VersionRetirer.retirePreviousVersion(metadata, transaction);
    transaction
        .requireLastStep()
        .put(replacement.withPhase(Replacement.Phase.ACTIVATED))
        .put(replacement.deployment())
        .put(
            versions
                .getActive()
                .withState(PipelineVersion.State.HANDOVER, replacement.outputEnds()))
        .put(version)
        .put(new Handover(sources, replacement.components()));
    // A move would leave a barrier checkpoint on a node that is no longer asked for it.
    metadata.getActivePlacements().forEach(placement -> transaction.require(placement.getKey()));
    placer.placeVersion(topology, version, transaction);
    BundleStore.deleteOtherBundles(metadata, Set.of(version.fingerprint()), transaction);
  }

  /**
   * Returns, by source name, a time that no saved event exceeds and below which every window has
   * closed or may hold an event.
   */
  Map<String, Long> getLastEventTimes() {
    List<Source> sources = metadata.getVersions().topology().sources();
    Map<String, Long> times = new TreeMap<>();
    for (int source = 0; source < sources.size(); source++) {
      long time = progress.getMaxEventTime(source);

      long closedTime = metadata.getClosure(source).region().getMinTime();
      if (closedTime != SealMap.OPEN && closedTime != SealMap.CLOSED) {
        time = Math.max(time, closedTime - 1);
      }
      if (time != Long.MIN_VALUE) {
        times.put(sources.get(source).name(), time);
      }
    }
    return times;
  }
}
