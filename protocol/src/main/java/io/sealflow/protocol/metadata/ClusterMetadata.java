package io.sealflow.protocol.metadata;

import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogMap;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.MetadataSnapshot.Entry;
import io.sealflow.protocol.metadata.RecordKey.Kind;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A local copy of the committed metadata. It may lag, but only moves forward, and stays usable
 * while the controllers are unreachable. It belongs to one event loop.
 */
public final class ClusterMetadata {
  private final NavigableMap<RecordKey, Entry> sortedEntries = new TreeMap<>();
  private final Map<RecordKey, Entry> entries = new HashMap<>();
  private final LogMap<Long> logVersions = new LogMap<>();
  private final LogMap<MarkArchive> markArchives = new LogMap<>();
  private final RetainedSteps steps = new RetainedSteps();
  private final Map<Integer, SourceClosure> closures = new TreeMap<>();
  private List<Consumer<MetadataChange>> listeners = List.of();
  private @Nullable PipelineVersions cachedVersions;
  private long version;
  private long placementVersion;
  private long lastStep;

  /** Calls {@code listener} after each later change. */
  public void addListener(Consumer<MetadataChange> listener) {
    listeners = Stream.concat(listeners.stream(), Stream.of(listener)).toList();
  }

  public void removeListener(Consumer<MetadataChange> listener) {
    List<Consumer<MetadataChange>> remaining = new ArrayList<>(listeners);
    remaining.remove(listener);
    listeners = remaining;
  }

  /** Returns the number of committed transactions that this copy reflects; 0 before the first. */
  public long getVersion() {
    return version;
  }

  /**
   * Returns the last version that wrote the record of {@code log}, a node or a shard's placement.
   */
  long getPlacementVersion(LogId log) {
    return Math.max(placementVersion, Objects.requireNonNullElse(logVersions.get(log), 0L));
  }

  /** Returns the version that wrote the record {@code key}, or 0 if it is absent. */
  public long getRecordVersion(RecordKey key) {
    Entry entry = entries.get(key);
    return entry == null ? 0 : entry.version();
  }

  public <R extends MetadataRecord> @Nullable R getRecord(RecordKey key, Class<R> type) {
    Entry entry = entries.get(key);
    return entry == null ? null : type.cast(entry.record());
  }

  /** Returns the records of {@code kind} in the order of their keys. */
  public <R extends MetadataRecord> List<R> getRecords(Kind kind, Class<R> type) {
    return getRange(kind, 0, Integer.MAX_VALUE, type);
  }

  /** Returns the records of {@code kind} whose key has the given {@link RecordKey#first}. */
  public <R extends MetadataRecord> List<R> getRecords(Kind kind, int first, Class<R> type) {
    return getRange(kind, first, first + 1, type);
  }

  /** Returns the record of {@code kind} with the greatest key, or null if there is none. */
  public <R extends MetadataRecord> @Nullable R getLastRecord(Kind kind, Class<R> type) {
    var last = sortedEntries.floorEntry(RecordKey.of(kind, Integer.MAX_VALUE, 0));
    return last == null || last.getKey().kind() != kind
        ? null
        : type.cast(last.getValue().record());
  }

  private <R> List<R> getRange(Kind kind, int fromFirst, int toFirst, Class<R> type) {
    return sortedEntries
        .subMap(RecordKey.of(kind, fromFirst, 0), RecordKey.of(kind, toFirst, 0))
        .values()
        .stream()
        .map(entry -> type.cast(entry.record()))
        .toList();
  }

  /** Returns the id of the cluster, or 0 before the first leader has drawn it. */
  public long getClusterId() {
    ClusterIdentity identity = getRecord(ClusterIdentity.KEY, ClusterIdentity.class);
    return identity == null ? 0 : identity.clusterId();
  }

  public @Nullable NodeRecord getNode(int nodeId) {
    return getRecord(RecordKey.ofNode(nodeId), NodeRecord.class);
  }

  /** Returns the registered nodes in the order of their ids. */
  public List<NodeRecord> getNodes() {
    return getRecords(Kind.NODE, NodeRecord.class);
  }

  /** Returns whether a shard or a retained segment has a replica on the node. */
  public boolean hasReplicasOn(int nodeId) {
    return getShardPlacements().stream().anyMatch(placement -> placement.nodes().contains(nodeId))
        || getWrittenLogs().stream()
            .flatMap(log -> log.segments().stream())
            .anyMatch(segment -> segment.indexOfNode(nodeId) >= 0);
  }

  public boolean isLive(int nodeId) {
    NodeRecord node = getNode(nodeId);
    return node != null && node.live();
  }

  public @Nullable Deployment getDeployment() {
    return getRecord(Deployment.KEY, Deployment.class);
  }

  /** Returns the deployed topology, or null before deployment. */
  public @Nullable Topology getTopology() {
    return getDeployment() == null ? null : getVersions().topology();
  }

  /** Returns the versions of the deployed pipeline. Throws before deployment. */
  public PipelineVersions getVersions() {
    if (cachedVersions == null) {
      Deployment deployment = Objects.requireNonNull(getDeployment(), "no pipeline is deployed");
      List<PipelineVersion> stored = getRecords(Kind.PIPELINE_VERSION, PipelineVersion.class);
      PipelineVersions joined =
          stored.isEmpty()
              ? PipelineVersions.createInitial(deployment)
              : PipelineVersions.joinRecords(
                  deployment, getRecords(Kind.ENDED_TOPOLOGY, EndedTopology.class), stored);
      cachedVersions =
          joined.withGenerations(getRecords(Kind.SHARD_GENERATION, ShardGeneration.class));
    }
    return cachedVersions;
  }

  /**
   * Returns whether the active version reads {@code source}, which a replacement may have removed.
   */
  public boolean isActiveSource(int source) {
    return getVersions().getActive().sources().contains(source);
  }

  /** Returns the latest replacement, finished or not, or null if there has been none. */
  public @Nullable Replacement getReplacement() {
    return getRecord(Replacement.KEY, Replacement.class);
  }

  /** Returns whether the active version is stopping at a barrier. */
  public boolean isSwitching() {
    Replacement replacement = getReplacement();
    return replacement != null && replacement.phase().isSwitching();
  }

  public @Nullable Handover getHandover() {
    return getRecord(Handover.KEY, Handover.class);
  }

  /** Decodes the deployed bundle. It is available on nodes as soon as the topology is. */
  public Bundle decodeBundle() {
    return decodeBundle(Objects.requireNonNull(getDeployment(), "no pipeline is deployed"));
  }

  /** Decodes the bundle of the active version, or of the unfinished {@link Replacement}. */
  public Bundle decodeBundle(Deployment deployment) {
    List<BundleChunk> chunks = new ArrayList<>();
    for (int index = 0; index < deployment.chunkCount(); index++) {
      RecordKey key = BundleChunk.getKey(deployment.fingerprint(), index);
      chunks.add(Objects.requireNonNull(getRecord(key, BundleChunk.class)));
    }
    return BundleEncoding.decodeChunks(chunks);
  }

  /** Returns the producer set of {@code source}; before deployment an empty one of version 0. */
  public ProducerSet getProducerSet(int source) {
    ProducerSet set = getRecord(RecordKey.ofProducerSet(source), ProducerSet.class);
    return set == null ? new ProducerSet(source, 0, 0) : set;
  }

  /** Returns the present and former members of {@code source}, by log index. */
  public List<ProducerRecord> getProducers(int source) {
    return getRecords(Kind.PRODUCER, source, ProducerRecord.class);
  }

  /** Returns the producer that writes {@code log}, or null if it is not a producer's log. */
  public @Nullable ProducerRecord getProducer(LogId log) {
    return log.group().kind() == LogGroup.Kind.SOURCE
        ? getRecord(
            RecordKey.of(Kind.PRODUCER, log.group().index(), log.index()), ProducerRecord.class)
        : null;
  }

  /** Returns the record of {@code log}, an empty and closed one if no writer has opened it. */
  public WrittenLog getWrittenLog(LogId log) {
    WrittenLogRecord record = getRecord(RecordKey.ofWrittenLog(log), WrittenLogRecord.class);
    return record == null ? WrittenLog.createEmpty(log) : record.log();
  }

  public List<WrittenLog> getWrittenLogs() {
    return getRecords(Kind.WRITTEN_LOG, WrittenLogRecord.class).stream()
        .map(WrittenLogRecord::log)
        .toList();
  }

  /** Returns the nodes that run a shard; empty until it is placed. */
  public List<Integer> getShardNodes(int stage, int shard) {
    ShardPlacement placement =
        getRecord(RecordKey.of(Kind.SHARD_PLACEMENT, stage, shard), ShardPlacement.class);
    return placement == null ? List.of() : placement.nodes();
  }

  /** Returns whether {@code group} is an output of the active pipeline version. */
  public boolean isActiveOutput(LogGroup group) {
    return group.kind() == LogGroup.Kind.OUTPUT
        && getDeployment() != null
        && getVersions().getActive().outputs().contains(group.index());
  }

  /** Returns the state of a shard, which a replacement or a resharding ends. */
  public PipelineVersion.State getShardState(int stage, int shard) {
    StageShards shards = getVersions().getShards(stage);
    IdRange latest = shards.getLatestShards();
    if (latest.contains(shard)) {
      return getVersions().getVersionOfStage(stage).state();
    }
    return StageHandover.isPending(this, stage) && shards.getParents(latest.start()).contains(shard)
        ? PipelineVersion.State.HANDOVER
        : PipelineVersion.State.RETIRED;
  }

  /** Returns the placements of the shards that process input. */
  public List<ShardPlacement> getActivePlacements() {
    int firstStage = getDeployment() == null ? 0 : getVersions().getActive().stages().start();
    return getRange(Kind.SHARD_PLACEMENT, firstStage, Integer.MAX_VALUE, ShardPlacement.class)
        .stream()
        .filter(
            each -> getVersions().getShards(each.stage()).getLatestShards().contains(each.shard()))
        .toList();
  }

  /** Returns the placements of all versions. An earlier one's stay while it has output to store. */
  public List<ShardPlacement> getShardPlacements() {
    return getRecords(Kind.SHARD_PLACEMENT, ShardPlacement.class);
  }

  public Truncation getTruncation(LogGroup group) {
    Truncation truncation = getRecord(RecordKey.ofTruncation(group), Truncation.class);
    return truncation == null ? new Truncation(group, new long[0]) : truncation;
  }

  /** Returns the offset below which the entries of {@code log} may be deleted. */
  public long getTruncationOffset(LogId log) {
    return getTruncation(log.group()).getOffset(log.index());
  }

  /** Returns the number of the last committed step, or 0. */
  public long getLastStep() {
    return lastStep;
  }

  /** Returns the number of the last step that has been deleted behind checkpoints, or 0. */
  public long getTrimmedStep() {
    return lastStep - steps.getCount();
  }

  /** Returns a step, or null if it is trimmed or not yet known. */
  public @Nullable SealStep getStep(long number) {
    return steps.getStep(number);
  }

  /** Returns the encoded size of the retained steps. */
  public long getRetainedStepBytes() {
    return steps.getByteCount();
  }

  /** Returns what all steps up to {@link #getLastStep} have closed of {@code source}. */
  public SourceClosure getClosure(int source) {
    SourceClosure closure = closures.get(source);
    return closure == null ? new SourceClosure(source, SealMap.EMPTY, new long[0], 0) : closure;
  }

  /** Returns the closure of the source that {@code log} belongs to; for other logs an empty one. */
  public SourceClosure getClosure(LogId log) {
    return getClosure(log.group().kind() == LogGroup.Kind.SOURCE ? log.group().index() : -1);
  }

  /** Returns the archived marks of {@code log}. The result is valid until the next change. */
  public MarkArchive getMarkArchive(LogId log) {
    return Objects.requireNonNullElse(markArchives.get(log), MarkArchive.EMPTY);
  }

  /** Returns a view for a reader in {@code zone}; null if the reader has no zone. */
  public LogLocator createLogLocator(@Nullable String zone) {
    return new MetadataLogLocator(this, zone);
  }

  /** Advances to {@code newVersion}, which differs from the present one by {@code delta}. */
  public void applyDelta(long newVersion, MetadataDelta delta) {
    SealStep step = delta.step();
    if (newVersion <= version || (step != null && step.number() != lastStep + 1)) {
      throw new IllegalStateException(
          "version %d does not continue version %d with step %d"
              .formatted(newVersion, version, lastStep));
    }
    version = newVersion;
    delta.deletes().forEach(this::removeEntry);
    delta.puts().forEach(record -> putEntry(new Entry(newVersion, record)));
    if (step != null) {
      lastStep = step.number();
      steps.addStep(step, ClusterIdentity.getFeatureLevel(this));
      for (SealStep.SourceAdvance advance : step.advances()) {
        closures.put(advance.source(), getClosure(advance.source()).add(step, advance));
      }
    }
    for (MetadataRecord record : delta.puts()) {
      if (record instanceof Handover handover && handover.closedSources().isEmpty()) {
        putEntry(new Entry(newVersion, handover.withClosedSources(this)));
      }
    }
    steps.trimSteps(delta.trimmedStep());
    notifyListeners(new MetadataChange(delta.puts(), delta.deletes(), step != null, delta));
  }

  /** Advances to {@code snapshot}, unless it is not newer than this copy. */
  public void installSnapshot(MetadataSnapshot snapshot) {
    if (snapshot.version() <= version) {
      return;
    }
    List<MetadataRecord> updated = new ArrayList<>();
    Set<RecordKey> deleted = new LinkedHashSet<>(sortedEntries.keySet());
    for (Entry entry : snapshot.entries()) {
      deleted.remove(entry.record().getKey());
      if (entry.version() > version) {
        putEntry(entry);
        updated.add(entry.record());
      }
    }
    deleted.forEach(this::removeEntry);
    boolean hasNewSteps = snapshot.lastStep() > lastStep;
    version = snapshot.version();
    lastStep = snapshot.lastStep();
    steps.restoreSteps(lastStep, snapshot.steps());
    snapshot.closures().forEach(closure -> closures.put(closure.source(), closure));
    notifyListeners(new MetadataChange(updated, List.copyOf(deleted), hasNewSteps, null));
  }

  public MetadataSnapshot createSnapshot(MetadataScope scope) {
    List<Entry> included =
        sortedEntries.values().stream()
            .filter(entry -> scope.includes(entry.record().getKey()))
            .map(entry -> new Entry(entry.version(), scope.restrictRecord(entry.record())))
            .toList();
    return scope == MetadataScope.NODE
        ? new MetadataSnapshot(
            version, included, lastStep, steps.getEncodedSteps(), List.copyOf(closures.values()))
        : new MetadataSnapshot(version, included, 0, List.of(), List.of());
  }

  private void putEntry(Entry entry) {
    RecordKey key = entry.record().getKey();
    entries.put(key, entry);
    sortedEntries.put(key, entry);
    if (key.kind() == Kind.DEPLOYMENT
        || key.kind() == Kind.PIPELINE_VERSION
        || key.kind() == Kind.SHARD_GENERATION
        || key.kind() == Kind.ENDED_TOPOLOGY) {
      cachedVersions = null;
    } else if (entry.record() instanceof WrittenLogRecord written) {
      logVersions.set(written.log().id(), entry.version());
    } else if (entry.record() instanceof ArchivedMarkPage page) {
      MarkArchive archive =
          Objects.requireNonNullElseGet(markArchives.get(page.log()), MarkArchive::new);
      archive.putPage(page, entry.version());
      markArchives.set(page.log(), archive);
    } else if (key.kind() == Kind.NODE || key.kind() == Kind.SHARD_PLACEMENT) {
      placementVersion = Math.max(placementVersion, entry.version());
    }
  }

  private void removeEntry(RecordKey key) {
    Entry removed = entries.remove(key);
    sortedEntries.remove(key);
    if (removed != null && removed.record() instanceof ArchivedMarkPage page) {
      MarkArchive archive = Objects.requireNonNull(markArchives.get(page.log()));
      archive.removePage(page);
      markArchives.set(page.log(), archive.isEmpty() ? null : archive);
    }
  }

  private void notifyListeners(MetadataChange change) {
    for (Consumer<MetadataChange> listener : listeners) {
      listener.accept(change);
    }
  }
}
