package io.sealflow.worker.sequencer;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.control.ReplacementMessages.PausedCuts;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.Barrier;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.worker.input.CutDependencies;
import io.sealflow.worker.input.FeedInput;
import io.sealflow.worker.input.InputTracker;
import io.sealflow.worker.shard.Cycles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends the cuts of one stage during one epoch of its cut log. It continues from the last cut,
 * which workers never allow to be truncated. A cut advances each log by at most one feed chunk,
 * which bounds the rows that a worker has to hold for it.
 */
final class CutWriter {
  private static final long CUT_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final int MAX_UNCOMMITTED_CUTS = 256;

  static final Duration CREDIT_REQUEST_PERIOD = Duration.ofMillis(160);
  static final Duration INPUT_CHECK_PERIOD = Duration.ofSeconds(1);

  /** Twice the time after which the controllers record a silent node as down. */
  private static final int MAX_FAILED_INPUT_CHECKS = 10;

  private static final int WINDOW_BYTES = 1 << 20;

  private final EventLoop loop;
  private final Network network;
  private final ClusterMetadata metadata;
  private final Feeds feeds;
  private final Topology topology;
  private final int stageId;
  private final Stage stage;
  private final LogWriter writer;
  private final CycleWindow cycleWindow;
  private final CutDependencies cutDependencies;

  /** The inputs through which records enter the stage's cycle; empty if it is on none. */
  private final Set<LogGroup> enteringGroups = new HashSet<>();

  private final List<FeedInput> inputs = new ArrayList<>();
  private final List<InputTracker> awaitedInputs = new ArrayList<>();
  private Feeds.@Nullable Subscription lastCutSubscription;
  private List<GroupPosition> lastPositions = List.of();
  private long lastStep;
  private long lastCutNanos;
  private long pauseEndNanos = Long.MIN_VALUE;
  private int failedInputCheckCount;
  private boolean hasAdvanced;
  private boolean isActive;
  private boolean isCutScheduled;

  CutWriter(NodeContext node, ClusterMetadata metadata, Feeds feeds, int stage, LogWriter writer) {
    loop = node.loop();
    network = node.network();
    this.metadata = metadata;
    this.feeds = feeds;
    this.writer = writer;
    cutDependencies = new CutDependencies(metadata, feeds);
    topology = Objects.requireNonNull(metadata.getTopology());
    stageId = stage;
    this.stage = topology.stages().get(stage);
    cycleWindow =
        new CycleWindow(
            metadata, stage, () -> metadata.getVersions().getShards(stage).getLatestShards());
    if (getFeeds().anyMatch(feed -> Cycles.containsFeed(topology, feed))) {
      getFeeds()
          .filter(feed -> !Cycles.containsFeed(topology, feed))
          .forEach(feed -> enteringGroups.add(feed.origin()));
    }
    lastCutNanos = loop.getMonotonicNanos() - CUT_INTERVAL_NANOS;
    if (writer.getNextOffset() == 0) {
      continueFrom(createInitialCut());
    } else {
      lastCutSubscription =
          feeds.subscribe(
              getCutLog(stage).group(),
              0,
              new FeedView.Entries(),
              new long[] {writer.getNextOffset() - 1},
              chunk -> continueFrom((LogEntry.Cut) chunk.entries().getFirst()));
    }
  }

  static LogId getCutLog(int stage) {
    return new LogGroup(LogGroup.Kind.CUTS, stage).getLog(0);
  }

  void scheduleCut() {
    if (isActive && !isCutScheduled) {
      isCutScheduled = true;
      long delayNanos = Math.max(0, lastCutNanos + CUT_INTERVAL_NANOS - loop.getMonotonicNanos());
      loop.schedule(
          Duration.ofNanos(delayNanos),
          () -> {
            isCutScheduled = false;
            if (isActive && !isBlocked()) {
              appendCut();
            }
          });
    }
  }

  /** Takes the offsets that have arrived, as far as the cuts that they yield can be appended. */
  void readInputs() {
    for (boolean hasRead = isActive; hasRead; ) {
      hasRead = false;
      for (int index = 0; index < inputs.size() && !isBlocked(); index++) {
        hasRead |= readChunk(index);
      }
    }
    cycleWindow.requestCredit(network);
    if (isActive && (hasAdvanced || findCoveredStep() > lastStep)) {
      scheduleCut();
    }
  }

  /** Appends no cut for {@code duration}, which replaces any earlier one. */
  void pauseCuts(Duration duration) {
    pauseEndNanos = loop.getMonotonicNanos() + duration.toNanos();
    loop.schedule(duration, this::readInputs);
  }

  void onCycleCredit(int nodeId, SequencerMessages.CycleCredit credit) {
    cycleWindow.addCredit(nodeId, credit);
    readInputs();
  }

  /** Must be called once in each {@link #CREDIT_REQUEST_PERIOD}. */
  void repeatCreditRequest() {
    cycleWindow.onTick(network);
  }

  /** Pauses the sources, reads them to the barrier or resumes them, as the replacement requires. */
  void updateLimits() {
    Replacement replacement = metadata.getReplacement();
    for (FeedInput input : isActive ? inputs : List.<FeedInput>of()) {
      GroupPosition position = input.getTracker().getPosition();
      if (replacement == null
          || !replacement.phase().isSwitching()
          || position.group().kind() != LogGroup.Kind.SOURCE) {
        input.setLimit(null);
      } else if (replacement.phase() == Replacement.Phase.PAUSING) {
        input.setLimit(position.offsets());
      } else {
        input.setLimit(replacement.barrier().getOffsets(position.group()));
      }
    }
    readInputs();
  }

  /** Returns how far the inputs have been read, or null while the last cut is not known. */
  @Nullable PausedCuts findPosition() {
    return isActive
        ? new PausedCuts(
            stageId, inputs.stream().map(input -> input.getTracker().getPosition()).toList())
        : null;
  }

  /** Must be called once in each {@link #INPUT_CHECK_PERIOD}. */
  void checkInputs() {
    boolean hasFailed =
        lastCutSubscription != null
            ? lastCutSubscription.hasUnreachableLog(metadata::isLive)
            : inputs.stream().anyMatch(input -> input.hasUnreachableLog(metadata::isLive));
    hasFailed |= cycleWindow.pollUnreachableShard();
    failedInputCheckCount = hasFailed ? failedInputCheckCount + 1 : 0;
  }

  boolean isInputUnreachable() {
    return failedInputCheckCount >= MAX_FAILED_INPUT_CHECKS;
  }

  void close() {
    isActive = false;
    inputs.forEach(FeedInput::close);
    if (lastCutSubscription != null) {
      lastCutSubscription.close();
      lastCutSubscription = null;
    }
  }

  private LogEntry.Cut createInitialCut() {
    Barrier start = metadata.getVersions().getVersionOfStage(stageId).start();
    return new LogEntry.Cut(
        getFeeds().map(Feed::origin).distinct().map(start::getPosition).toList(),
        stage.stepSources().isEmpty() ? 0 : start.step(),
        List.of());
  }

  private Stream<Feed> getFeeds() {
    return stage.feeds().stream().map(topology.feeds()::get);
  }

  private void continueFrom(LogEntry.Cut cut) {
    close();
    lastPositions = cut.inputs();
    lastStep = cut.step();
    for (GroupPosition position : cut.inputs()) {
      FeedInput input =
          new FeedInput(
              position,
              offsets ->
                  feeds.openReader(
                      position.group(),
                      Feeds.ALL_LOGS,
                      new FeedView.Offsets(),
                      offsets,
                      WINDOW_BYTES,
                      this::readInputs));
      inputs.add(input);
      if (getFeeds().anyMatch(feed -> feed.awaited() && feed.origin().equals(position.group()))) {
        awaitedInputs.add(input.getTracker());
      }
    }
    isActive = true;
    updateLimits();
    scheduleCut();
  }

  /** Cuts follow the steps through a backlog, so that shards can apply each step early. */
  private boolean readChunk(int inputIndex) {
    FeedInput input = inputs.get(inputIndex);
    input.requestSteps(metadata, stage, lastStep);
    input.setReadAhead(true);
    boolean isEntering = enteringGroups.contains(lastPositions.get(inputIndex).group());
    FeedChunk chunk = isEntering && cycleWindow.isFull() ? null : input.pollChunk();
    if (chunk == null) {
      return false;
    }
    GroupPosition last = lastPositions.get(inputIndex);
    if (chunk.ranges().stream()
        .anyMatch(range -> range.fromOffset() > last.getOffset(range.logIndex()))) {
      appendCut();
    }
    if (isEntering) {
      cycleWindow.addChunk(writer.getNextOffset());
    }
    input.getTracker().advance(chunk);
    hasAdvanced = true;
    return true;
  }

  private void appendCut() {
    long step = findCoveredStep();
    if (hasAdvanced || step > lastStep) {
      List<GroupPosition> startPositions = lastPositions;
      lastPositions = inputs.stream().map(input -> input.getTracker().getPosition()).toList();
      List<LogDependency> dependencies = new ArrayList<>();
      for (int index = 0; index < lastPositions.size(); index++) {
        dependencies.addAll(
            cutDependencies.createDependencies(
                startPositions.get(index), lastPositions.get(index)));
      }
      lastStep = step;
      lastCutNanos = loop.getMonotonicNanos();
      hasAdvanced = false;
      writer.append(new LogEntry.Cut(lastPositions, step, dependencies));
    }
  }

  /** Returns the last step whose offsets and markers all lie below the observed positions. */
  private long findCoveredStep() {
    long number = lastStep;
    while (!stage.stepSources().isEmpty() && isCovered(metadata.getStep(number + 1))) {
      number++;
    }
    return number;
  }

  private boolean isCovered(@Nullable SealStep step) {
    return step != null
        && awaitedInputs.stream().allMatch(input -> input.coversStep(step, metadata));
  }

  private boolean isBlocked() {
    return writer.getNextOffset() - writer.getCommittedOffset() >= MAX_UNCOMMITTED_CUTS
        || loop.getMonotonicNanos() < pauseEndNanos;
  }
}
