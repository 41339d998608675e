package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Topology;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a seal step which releases output needs entries that no pass has covered. A server
 * with a long period then makes an early pass, so the latency of sealed output does not depend on
 * the number of its readers (journal/width.md).
 */
final class ReleaseTrigger {
  private static final class LogState {
    /** The committed offset at the last pass. */
    long passOffset;

    /** The committed offset below which {@link #markerStep} was last looked up. */
    long examinedOffset;

    long markerStep;

    /** The value of {@link #markerStep} at the last pass. */
    long passMarkerStep;
  }

  private final ClusterMetadata metadata;
  private final CommittedLogs logs;
  private final TickBudget budget = new TickBudget();

  // By source: the closure after the last step, and after the last one that released output.
  private final Map<Integer, SourceClosure> closures = new HashMap<>();
  private final Map<Integer, SourceClosure> releases = new HashMap<>();

  private Map<LogId, LogState> servedLogs = Map.of();

  ReleaseTrigger(ClusterMetadata metadata, CommittedLogs logs) {
    this.metadata = metadata;
    this.logs = logs;
  }

  /** Returns whether {@code change} has a step that can release output. */
  boolean recordChange(MetadataChange change) {
    Topology topology = metadata.getTopology();
    if (!change.hasNewSteps() || topology == null) {
      return false;
    }
    boolean hasRelease = false;
    for (int source = 0; source < topology.sources().size(); source++) {
      SealSpec seal = topology.sources().get(source).seal();
      SourceClosure closure = metadata.getClosure(source);
      SourceClosure previous = closures.put(source, closure);
      if (seal != null && mayRelease(seal, previous, closure)) {
        releases.put(source, closure);
        hasRelease = true;
      }
    }
    return hasRelease;
  }

  /** Returns whether the readers of {@code log} may include a prompt stage or its consumers. */
  boolean isPrompt(LogId log) {
    Topology topology = metadata.getTopology();
    int index = log.group().index();
    if (topology == null || index < 0) {
      return false;
    }
    return switch (log.group().kind()) {
      case SOURCE ->
          index < topology.sources().size() && topology.sources().get(index).hasMinorSteps();
      case OUTPUT ->
          index < topology.outputs().size()
              && topology.stages().get(topology.outputs().get(index).stage()).isPrompt();
      default -> false;
    };
  }

  void setStreams(List<ServedStream> streams) {
    Map<LogId, LogState> states = new LinkedHashMap<>();
    for (ServedStream stream : streams) {
      Positions positions = stream.getPositions();
      if (stream.getView() instanceof FeedView.Rows) {
        for (int logIndex : positions.logIndexes()) {
          states.computeIfAbsent(
              positions.group().getLog(logIndex),
              log -> Objects.requireNonNullElseGet(servedLogs.get(log), LogState::new));
        }
      }
    }
    servedLogs = states;
  }

  /**
   * Returns whether the last releasing step needs entries from {@code start} on. The pass of that
   * step has missed a stream that opens there, as after a roll.
   */
  boolean isAwaited(Positions start) {
    SourceClosure release =
        start.group().kind() == LogGroup.Kind.SOURCE ? releases.get(start.group().index()) : null;
    return release != null
        && IntStream.range(0, start.offsets().length)
            .anyMatch(slot -> start.offsets()[slot] < release.getOffset(start.logIndexes()[slot]));
  }

  /** Records that a pass covers the entries that are committed now. */
  void recordPass() {
    servedLogs.forEach(
        (log, state) -> {
          state.passOffset = logs.getCommittedOffset(log);
          state.passMarkerStep = state.markerStep;
        });
  }

  /**
   * Returns whether an early pass is due, of which there is one in each prompt interval at most.
   *
   * @param requiresAllLogs whether to wait while this node does not know that all offsets of a step
   *     are committed
   */
  boolean tryAcquirePass(long tick, FrameIntervals intervals, boolean requiresAllLogs) {
    boolean isDue = false;
    for (Map.Entry<LogId, LogState> entry : servedLogs.entrySet()) {
      LogId log = entry.getKey();
      if (log.group().kind() != LogGroup.Kind.SOURCE) {
        isDue |= hasUnsentMarker(log, entry.getValue());
        continue;
      }
      SourceClosure release = releases.get(log.group().index());
      long requiredOffset = release == null ? 0 : release.getOffset(log.index());
      if (requiredOffset > entry.getValue().passOffset) {
        if (logs.getCommittedOffset(log) >= requiredOffset) {
          isDue = true;
        } else if (requiresAllLogs) {
          return false;
        }
      }
    }
    return isDue && tryAcquireBudget(tick, intervals);
  }

  /** With few readers, the leader's interval between minor steps is the only limit. */
  boolean tryAcquireBudget(long tick, FrameIntervals intervals) {
    Topology topology = metadata.getTopology();
    return (intervals.promptTicks() == 1 && topology != null && topology.hasMinorSteps())
        || budget.tryAcquire(tick, intervals.promptTicks());
  }

  /** A comparison of large regions would be slow, and any advance of one may release output. */
  private static boolean mayRelease(
      SealSpec seal, @Nullable SourceClosure previous, SourceClosure closure) {
    return previous == null
        || (closure.lastStep() > previous.lastStep()
            && (!previous.region().isUniform()
                || !closure.region().isUniform()
                || seal.mayReleaseOutput(previous.region(), closure.region())));
  }

  /** Examines only the last entry, because a stage in mode SEAL ends each step with its marker. */
  private boolean hasUnsentMarker(LogId log, LogState state) {
    long releaseStep = findReleaseStep(log.group());
    if (state.passMarkerStep >= releaseStep) {
      return false;
    }
    long committedOffset = logs.getCommittedOffset(log);
    if (committedOffset > state.examinedOffset) {
      state.examinedOffset = committedOffset;
      if (logs.readCommitted(log, committedOffset - 1) instanceof LogEntry.StepComplete marker) {
        state.markerStep = marker.step();
      }
    }
    return state.markerStep >= releaseStep && committedOffset > state.passOffset;
  }

  /** Returns the last releasing step for which the logs of {@code group} get a marker, or 0. */
  private long findReleaseStep(LogGroup group) {
    Topology topology = metadata.getTopology();
    if (topology == null || group.kind() != LogGroup.Kind.OUTPUT) {
      return 0;
    }
    Output output = topology.outputs().get(group.index());
    return output.marksSteps()
        ? topology.stages().get(output.stage()).stepSources().stream()
            .map(releases::get)
            .filter(Objects::nonNull)
            .mapToLong(SourceClosure::lastStep)
            .max()
            .orElse(0)
        : 0;
  }
}
