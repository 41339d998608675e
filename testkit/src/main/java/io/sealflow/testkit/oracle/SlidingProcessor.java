package io.sealflow.testkit.oracle;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.SlidingWindow;
import io.sealflow.model.expression.Expression;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A sliding aggregate, which adds each record to every window that contains it. */
final class SlidingProcessor implements Processor {
  private record Window(Tuple key, BigInteger start) {}

  private record Group(Tuple firstRow, GroupAggregates aggregates) {}

  private final Component.Aggregate component;
  private final SlidingWindow sliding;
  private final Emitter emitter;
  private final Schema schema;
  private final List<Expression.Aggregate> aggregates;
  private final Map<Window, Group> groups = new LinkedHashMap<>();

  SlidingProcessor(Component.Aggregate component, Emitter emitter) {
    this.component = component;
    this.emitter = emitter;
    sliding = Objects.requireNonNull(component.sliding());
    schema = component.getInputs().getFirst().schema();
    aggregates = GroupAggregates.listAggregates(component);
  }

  @Override
  public void processRecord(int input, Tuple row) {
    Tuple key = row.project(Processor.findIndexes(schema, component.by()));
    BigInteger time = BigInteger.valueOf(row.getLong(schema.requireIndex(sliding.timeField())));
    BigInteger every = BigInteger.valueOf(sliding.everyMillis());
    BigInteger lastStart = time.subtract(time.mod(every));
    BigInteger firstStart = lastStart.add(every).subtract(BigInteger.valueOf(sliding.sizeMillis()));
    if (firstStart.bitLength() >= Long.SIZE || getEnd(lastStart).bitLength() >= Long.SIZE) {
      throw new ArithmeticException("a window of the time " + time + " exceeds 64 bits");
    }
    Tuple arguments = GroupAggregates.evaluateArguments(aggregates, row);
    for (BigInteger start = lastStart;
        getEnd(start).compareTo(time) > 0;
        start = start.subtract(every)) {
      groups
          .computeIfAbsent(
              new Window(key, start), _ -> new Group(row, new GroupAggregates(aggregates)))
          .aggregates()
          .addArguments(arguments);
    }
  }

  @Override
  public void closePartitions() {
    // A later component may reuse this order.
    groups.entrySet().stream()
        .sorted(Map.Entry.comparingByKey(Comparator.comparing(Window::start)))
        .forEach(
            entry ->
                emitter.runGuarded(
                    entry.getKey().key(), () -> emitWindow(entry.getKey(), entry.getValue())));
  }

  private void emitWindow(Window window, Group group) {
    Tuple result =
        window
            .key()
            .concatenate(
                Tuple.of(window.start().longValueExact(), getEnd(window.start()).longValueExact()))
            .concatenate(
                group
                    .aggregates()
                    .createInterpreter(group.firstRow())
                    .evaluateFields(component.compute()));
    Expression having = component.having();
    if (having == null || Interpreter.of(result).isTrue(having)) {
      emitter.emit(0, result);
    }
  }

  private BigInteger getEnd(BigInteger start) {
    return start.add(BigInteger.valueOf(sliding.sizeMillis()));
  }
}
