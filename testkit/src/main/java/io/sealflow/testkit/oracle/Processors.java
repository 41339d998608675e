package io.sealflow.testkit.oracle;

import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.testkit.oracle.Processor.Emitter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates the processor of a component, and implements the simple built-ins. */
final class Processors {
  private Processors() {}

  static Processor createProcessor(
      ComponentAnalysis placement, ClassLoader classLoader, Emitter emitter) {
    Function<Emitter, Processor> factory =
        target -> createPlainProcessor(placement, classLoader, target);
    return placement.component().findEventTimeKey() == null
        ? factory.apply(emitter)
        : new EventTimeProcessors(placement.component(), placement.orderBy().getFirst().field())
            .createProcessor(factory, emitter);
  }

  private static Processor createPlainProcessor(
      ComponentAnalysis placement, ClassLoader classLoader, Emitter emitter) {
    Component component = placement.component();
    Schema schema = component.getInputs().getFirst().schema();
    return switch (component) {
      case Component.Filter filter ->
          (_, row) -> {
            if (Interpreter.of(row).isTrue(filter.where())) {
              emitter.emit(0, row);
            }
          };
      case Component.Mapping mapping ->
          (_, row) -> emitter.emit(0, Interpreter.of(row).evaluateFields(mapping.fields()));
      case Component.Union union -> createUnion(union, emitter);
      case Component.Lookup lookup -> createLookup(lookup, schema, emitter);
      case Component.Distinct distinct -> {
        int[] key = Processor.findIndexes(schema, distinct.by());
        yield createFirstOfGroup(key, row -> emitter.emit(0, row.project(key)));
      }
      case Component.Deduplicate deduplicate ->
          createFirstOfGroup(
              Processor.findIndexes(schema, deduplicate.by()), row -> emitter.emit(0, row));
      case Component.Sequence sequence -> {
        int[] key = Processor.findIndexes(schema, sequence.by());
        Map<Tuple, Long> counts = new HashMap<>();
        yield (_, row) ->
            emitter.emit(
                0, row.concatenate(Tuple.of(counts.merge(row.project(key), 1L, Long::sum))));
      }
      case Component.Top top -> createTop(top, Processor.findIndexes(schema, top.by()), emitter);
      case Component.Join join -> new JoinProcessor(join, emitter);
      case Component.Aggregate aggregate ->
          aggregate.sliding() == null
              ? GroupProcessor.createAggregate(aggregate, emitter)
              : new SlidingProcessor(aggregate, emitter);
      case Component.Threshold threshold -> GroupProcessor.createThreshold(threshold, emitter);
      case Component.Custom custom ->
          new CustomProcessor(custom, placement.timerRules(), classLoader, emitter);
    };
  }

  private static Processor createUnion(Component.Union union, Emitter emitter) {
    List<String> names = union.getOutputs().getFirst().schema().getNames();
    List<int[]> indexes =
        union.getInputs().stream()
            .map(input -> Processor.findIndexes(input.schema(), names))
            .toList();
    List<Field> fields = union.getOutputs().getFirst().schema().fields();
    return (input, row) -> {
      Tuple output = row.project(indexes.get(input));
      for (int index = 0; index < fields.size(); index++) {
        if (output.get(index) instanceof Long value) {
          Times.checkRange(fields.get(index).type(), value);
        }
      }
      emitter.emit(0, output);
    };
  }

  private static Processor createLookup(Component.Lookup lookup, Schema schema, Emitter emitter) {
    int[] tableKey = Processor.findIndexes(lookup.table().schema(), lookup.on());
    int[] tableValues = Processor.findOtherIndexes(lookup.table().schema(), lookup.on());
    Map<Tuple, Tuple> table = new HashMap<>();
    for (List<@Nullable Object> values : lookup.table().rows()) {
      Tuple row = Tuple.copyOf(values);
      table.put(row.project(tableKey), row.project(tableValues));
    }
    UnaryOperator<Tuple> key =
        Times.createKeyReader(List.of(schema, lookup.table().schema()), 0, lookup.on());
    Tuple nulls = Tuple.of(new Object[tableValues.length]);
    return (_, row) -> emitter.emit(0, row.concatenate(table.getOrDefault(key.apply(row), nulls)));
  }

  private static Processor createFirstOfGroup(int[] key, Consumer<Tuple> action) {
    Set<Tuple> seenKeys = new HashSet<>();
    return (_, row) -> {
      if (seenKeys.add(row.project(key))) {
        action.accept(row);
      }
    };
  }

  private static Processor createTop(Component.Top top, int[] key, Emitter emitter) {
    Signature signature = top.signature();
    Comparator<InputRecord> order =
        CanonicalOrder.createComparator(signature, signature.orderBy(), List.of());
    Map<Tuple, List<InputRecord>> groups = new LinkedHashMap<>();
    return new Processor() {
      @Override
      public void processRecord(int input, Tuple row) {
        groups
            .computeIfAbsent(row.project(key), _ -> new ArrayList<>())
            .add(new InputRecord(0, row));
      }

      @Override
      public void closePartitions() {
        for (List<InputRecord> group : groups.values()) {
          group.sort(order);
          for (int index = 0; index < Math.min(top.limit(), group.size()); index++) {
            emitter.emit(0, group.get(index).values().concatenate(Tuple.of(index + 1L)));
          }
        }
      }
    };
  }
}
