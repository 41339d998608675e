package io.sealflow.controller.replacement;

import static java.util.Objects.requireNonNull;

import io.sealflow.controller.cluster.Deployer;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.seal.SealProgress;
import io.sealflow.controller.shard.ShardPlacer;
import io.sealflow.controller.store.BundleStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.EndedTopology;
import io.sealflow.protocol.metadata.Handover;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the metadata changes by which a {@link Replacement} takes effect. */
public final class VersionActivator {
  /** Covers the events of producers whose clocks are ahead of the leader's. */
  private static final long CLOCK_TOLERANCE_MILLIS = Duration.ofMinutes(5).toMillis();

  /** An event that is further ahead of the present counts as future-dated. */
  private static final long MAX_EVENT_LEAD_MILLIS = Duration.ofDays(1).toMillis();

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final ShardPlacer placer;
  private final SealProgress progress;

  public VersionActivator(LeaderContext context, ShardPlacer placer, SealProgress progress) {
    loop = context.getLoop();
    metadata = context.getMetadata();
    this.placer = placer;
    this.progress = progress;
  }

  void activateVersion(Replacement replacement, Transaction transaction) {
    PipelineVersions versions = metadata.getVersions();
    Topology topology = replacement.deployment().topology();
    Map<String, Long> eventTimes = getLastEventTimes();
    Map<String, Long> presentTimes = getPresentTimes();
    presentTimes.keySet().retainAll(replacement.futureDatedSources());
    eventTimes.putAll(presentTimes);
    PipelineVersion version = replacement.version().withStart(replacement.barrier(), eventTimes);

    for (int source : version.sources()) {

      if (source >= versions.topology().sources().size()) {
        Deployer.addProducerSet(source, topology.sources().get(source), transaction);
      }
    }
    // The active version's shards have checkpoints of their own at the barrier.
    VersionRetirer.retirePreviousVersion(metadata, transaction);
    ReshardingService.deleteRecords(metadata, transaction);
    transaction
        .requireLastStep()
        .put(replacement.withPhase(Replacement.Phase.ACTIVATED))
        .put(replacement.deployment())
        .put(
            EndedTopology.of(
                versions.getActive().number(),
                requireNonNull(metadata.getDeployment()),
                replacement.deployment()))
        .put(
            versions
                .getActive()
                .withState(PipelineVersion.State.HANDOVER, replacement.outputEnds()))
        .put(version)
        .put(new Handover(Map.of(), replacement.components()));
    // A move would leave a barrier checkpoint on a node that is no longer asked for it.
    metadata.getActivePlacements().forEach(placement -> transaction.require(placement.getKey()));
    placer.placeVersion(topology, version, transaction);
    if (replacement.keepsSkips()) {
      for (int stage : version.stages().toList()) {
        IdRange shards = new IdRange(0, topology.stages().get(stage).shardCount());
        SkipInheritance.storeSkips(metadata, topology, stage, shards, transaction);
      }
    }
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
      long time = Math.max(progress.getMaxEventTime(source), getLastClosedTime(source));
      if (time != Long.MIN_VALUE) {
        times.put(sources.get(source).name(), time);
      }
    }
    return times;
  }

  /** Returns the present, by the clock or the seals, of each source with a future-dated event. */
  Map<String, Long> getPresentTimes() {
    List<Source> sources = metadata.getVersions().topology().sources();
    Map<String, Long> times = new TreeMap<>();
    for (int source = 0; source < sources.size(); source++) {
      long present =
          Math.max(loop.getWallClockMillis() + CLOCK_TOLERANCE_MILLIS, getLastClosedTime(source));
      SealSpec seal = sources.get(source).seal();
      long eventTime = progress.getMaxEventTime(source);
      // The event time is rounded up to the seal's granularity.
      if (seal != null
          && eventTime > present
          && eventTime - present - seal.granularityMillis() > MAX_EVENT_LEAD_MILLIS) {
        times.put(sources.get(source).name(), present);
      }
    }
    return times;
  }

  List<String> getUnboundedSources() {
    List<Source> sources = metadata.getVersions().topology().sources();
    return IntStream.range(0, sources.size())
        .filter(progress::hasUnknownEventTimes)
        .mapToObj(source -> sources.get(source).name())
        .toList();
  }

  /** Returns the sources whose seals may have fired timers beyond {@link #getLastEventTimes}. */
  List<String> getSourcesSealedAhead() {
    Map<String, Long> eventTimes = getLastEventTimes();
    return findSourcesBySeal(
        (name, time) ->
            time != SealMap.OPEN && time - 1 > eventTimes.getOrDefault(name, Long.MIN_VALUE));
  }

  /** Returns why the first windows would not be those that the operator has seen, or null. */
  @Nullable String findOutdatedCheck(Replacement replacement) {
    if (!replacement.components().containsValue(ComponentStart.COMPLETE_WINDOWS)) {
      return null;
    }
    List<String> sealedAhead =
        Objects.requireNonNullElse(replacement.sourcesSealedAhead(), List.of());
    return Stream.concat(
            getPresentTimes().keySet().stream()
                .filter(source -> !replacement.futureDatedSources().contains(source)),
            findSourcesBySeal((name, time) -> time == SealMap.CLOSED && !sealedAhead.contains(name))
                .stream())
        .map(
            "the source '%s' has ended or got a future-dated event since the change was checked; repeat the command"
                ::formatted)
        .findFirst()
        .orElse(null);
  }

  /** {@code filter} gets the name of each source, and the greatest closed time of any key. */
  private List<String> findSourcesBySeal(BiPredicate<String, Long> filter) {
    List<Source> sources = metadata.getVersions().topology().sources();
    return IntStream.range(0, sources.size())
        .filter(
            source ->
                filter.test(
                    sources.get(source).name(), metadata.getClosure(source).region().getMaxTime()))
        .mapToObj(source -> sources.get(source).name())
        .toList();
  }

  private long getLastClosedTime(int source) {
    long closedTime = metadata.getClosure(source).region().getMinTime();
    return closedTime == SealMap.OPEN || closedTime == SealMap.CLOSED
        ? Long.MIN_VALUE
        : closedTime - 1;
  }
}
