package io.sealflow.worker.shard;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.Barrier;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.StageHandover;
import io.sealflow.protocol.metadata.StageShards;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The environment of one shard replica. */
public record ShardContext(
    NodeContext node,
    ClusterMetadata metadata,
    Feeds feeds,
    InputBuffer inputBuffer,
    Topology topology,
    ShardId id,
    Listener listener) {
  /** The owner of the replica. */
  public interface Listener {
    /** The listener of a shard that processes no input. */
    Listener NONE =
        new Listener() {
          @Override
          public void onReady() {}

          @Override
          public void onDiverged(LogId log, String detail) {}
        };

    /** The replica may have work to do. */
    void onReady();

    /**
     * The replica can continue only if it reads its input since its checkpoint in another order.
     */
    default void onOrderConflict() {}

    /** A task on the files of the state has ended. */
    default void onStateTaskDone() {}

    /** The replica has processed the version's whole input, and lacks output of an earlier run. */
    default void onOutputMissing() {}

    /** The replica's output to {@code log} differs from that of its peers or of an earlier run. */
    void onDiverged(LogId log, String detail);
  }

  public ShardContext withListener(Listener newListener) {
    return new ShardContext(node, metadata, feeds, inputBuffer, topology, id, newListener);
  }

  /** Starts to pass the entries of {@code log} from {@code offset} on to {@code receiver}. */
  public Feeds.Subscription subscribeToLog(LogId log, long offset, Consumer<FeedChunk> receiver) {
    long[] offsets = createOffsets(log.index(), offset);
    return feeds.subscribe(
        log.group(), log.index(), new FeedView.Entries(), offsets, inputBuffer, receiver);
  }

  public Stage getStage() {
    return topology.stages().get(id.stage());
  }

  public PipelineVersion getVersion() {
    return metadata.getVersions().getVersionOfStage(id.stage());
  }

  public StageShards getShards() {
    return metadata.getVersions().getShards(id.stage());
  }

  public ShardRange getKeyRange() {
    return getShards().getKeyRange(id.shard());
  }

  /** Returns whether a resharding has created this shard. */
  public boolean isChild() {
    return id.shard() >= getStage().shardCount();
  }

  /** Returns whether the shard starts from the final checkpoints of others. */
  public boolean inheritsState() {
    return isChild() || getVersion().number() > 1;
  }

  /** Returns whether those checkpoints are still kept. */
  public boolean isHandoverPending() {
    return isChild()
        ? StageHandover.isPending(metadata, id.stage())
        : metadata.getHandover() != null;
  }

  /** Returns whether the shard is stopping at the barrier of a replacement or a resharding. */
  public boolean isSwitching() {
    Resharding resharding = Resharding.findRunning(metadata, id.stage());
    return metadata.isSwitching() || (resharding != null && resharding.phase().isSwitching());
  }

  /** Returns {@code positions}, which are in the order of the stage's outputs, as ends. */
  public List<LogEnd> getLogEnds(List<OutputPosition> positions) {
    List<LogEnd> ends = new ArrayList<>();
    for (LogId log : getOutputLogs()) {
      OutputPosition position = positions.get(ends.size());
      ends.add(new LogEnd(log, position.offset(), position.hash(), position.recordEnd()));
    }
    return ends;
  }

  public List<PoisonDecisions.Decision> getPoisonDecisions() {
    return PoisonDecisions.getDecisions(metadata, id.stage(), id.shard());
  }

  /** Returns whether an operator has given the shard a corrected jar. */
  public boolean hasCorrection() {
    return getPoisonDecisions().stream().anyMatch(decision -> decision.correction() != null);
  }

  /**
   * Returns whether replicas at {@code frontier} may differ in the decisions that they have
   * applied.
   */
  public boolean hasOpenDecision(Frontier frontier) {
    InputPoint current = frontier.toInputPoint();
    return getPoisonDecisions().stream()
        .flatMap(
            decision ->
                Stream.ofNullable(
                    decision.correction() == null
                        ? decision.countPoint()
                        : decision.correction().switchPoint()))
        .anyMatch(point -> !current.hasReached(point) || point.hasReached(current));
  }

  /**
   * Returns the components to settle. After a correction, even the active version's jars are other
   * logic.
   */
  public List<String> findSettledComponents(Map<String, ComponentStart> starts) {
    List<String> components = getStage().components();
    return hasCorrection()
        ? components.stream()
            .filter(name -> starts.getOrDefault(name, ComponentStart.EMPTY).isRestored())
            .toList()
        : ComponentStart.findSettled(components, starts);
  }

  /** Identifies the computation to which the shard's checkpoints belong. */
  public String getFingerprint() {
    int count = getPoisonDecisions().size();
    return getFingerprint(count, count);
  }

  /**
   * Returns the fingerprint after the first {@code appliedCount} poison decisions, for a state that
   * precedes the records of the further ones up to {@code knownCount}.
   */
  public String getFingerprint(int appliedCount, int knownCount) {
    return getVersion().fingerprint()
        + (appliedCount == 0 ? "" : "+" + appliedCount)
        + (knownCount == appliedCount ? "" : "/" + knownCount);
  }

  /** Returns whether any replica may continue from a checkpoint with {@code fingerprint}. */
  public boolean isFingerprintCurrent(String fingerprint) {
    int count = getPoisonDecisions().size();
    return IntStream.rangeClosed(0, count)
        .anyMatch(appliedCount -> fingerprint.equals(getFingerprint(appliedCount, count)));
  }

  public LogId getOutputLog(int output) {
    return new LogGroup(LogGroup.Kind.OUTPUT, output).getLog(id.shard());
  }

  public List<LogId> getOutputLogs() {
    return getStage().outputs().stream().map(this::getOutputLog).toList();
  }

  public LogGroup getCutGroup() {
    return new LogGroup(LogGroup.Kind.CUTS, id.stage());
  }

  public boolean readsSteps() {
    return !getStage().stepSources().isEmpty();
  }

  /** Returns the frontier at the barrier from which the shard starts. */
  public Frontier getInitialFrontier() {
    StageHandover handover = StageHandover.findHandover(metadata, id.stage());
    IdRange latest = getShards().getLatestShards();
    if (handover != null && latest.contains(id.shard())) {
      return Frontier.of(handover.getPosition(latest, id.shard()));
    }
    Barrier start = getVersion().start();
    return new Frontier(
        getStage().feeds().stream()
            .map(feed -> start.getPosition(topology.feeds().get(feed).origin()))
            .toList(),
        0,
        readsSteps() ? start.step() : 0);
  }

  public List<OutputPosition> getInitialPositions() {
    return Collections.nCopies(getStage().outputs().size(), OutputPosition.START);
  }

  /** Returns the offsets of {@code frontier} for each feed, and for the cut log if there is one. */
  public List<GroupOffsets> getInputOffsets(Frontier frontier) {
    List<GroupOffsets> inputs = new ArrayList<>();
    frontier.feeds().forEach(feed -> inputs.add(new GroupOffsets(feed.group(), feed.offsets())));
    if (getStage().mode().readsCuts()) {
      inputs.add(new GroupOffsets(getCutGroup(), new long[] {frontier.cutOffset()}));
    }
    return inputs;
  }

  /** Returns {@code point} as a frontier, without the step markers that it has passed. */
  public Frontier toFrontier(InputPoint point) {
    List<GroupPosition> positions = new ArrayList<>();
    for (int feed : getStage().feeds()) {
      long[] offsets = point.feedOffsets().get(positions.size());
      positions.add(new GroupPosition(topology.feeds().get(feed).origin(), offsets, new long[0]));
    }
    return new Frontier(positions, point.cutOffset(), point.step());
  }

  /** The offsets and the step of a limit that was taken within a cut lie beyond its boundary. */
  public boolean hasReached(Frontier frontier, Frontier limit) {
    return getStage().mode().readsCuts()
        ? frontier.cutOffset() >= limit.cutOffset()
        : frontier.hasReached(limit);
  }

  public List<Integer> getReplicaNodes() {
    return metadata.getShardNodes(id.stage(), id.shard());
  }

  /** Returns the shard's nodes, rotated so that the shards of a stage prefer different writers. */
  public List<Integer> getWriterCandidates() {
    List<Integer> nodes = new ArrayList<>(getReplicaNodes());
    Collections.rotate(nodes, id.stage() + id.shard());
    return nodes;
  }

  /** Returns the number of shards of the stage on this node, including this one. */
  public int countLocalShards() {
    int count = 0;
    for (int shard : getShards().getSiblings(id.shard()).toList()) {
      if (shard == id.shard()
          || metadata.getShardNodes(id.stage(), shard).contains(node.node().id())) {
        count++;
      }
    }
    return count;
  }

  /** Returns the other nodes that run the shard. */
  public List<Integer> getPeerNodes() {
    return getReplicaNodes().stream().filter(nodeId -> nodeId != node.node().id()).toList();
  }

  public void sendMessage(int nodeId, Message message) {
    node.network().getPeer(nodeId).send(message);
  }

  /** Returns start offsets for a subscription to the single log {@code logIndex}. */
  public static long[] createOffsets(int logIndex, long offset) {
    long[] offsets = new long[logIndex + 1];
    offsets[logIndex] = offset;
    return offsets;
  }

  /** Names the shard and its components, for logs and alarms. */
  public String getDescription() {
    return "shard %d of stage %s (components %s)"
        .formatted(id.shard(), getStage().name(), String.join(", ", getStage().components()));
  }

  /** Returns the shard's weight in the {@link ShardScheduler}. */
  public int getWeight() {
    return getStage().isPrompt() ? ShardScheduler.PROMPT_WEIGHT : 1;
  }
}
