package io.sealflow.engine.local;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.StageShards;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the feeds of one shard in a random order, and applies each step once it has read up to it.
 * The replicas of an ordered shard share one reader, which takes the part of the sequencer.
 */
final class LocalReader {
  /** The progress in one log. A source's entries are read in any order, as if from many logs. */
  private static final class Cursor {
    final int feed;
    final LogId log;
    final BitSet readOffsets = new BitSet();
    long completedStep;

    Cursor(int feed, LogId log) {
      this.feed = feed;
      this.log = log;
    }
  }

  private final Topology topology;
  private final Stage stage;
  private final int shard;
  private final LocalLogs logs;
  private final List<LocalReplica> replicas;
  private final List<Cursor> cursors = new ArrayList<>();
  private int nextStepIndex;

  LocalReader(
      Topology topology, Stage stage, int shard, LocalLogs logs, List<LocalReplica> replicas) {
    this.topology = topology;
    this.stage = stage;
    this.shard = shard;
    this.logs = logs;
    this.replicas = replicas;
    for (int feed : stage.feeds()) {
      LogGroup origin = topology.feeds().get(feed).origin();
      for (int log = 0; log < getLogCount(origin); log++) {
        if (stage.readsLog(shard, log)) {
          cursors.add(new Cursor(feed, origin.getLog(log)));
        }
      }
    }
  }

  /** Reads some entries or applies a step; returns false if there is nothing to do. */
  boolean advance(RandomGenerator random, double restartProbability) {
    List<Cursor> unread = cursors.stream().filter(this::hasUnreadEntries).toList();
    SealStep step = findReadyStep();
    if (step != null && (unread.isEmpty() || random.nextBoolean())) {
      nextStepIndex++;
      replicas.forEach(replica -> replica.applyStep(step));
    } else if (!unread.isEmpty()) {
      readEntries(unread.get(random.nextInt(unread.size())), random);
    } else {
      return false;
    }
    for (LocalReplica replica : replicas) {
      if (random.nextDouble() < restartProbability) {
        replica.restart();
      }
    }
    return true;
  }

  private boolean hasUnreadEntries(Cursor cursor) {
    return cursor.readOffsets.nextClearBit(0) < logs.getEntries(cursor.log).size();
  }

  private void readEntries(Cursor cursor, RandomGenerator random) {
    List<LogEntry> entries = new ArrayList<>();
    List<LogEntry> log = logs.getEntries(cursor.log);
    int window = cursor.log.group().kind() == LogGroup.Kind.SOURCE ? 8 : 1;
    for (int count = random.nextInt(1, 4); count > 0 && hasUnreadEntries(cursor); count--) {
      int first = cursor.readOffsets.nextClearBit(0);
      int offset = cursor.readOffsets.nextClearBit(first + random.nextInt(window));
      offset = offset < log.size() ? offset : first;
      cursor.readOffsets.set(offset);
      entries.add(log.get(offset));
      if (log.get(offset) instanceof LogEntry.StepComplete marker) {
        cursor.completedStep = marker.step();
      }
    }
    Batch rows = logs.evaluateFeed(cursor.feed, shard, entries);
    replicas.forEach(
        each -> each.applyRows(cursor.feed, rows, random.nextInt(rows.rowCount() + 1)));
  }

  private @Nullable SealStep findReadyStep() {
    List<SealStep> steps = logs.getSteps();
    while (nextStepIndex < steps.size() && !stage.needsStep(steps.get(nextStepIndex))) {
      nextStepIndex++;
    }
    if (nextStepIndex == steps.size()) {
      return null;
    }
    SealStep step = steps.get(nextStepIndex);
    return stage.feeds().stream()
            .filter(feed -> topology.feeds().get(feed).awaited())
            .allMatch(feed -> coversStep(getPosition(feed), step))
        ? step
        : null;
  }

  /** The logs that the shard does not read count as having every marker. */
  private GroupPosition getPosition(int feed) {
    LogGroup origin = topology.feeds().get(feed).origin();
    long[] offsets = new long[getLogCount(origin)];
    long[] completedSteps = new long[offsets.length];
    Arrays.fill(completedSteps, Long.MAX_VALUE);
    for (Cursor cursor : cursors) {
      if (cursor.feed == feed) {
        offsets[cursor.log.index()] = cursor.readOffsets.nextClearBit(0);
        completedSteps[cursor.log.index()] = cursor.completedStep;
      }
    }
    return new GroupPosition(origin, offsets, completedSteps);
  }

  private boolean coversStep(GroupPosition position, SealStep step) {
    LogGroup origin = position.group();
    return origin.kind() == LogGroup.Kind.SOURCE
        ? position.hasReached(step.getOffsets(origin.index()))
        : new StageShards(getWriter(origin), List.of()).coversStep(position, step);
  }

  private int getLogCount(LogGroup origin) {
    return origin.kind() == LogGroup.Kind.SOURCE ? 1 : getWriter(origin).shardCount();
  }

  private Stage getWriter(LogGroup output) {
    return topology.stages().get(topology.outputs().get(output.index()).stage());
  }
}
