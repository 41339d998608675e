package io.sealflow.controller.log;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Replica;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.log.WrittenLog.Status;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Computes the successors of a log's record. A segment's number is the version that added it. */
final class LogTransitions {
  private LogTransitions() {}

  /** Admits a writer to a closed log; {@code floor} is sealed from the start. */
  static WrittenLog openLog(WrittenLog log, long writerId, List<Replica> replicas, SealMap floor) {
    List<Segment> segments = new ArrayList<>(log.segments());
    long epoch = log.epoch() + 1;
    segments.add(new Segment(log.version() + 1, epoch, log.baseOffset(), Segment.NO_END, replicas));
    return new WrittenLog(
        log.id(),
        log.version() + 1,
        epoch,
        Status.OPEN,
        writerId,
        segments,
        log.baseOffset(),
        log.baseState().addMarks(floor));
  }

  /** Ends the open segment and starts one with the same writer and epoch. */
  static WrittenLog rollLog(
      WrittenLog log, long endOffset, ProducerState endState, List<Replica> replicas) {
    List<Segment> segments = endOpenSegment(log, endOffset);
    segments.add(new Segment(log.version() + 1, log.epoch(), endOffset, Segment.NO_END, replicas));
    return createSuccessor(log, log.epoch(), Status.OPEN, segments, endOffset, endState);
  }

  static WrittenLog startRecovery(WrittenLog log) {
    return createSuccessor(
        log, log.epoch() + 1, Status.RECOVERING, log.segments(), log.baseOffset(), log.baseState());
  }

  static WrittenLog closeLog(WrittenLog log, long endOffset, ProducerState endState) {
    return createSuccessor(
        log, log.epoch(), Status.CLOSED, endOpenSegment(log, endOffset), endOffset, endState);
  }

  /** Replaces the lost entries of a closed segment with a segment of empty entries. */
  static WrittenLog replaceLostEntries(WrittenLog log, LogRecovery.Loss loss) {
    Segment damaged = Objects.requireNonNull(log.findSegment(loss.startOffset()));
    List<Segment> parts =
        Stream.of(
                new Segment(
                    damaged.number(),
                    damaged.epoch(),
                    damaged.startOffset(),
                    loss.startOffset(),
                    damaged.replicas()),
                new Segment(
                    log.version() + 1,
                    WrittenLog.LOST_EPOCH,
                    loss.startOffset(),
                    loss.endOffset(),
                    damaged.replicas()),
                new Segment(
                    log.version() + 2,
                    damaged.epoch(),
                    loss.endOffset(),
                    damaged.endOffset(),
                    damaged.replicas()))
            .filter(part -> part.startOffset() < part.endOffset())
            .toList();
    List<Segment> segments =
        log.segments().stream()
            .flatMap(segment -> segment.equals(damaged) ? parts.stream() : Stream.of(segment))
            .toList();
    return new WrittenLog(
        log.id(),
        log.version() + 2,
        log.epoch(),
        log.status(),
        log.writerId(),
        segments,
        log.baseOffset(),
        log.baseState());
  }

  /**
   * Closes the log with a segment of empty entries in place of the lost ones. A producer's log
   * stays closed, because its last sequence numbers and marks are unknown.
   */
  static WrittenLog closeLogWithLoss(WrittenLog log, LogRecovery.Loss loss) {
    List<Segment> segments = endOpenSegment(log, loss.startOffset());
    segments.add(
        new Segment(
            log.version() + 1,
            WrittenLog.LOST_EPOCH,
            loss.startOffset(),
            loss.endOffset(),
            log.segments().getLast().replicas()));
    long epoch =
        log.id().group().kind() == LogGroup.Kind.SOURCE ? WrittenLog.LOST_EPOCH : log.epoch();
    return createSuccessor(log, epoch, Status.CLOSED, segments, loss.endOffset(), loss.state());
  }

  static WrittenLog replaceSegments(WrittenLog log, List<Segment> segments) {
    return createSuccessor(
        log, log.epoch(), log.status(), segments, log.baseOffset(), log.baseState());
  }

  /** Changes a successor that is not yet committed, and so keeps its version. */
  static WrittenLog replaceBaseState(WrittenLog log, ProducerState baseState) {
    return new WrittenLog(
        log.id(),
        log.version(),
        log.epoch(),
        log.status(),
        log.writerId(),
        log.segments(),
        log.baseOffset(),
        baseState);
  }

  private static List<Segment> endOpenSegment(WrittenLog log, long endOffset) {
    List<Segment> segments = new ArrayList<>(log.segments());
    Segment open = segments.removeLast();
    if (endOffset > open.startOffset()) {
      segments.add(
          new Segment(open.number(), open.epoch(), open.startOffset(), endOffset, open.replicas()));
    }
    return segments;
  }

  private static WrittenLog createSuccessor(
      WrittenLog log,
      long epoch,
      Status status,
      List<Segment> segments,
      long baseOffset,
      ProducerState baseState) {
    return new WrittenLog(
        log.id(),
        log.version() + 1,
        epoch,
        status,
        log.writerId(),
        segments,
        baseOffset,
        baseState);
  }
}
