package io.sealflow.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.model.load.PipelineFiles;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A random, editable graph of stateless built-ins between waiting records and two readers. */
final class RandomBuiltIns {
  private static final List<String> ORIGINS = List.of("unique", "unique", "firsts");
  private static final String PIPELINE =
      """
      components:
        rows: {type: map, input: events, select: {key: key, hour: hour, value: value, fee: value %% 3}}
        unique: {type: deduplicate, input: rows, by: [key, hour]}
        firsts: {type: deduplicate, input: rows, by: [key, hour, fee]}
        direct: {type: union, inputs: [%s, %s]}
        holds: {type: threshold, input: %s, by: [key, hour], %s}
        charges: {type: map, input: holds, add: {rate: %d}}
      %s
      sinks: [direct, charges]
      """;

  private enum Kind {
    FILTER,
    MAP,
    UNION,
    LOOKUP
  }

  private static final class Node {
    Kind kind = Kind.MAP;
    String name = "";
    String expression = "";
    boolean isOrdered;
    final List<String> inputs = new ArrayList<>();
  }

  private final Random random;
  private final boolean canFail;

  /** Whether the threshold is placed {@code none}, so that its results have no earlier version. */
  private final boolean isConfluent;

  /** In topological order. */
  private final List<Node> nodes = new ArrayList<>();

  private final List<String> readerInputs = new ArrayList<>();
  private int nameCount;
  private int readerConstant = 1;

  RandomBuiltIns(Random random, boolean canFail) {
    this.random = random;
    this.canFail = canFail;
    isConfluent = random.nextBoolean();
    for (int index = 0; index < 5; index++) {
      nodes.add(createNode(index));
    }
    for (int index = 0; index < 3; index++) {
      readerInputs.add(chooseInput(nodes.size()));
    }
    // Only the sink reads this one, so that the placement of the threshold stays the same.
    Node last = createNode(nodes.size());
    last.isOrdered = random.nextInt(4) == 0;
    nodes.add(last);
    readerInputs.set(0, last.name);
  }

  void applyEdit() {
    int index = random.nextInt(nodes.size());
    Node node = nodes.get(index);
    switch (random.nextInt(9)) {
      case 0, 1 -> node.expression = createExpression(node.kind);
      case 2 -> {
        Node other = choose(nodes.stream().filter(each -> each.kind == node.kind).toList());
        String expression = other.expression;
        other.expression = node.expression;
        node.expression = expression;
      }
      case 3 -> {
        String name = "node" + nameCount++;
        redirectReaders(node.name, name);
        node.name = name;
      }
      case 4 -> {
        Node added = createNode(index + 1);
        added.inputs.set(0, node.name);
        redirectReaders(node.name, added.name);
        nodes.add(index + 1, added);
      }
      case 5 -> {
        if (nodes.size() > 1) {
          redirectReaders(nodes.remove(index).name, node.inputs.getFirst());
        }
      }
      case 6 -> node.inputs.set(0, chooseInput(index));
      case 7 -> Collections.reverse(node.inputs);
      default -> readerInputs.set(random.nextInt(3), chooseInput(nodes.size()));
    }
    readerConstant = 1 + random.nextInt(6);
  }

  Bundle createBundle() {
    StringBuilder text = new StringBuilder();
    Map<String, byte[]> tables = new HashMap<>();
    for (Node node : nodes) {
      String input = node.inputs.getFirst();
      String map = "type: map, input: %s, select: {key: key, hour: hour, %s}";
      String definition =
          switch (node.kind) {
            case FILTER -> "type: filter, input: %s, where: %s".formatted(input, node.expression);
            case MAP -> map.formatted(input, node.expression);
            case UNION -> "type: union, inputs: " + node.inputs;
            case LOOKUP -> {
              String name = node.name + "_rates";
              tables.put(name + ".csv", node.expression.getBytes(UTF_8));
              text.append(
                  "  %s: {type: lookup, input: %s, on: [value], table: %1$s.csv, fields: {%s: int64}}\n"
                      .formatted(
                          name,
                          input,
                          node.expression
                              .lines()
                              .findFirst()
                              .orElseThrow()
                              .replace(",", ": int64, ")));
              yield map.formatted(name, "value: value, fee: 'fee + coalesce(rate, 0)'");
            }
          };
      text.append("  %s: {%s, force_order: %s}\n".formatted(node.name, definition, node.isOrdered));
    }
    String threshold =
        isConfluent ? "when: fee >= #" : "when: sum(fee) >= #, select: {total: sum(fee) * #}";
    String pipeline =
        PIPELINE.formatted(
            readerInputs.get(0),
            readerInputs.get(1),
            readerInputs.get(2),
            threshold.replace("#", String.valueOf(readerConstant)),
            isConfluent ? 1 : readerConstant,
            text);
    return Bundles.create(
        new PipelineFiles("pipeline.yaml", PipelineFixture.getText(pipeline), tables),
        List.of(),
        Map.of());
  }

  private void redirectReaders(String from, String to) {
    nodes.forEach(node -> Collections.replaceAll(node.inputs, from, to));
    Collections.replaceAll(readerInputs, from, to);
  }

  private Node createNode(int index) {
    Node node = new Node();
    node.kind =
        choose(List.of(Kind.FILTER, Kind.FILTER, Kind.MAP, Kind.MAP, Kind.UNION, Kind.LOOKUP));
    node.name = "node" + nameCount++;
    node.expression = createExpression(node.kind);
    node.inputs.add(chooseInput(index));
    if (node.kind == Kind.UNION) {
      node.inputs.add(chooseInput(index));
    }
    return node;
  }

  private String chooseInput(int index) {
    return index == 0 || random.nextInt(4) == 0
        ? choose(ORIGINS)
        : choose(nodes.subList(0, index)).name;
  }

  private String createExpression(Kind kind) {
    String operand = canFail ? "12 / (value - #)" : "value - #";
    List<String> templates =
        switch (kind) {
          case FILTER ->
              List.of("value > #", "fee != #", "value != # AND fee < 9", operand + " < 4");
          case MAP ->
              List.of(
                  "value: value, fee: fee + #",
                  "value: value, fee: value * #",
                  "value: value + #, fee: fee",
                  "value: fee, fee: value",
                  "value: value, fee: " + operand,
                  "value: value, fee: CASE WHEN value > # THEN fee ELSE " + operand + " END");
          case LOOKUP -> List.of("value,rate\n1,#\n4,5\n", "rate,extra,value\n7,1,#\n");
          case UNION -> List.of("");
        };
    return choose(templates).replace("#", String.valueOf(1 + random.nextInt(3)));
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
