package io.sealflow.testkit.oracle;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Component.JoinKind;
import io.sealflow.model.JoinInterval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The four kinds of join, on records in the given order. */
final class JoinProcessor implements Processor {
  private static final int INTERVALS_PER_BUCKET = 5;

  private final Component.Join join;
  private final JoinKind kind;
  private final Emitter emitter;
  private final UnaryOperator<Tuple> leftKey;
  private final UnaryOperator<Tuple> rightKey;
  private final int[] rightValues;
  private final Map<Tuple, List<Tuple>> leftRows = new HashMap<>();
  private final Map<Tuple, List<Tuple>> rightRows = new HashMap<>();

  JoinProcessor(Component.Join join, Emitter emitter) {
    this.emitter = emitter;
    this.join = join;
    kind = join.kind();
    Schema rightSchema = join.getInputs().get(1).schema();
    leftKey = Times.createKeyReader(join.signature().getInputSchemas(), 0, join.on());
    rightKey = Times.createKeyReader(join.signature().getInputSchemas(), 1, join.on());
    rightValues = Processor.findOtherIndexes(rightSchema, join.on());
  }

  @Override
  public void processRecord(int input, Tuple row) {
    if (input == 0) {
      processLeft(leftKey.apply(row), row);
    } else {
      processRight(rightKey.apply(row), row);
    }
  }

  private void processLeft(Tuple key, Tuple left) {
    List<Tuple> matches =
        rightRows.getOrDefault(key, List.of()).stream()
            .filter(right -> isInInterval(left, right))
            .sorted(Comparator.comparingLong(right -> getBucket(1, right)))
            .toList();
    if (kind == JoinKind.ANTI) {
      if (matches.isEmpty()) {
        emitter.emit(0, left);
      }
      return;
    }
    matches.forEach(right -> emitPair(left, right));
    if (kind == JoinKind.INNER) {
      leftRows.computeIfAbsent(key, _ -> new ArrayList<>()).add(left);
    } else if (matches.isEmpty()) {
      emitter.emit(0, left.concatenate(Tuple.of(new Object[rightValues.length])));
    }
  }

  private void processRight(Tuple key, Tuple right) {
    if (key.hasNull()) {
      return;
    }
    List<Tuple> stored = rightRows.computeIfAbsent(key, _ -> new ArrayList<>());
    if (kind == JoinKind.LATEST) {
      stored.clear();
    }
    stored.add(right);
    leftRows.getOrDefault(key, List.of()).stream()
        .filter(left -> isInInterval(left, right))
        .sorted(Comparator.comparingLong(left -> getBucket(0, left)))
        .forEach(left -> emitPair(left, right));
  }

  private void emitPair(Tuple left, Tuple right) {
    emitter.emit(0, left.concatenate(right.project(rightValues)));
  }

  /** An interval join emits the matches of a record by bucket of time, and then by arrival. */
  private long getBucket(int input, Tuple match) {
    JoinInterval interval = join.interval();
    if (interval == null) {
      return 0;
    }
    int timeIndex = join.getInputs().get(input).schema().requireIndex(interval.getTimeField(input));
    long bucketMillis = INTERVALS_PER_BUCKET * (interval.toMillis() - interval.fromMillis()) + 1;
    return Math.floorDiv(match.getLong(timeIndex), bucketMillis);
  }

  private boolean isInInterval(Tuple left, Tuple right) {
    JoinInterval interval = join.interval();
    if (interval == null) {
      return true;
    }
    List<Schema> schemas = join.signature().getInputSchemas();
    int leftIndex = schemas.getFirst().requireIndex(interval.leftField());
    int rightIndex = schemas.getLast().requireIndex(interval.rightField());
    boolean isExact =
        schemas.getFirst().getField(leftIndex).type()
            == schemas.getLast().getField(rightIndex).type();
    Object leftTime = isExact ? left.get(leftIndex) : Times.roundDown(left.get(leftIndex));
    Object rightTime = isExact ? right.get(rightIndex) : Times.roundDown(right.get(rightIndex));
    if (leftTime == null || rightTime == null) {
      return false;
    }
    Duration distance =
        Duration.between(Times.convertToInstant(leftTime), Times.convertToInstant(rightTime));
    return distance.compareTo(Duration.ofMillis(interval.fromMillis())) >= 0
        && distance.compareTo(Duration.ofMillis(interval.toMillis())) <= 0;
  }
}
