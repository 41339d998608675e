package io.sealflow.testkit.oracle;

import static java.util.Objects.requireNonNull;

import io.sealflow.model.AggregateTiming;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expression;
import io.sealflow.testkit.oracle.Processor.Emitter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings {@code ttl}, {@code every}, {@code rolling} and {@code session}, on records in time
 * order.
 */
record EventTimeProcessors(Component component, String timeField) {
  /** A record of a rolling window or a session, with the arguments of its aggregates. */
  private record Member(Instant time, Tuple row, Tuple arguments) {}

  /** The processor of one key since its last expiry. */
  private record Lifetime(Processor processor, Instant lastTime) {}

  /** Returns the processor of the component; {@code factory} creates one without these settings. */
  Processor createProcessor(Function<Emitter, Processor> factory, Emitter emitter) {
    AggregateTiming timing = component.timing();
    if (timing.hasSessions()) {
      return new Sessions(this, (Component.Aggregate) component, emitter);
    }
    Function<Emitter, Processor> results =
        target -> {
          if (timing.isRolling()) {
            return createRolling((Component.Aggregate) component, target);
          }
          return component.signature().ttlMillis() > 0
              ? createExpiring(() -> factory.apply(target))
              : factory.apply(target);
        };
    return timing.isPeriodic() ? new Periods(this, results, emitter) : results.apply(emitter);
  }

  private Processor createExpiring(Supplier<Processor> factory) {
    Signature signature = component.signature();
    Map<Tuple, Lifetime> lifetimes = new HashMap<>();
    return (input, row) -> {
      Tuple key = getKey(input, row);
      Instant time = getTime(input, row);
      Lifetime last = lifetimes.get(key);
      Processor processor =
          last != null && time.isBefore(last.lastTime.plusMillis(signature.ttlMillis()))
              ? last.processor
              : factory.get();
      if (signature.getWriters().contains(signature.inputs().get(input))) {
        lifetimes.put(key, new Lifetime(processor, time));
      }
      processor.processRecord(input, row);
    };
  }

  /** Computes each result anew from the records of its window. */
  private Processor createRolling(Component.Aggregate aggregate, Emitter emitter) {
    Map<Tuple, List<Member>> windows = new HashMap<>();
    return (_, row) -> {
      Member current = createMember(aggregate, row);
      List<Member> window = windows.computeIfAbsent(getKey(0, row), _ -> new ArrayList<>());
      window.add(current);
      window.removeIf(
          member ->
              !member.time.plusMillis(aggregate.timing().rollingMillis()).isAfter(current.time));
      emitter.emitResult(row, () -> computeResult(aggregate, window, Tuple.of()));
    };
  }

  private Member createMember(Component.Aggregate aggregate, Tuple row) {
    return new Member(
        getTime(0, row),
        row,
        GroupAggregates.evaluateArguments(GroupAggregates.listAggregates(aggregate), row));
  }

  private @Nullable Tuple computeResult(
      Component.Aggregate aggregate, List<Member> members, Tuple bounds) {
    var aggregates =
        new GroupAggregates(
            GroupAggregates.listAggregates(aggregate), aggregate.timing().isRolling());
    members.forEach(member -> aggregates.addArguments(member.arguments));
    Tuple row = members.getLast().row;
    Tuple result =
        getKey(0, row)
            .concatenate(bounds)
            .concatenate(aggregates.createInterpreter(row).evaluateFields(aggregate.compute()));
    Expression having = aggregate.having();
    return having == null || Interpreter.of(result).isTrue(having) ? result : null;
  }

  private Tuple getKey(int input, Tuple row) {
    return readFields(input, row, component.signature().getEffectiveGate());
  }

  private Instant getTime(int input, Tuple row) {
    return Times.convertToInstant(
        requireNonNull(readFields(input, row, List.of(timeField)).get(0)));
  }

  private Tuple readFields(int input, Tuple row, List<String> fields) {
    return Times.createKeyReader(component.signature().getInputSchemas(), input, fields).apply(row);
  }

  /** Collects all records, and divides those of each key at their gaps. */
  private static final class Sessions implements Processor {
    private final EventTimeProcessors owner;
    private final Component.Aggregate aggregate;
    private final Emitter emitter;
    private final Map<Tuple, List<Member>> lastSessions = new HashMap<>();
    private final List<List<Member>> sessions = new ArrayList<>();

    Sessions(EventTimeProcessors owner, Component.Aggregate aggregate, Emitter emitter) {
      this.owner = owner;
      this.aggregate = aggregate;
      this.emitter = emitter;
    }

    @Override
    public void processRecord(int input, Tuple row) {
      Member member = owner.createMember(aggregate, row);
      List<Member> session = lastSessions.get(owner.getKey(0, row));
      if (session == null || !member.time.isBefore(getEnd(session))) {
        session = new ArrayList<>();
        sessions.add(session);
        lastSessions.put(owner.getKey(0, row), session);
      }
      session.add(member);
    }

    @Override
    public void closePartitions() {
      for (List<Member> session : sessions) {
        Tuple row = session.getFirst().row;
        Supplier<@Nullable Tuple> result =
            () ->
                owner.computeResult(
                    aggregate,
                    session,
                    Tuple.of(
                        Times.createFromInstant(session.getFirst().time),
                        Times.createFromInstant(getEnd(session))));
        emitter.runGuarded(owner.getKey(0, row), () -> emitter.emitResult(row, result));
      }
    }

    private Instant getEnd(List<Member> session) {
      return session.getLast().time.plusMillis(aggregate.timing().sessionGapMillis());
    }
  }

  /** Keeps the outcome of the last record of each key and period. */
  private static final class Periods implements Processor, Emitter {
    private final EventTimeProcessors owner;
    private final Emitter emitter;
    private final Processor processor;
    private final Map<Tuple, Runnable> outcomes = new LinkedHashMap<>();

    Periods(EventTimeProcessors owner, Function<Emitter, Processor> factory, Emitter emitter) {
      this.owner = owner;
      this.emitter = emitter;
      processor = factory.apply(this);
    }

    @Override
    public void processRecord(int input, Tuple row) {
      processor.processRecord(input, row);
    }

    @Override
    public void emitResult(Tuple record, Supplier<@Nullable Tuple> result) {
      Tuple key = owner.getKey(0, record);
      long period =
          Math.floorDiv(
              owner.getTime(0, record).toEpochMilli(), owner.component.timing().everyMillis());
      Runnable outcome;
      try {
        Tuple row = result.get();
        outcome = () -> emitter.emitResult(record, () -> row);
      } catch (RuntimeException failure) {
        outcome =
            () ->
                emitter.runGuarded(
                    key,
                    () -> {
                      throw failure;
                    });
      }
      outcomes.put(key.concatenate(Tuple.of(period)), outcome);
    }

    @Override
    public void closePartitions() {
      outcomes.values().forEach(Runnable::run);
    }

    @Override
    public void emit(int output, Tuple row) {
      throw new AssertionError("a running aggregate emits only results");
    }

    @Override
    public void runGuarded(Tuple input, Runnable action) {
      emitter.runGuarded(input, action);
    }
  }
}
