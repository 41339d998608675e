package io.sealflow.cli.run;

import io.sealflow.cli.run.InputEventTime.Snapshot;
import io.sealflow.client.EarlierDefinition;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerException.Code;
import io.sealflow.client.SendResult;
import io.sealflow.client.SendResult.Refusal;
import io.sealflow.gateway.RecordSender;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.log.EventRules;
import io.sealflow.protocol.metadata.ProducerInputs.Attempt;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the lines of files so that their outcomes depend only on the files and on the stored {@link
 * Input}: it seals by event time at fixed line numbers, never by a timer. When the files are sent
 * again, it computes the outcomes that the producer's log has forgotten.
 */
public final class RepeatableSender implements RecordSender.BatchSender {
  /** The lines between two seals. Stored attempts depend on it. */
  static final int BLOCK_LINE_COUNT = 1 << 16;

  private final Producer producer;
  private final Source source;
  private final Input input;
  private final @Nullable Long maxLatenessMillis;

  /** That of the saved lines that precede the first attempt of these files. */
  private final InputEventTime comparedTime;

  private long block;

  /** Whether the lines may have had other times and outcomes than they are parsed to now. */
  private volatile boolean hasOtherFormats;

  private final InputEventTime eventTime;
  private Snapshot timeBeforeBlock = Snapshot.EMPTY;

  /** As {@link #eventTime}, if changed formats affect no line. It never advances a seal. */
  private final InputEventTime predictedTime;

  private Snapshot predictedTimeBeforeBlock = Snapshot.EMPTY;

  /** Ignores {@code maxLatenessMillis} unless the lines have the time of the source's seal. */
  public RepeatableSender(Producer producer, Input input, @Nullable Long maxLatenessMillis) {
    this.producer = producer;
    source = producer.getSource().omitAssignedField();
    this.input = input;
    this.maxLatenessMillis =
        source.seal() != null && source.seal().isTimed() ? maxLatenessMillis : null;
    comparedTime = new InputEventTime(input, maxLatenessMillis);
    eventTime = new InputEventTime(input, maxLatenessMillis);
    predictedTime = new InputEventTime(input, maxLatenessMillis);
  }

  @Override
  public CompletableFuture<SendResult> sendBatch(long[] sequences, Batch batch) {
    int rowCount = batch.rowCount();
    if (getBlock(sequences[0]) > block) {
      block = getBlock(sequences[0]);
      timeBeforeBlock = eventTime.takeSnapshot();
      predictedTimeBeforeBlock = predictedTime.takeSnapshot().merge(timeBeforeBlock);
      // A failure also fails the events that follow.
      var _ = sealBehind(timeBeforeBlock);
    }
    if (getBlock(sequences[rowCount - 1]) > block) {
      int nextBlockRow =
          IntStream.range(0, rowCount)
              .filter(row -> getBlock(sequences[row]) > block)
              .findFirst()
              .orElseThrow();
      CompletableFuture<SendResult> head =
          sendBatch(Arrays.copyOf(sequences, nextBlockRow), batch.slice(0, nextBlockRow));
      return head.thenCombine(
          sendBatch(
              Arrays.copyOfRange(sequences, nextBlockRow, rowCount),
              batch.slice(nextBlockRow, rowCount)),
          (first, second) -> first.append(second, nextBlockRow));
    }
    EarlierDefinition earlier = producer.findEarlierDefinition(sequences[0]);
    if (earlier != null && earlier.hasOtherFormats()) {
      hasOtherFormats = true;
    }
    observeTimes(sequences, batch);
    Snapshot baseTime = timeBeforeBlock;
    return producer
        .sendParsedBatch(
            sequences, batch, hasOtherFormats ? predictLateRows(sequences, batch) : null)
        .thenApply(
            result -> {
              observeComparedTimes(sequences, batch, result);
              return resolveOutcomes(result, batch, baseTime);
            });
  }

  /**
   * Returns whether the lines so far would seal the same if the input began at the later {@code
   * startMillis}.
   */
  public boolean allowsStartAt(long startMillis) {
    return startMillis < eventTime.getMinIgnoredTime();
  }

  /** Seals the allowed lateness behind all lines, once they have their outcomes. */
  public CompletableFuture<Void> sealInput() {
    eventTime.endInput();
    comparedTime.endInput();
    return sealBehind(eventTime.takeSnapshot().merge(comparedTime.takeSnapshot()));
  }

  private CompletableFuture<Void> sealBehind(Snapshot time) {
    return maxLatenessMillis == null
        ? CompletableFuture.allOf()
        : producer.seal(time.getSealTime(maxLatenessMillis));
  }

  private void observeComparedTimes(long[] sequences, Batch batch, SendResult result) {
    SealSpec seal = source.seal();
    if (seal != null && seal.isTimed() && findAttempt(sequences[0]) == null) {
      BitSet refusedRows = new BitSet();
      result.refusals().forEach(refusal -> refusedRows.set(refusal.row()));
      comparedTime.addTimes(
          seal, batch, row -> !refusedRows.get(row) && findAttempt(sequences[row]) == null);
    }
  }

  private long getBlock(long sequence) {
    return (sequence - input.firstSequence()) / BLOCK_LINE_COUNT;
  }

  /** Counts only the lines that an attempt saves, which the files and the input determine. */
  private void observeTimes(long[] sequences, Batch batch) {
    SealSpec seal = source.seal();
    if (seal != null && seal.isTimed()) {
      eventTime.addTimes(
          seal,
          batch,
          row -> {
            EarlierDefinition earlier = producer.findEarlierDefinition(sequences[row]);
            return (earlier == null || canAdvanceSeal(earlier))
                && isAccepted(seal, earlier, sequences[row], batch, row);
          });
    }
  }

  /** Returns whether {@code row} is valid, and was not sealed at the start of its attempt. */
  private boolean isAccepted(
      SealSpec seal, @Nullable EarlierDefinition earlier, long sequence, Batch batch, int row) {
    Attempt attempt = findAttempt(sequence);
    return EventRules.findViolation(
                earlier == null ? source.schema() : earlier.schema(), batch, row)
            == null
        && (attempt == null
            ? input.attempts().isEmpty()
            : !isSealed(seal, attempt.sealedRegion(), batch, row));
  }

  /**
   * Returns the rows that were late if their lines had the present values, or null without a seal.
   */
  private @Nullable BitSet predictLateRows(long[] sequences, Batch batch) {
    SealSpec seal = source.seal();
    if (seal == null) {
      return null;
    }
    if (seal.isTimed()) {
      predictedTime.addTimes(
          seal,
          batch,
          row ->
              isAccepted(
                  seal,
                  producer.findEarlierDefinition(sequences[row]),
                  sequences[row],
                  batch,
                  row));
    }
    BitSet lateRows = new BitSet();
    IdentityHashMap<Attempt, SealMap> marksByAttempt = new IdentityHashMap<>();
    for (int row = 0; row < batch.rowCount(); row++) {
      Attempt attempt = findAttempt(sequences[row]);
      if (attempt != null) {
        SealMap marks =
            marksByAttempt.computeIfAbsent(
                attempt, _ -> computeMarks(seal, attempt, predictedTimeBeforeBlock));
        lateRows.set(row, isSealed(seal, marks, batch, row));
      }
    }
    return lateRows;
  }

  /** Returns what {@code attempt} had sealed after lines with the event time {@code baseTime}. */
  private static SealMap computeMarks(SealSpec seal, Attempt attempt, Snapshot baseTime) {
    long time = baseTime.getSealTime(attempt);
    if (time == SealMap.OPEN) {
      return attempt.sealedRegion();
    }
    return attempt.sealedRegion().union(seal.roundDown(SealMap.ofAllKeys(time)));
  }

  private static boolean isSealed(SealSpec seal, SealMap marks, Batch batch, int row) {
    return EventRules.findSealedRow(seal, marks, batch::getColumn, row, row + 1) == row;
  }

  private static boolean canAdvanceSeal(EarlierDefinition earlier) {
    return switch (earlier.outcome()) {
      case SAVED -> !earlier.hasOtherTimeFormat();
      case UNKNOWN -> !earlier.hasOtherFormats();
      case NOT_SAVED -> false;
    };
  }

  /** Returns null if {@code sequence} was used before the first attempt of these files. */
  private @Nullable Attempt findAttempt(long sequence) {
    for (Attempt attempt : input.attempts().reversed()) {
      if (attempt.firstSequence() <= sequence) {
        return attempt;
      }
    }
    return null;
  }

  private SendResult resolveOutcomes(SendResult result, Batch batch, Snapshot baseTime) {
    List<Refusal> refusals = new ArrayList<>();
    for (Refusal refusal : result.refusals()) {
      Refusal resolved =
          refusal.code() == Code.OUTCOME_UNKNOWN && !refusal.isConflict() && !hasOtherFormats
              ? resolveOutcome(refusal, batch, baseTime)
              : refusal;
      if (resolved != null) {
        refusals.add(resolved);
      }
    }
    return new SendResult(result.firstSequence(), result.lastSequence(), refusals);
  }

  /** Returns null if the line was saved, and {@code unknown} if no attempt covers it. */
  private @Nullable Refusal resolveOutcome(Refusal unknown, Batch batch, Snapshot baseTime) {
    SealSpec seal = source.seal();
    Attempt attempt = findAttempt(unknown.sequence());
    if (seal == null || attempt == null) {
      return attempt == null ? unknown : null;
    }
    SealMap marks = computeMarks(seal, attempt, baseTime);
    int row = unknown.row();
    return !isSealed(seal, marks, batch, row)
        ? null
        : new Refusal(
            row,
            unknown.sequence(),
            Code.WINDOW_SEALED,
            EventRules.describeSealedRow(source, marks, batch::getColumn, row));
  }
}
