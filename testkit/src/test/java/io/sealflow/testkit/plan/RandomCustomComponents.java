package io.sealflow.testkit.plan;

import io.sealflow.analyzer.SealTerms;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.api.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Definitions of {@link Digest} and {@link Escalation} on two streams that have the field v. */
record RandomCustomComponents(Random random, StreamAnalysis first, StreamAnalysis second) {
  /** Returns a definition, which the analyzer may reject. */
  String createDefinition(List<String> gate, String options) {
    List<String> times = SealTerms.getCommonTimeFields(first.terms());
    return times.isEmpty() || random.nextInt(3) > 0
        ? createDigest(gate) + options
        : createEscalation(gate, times);
  }

  private String createDigest(List<String> gate) {
    String secondInput = choose(List.of("read", "read", "write_more"));
    String writeMode = choose(List.of("emits: true", "emits: false", "final: true"));
    boolean isCommutative = random.nextBoolean();
    List<String> preserved = writeMode.equals("final: true") ? gate : addTimeFields(gate);
    return ("type: custom, class: %s, inputs: {write: %s, %s: %s}, outputs: {out: {%s}},"
            + " parameters: {emitting: [%s%s], commutative: %s}, paths: [%s, %s]")
        .formatted(
            Digest.class.getName(),
            first.name(),
            secondInput,
            second.name(),
            formatFields(preserved),
            secondInput,
            writeMode.equals("emits: true") ? ", write" : "",
            isCommutative,
            formatPath("write", gate, preserved, writeMode + ", commutative: " + isCommutative),
            formatPath(secondInput, gate, preserved, "emits: true"));
  }

  private String createEscalation(List<String> fields, List<String> times) {
    List<String> gate =
        fields.stream().filter(name -> !getField(first, name).type().isTimestamp()).toList();
    String time = random.nextBoolean() ? times.getFirst() : choose(times);
    List<String> preserved =
        Stream.concat(gate.stream(), times.stream().filter(_ -> random.nextInt(4) > 0)).toList();
    boolean hasReader = random.nextInt(3) == 0;
    return ("type: custom, class: %s, inputs: {write: %s%s}, outputs: {out: {%s}}, order_by: [%s],"
            + " release: prefix, parameters: {time: %s, expiry_ms: %d}, paths: [%s%s]")
        .formatted(
            Escalation.class.getName(),
            first.name(),
            hasReader ? ", read: " + second.name() : "",
            formatFields(preserved),
            time,
            time,
            choose(List.of(0, 0, 25, 90)),
            formatPath("write", gate, preserved, "emits: true"),
            hasReader ? ", " + formatPath("read", gate, preserved, "emits: true") : "");
  }

  private List<String> addTimeFields(List<String> gate) {
    return Stream.concat(
            gate.stream(),
            Stream.of("ts", "w10", "w100")
                .filter(name -> random.nextBoolean() && first.schema().indexOf(name) >= 0))
        .distinct()
        .toList();
  }

  private static String formatPath(
      String input, List<String> gate, List<String> preserved, String mode) {
    return "{from: %s, to: out, label: %s, gate: %s, preserves: %s, %s}"
        .formatted(input, input.equals("read") ? "OR" : "OW", gate, preserved, mode);
  }

  private String formatFields(List<String> names) {
    List<String> fields = new ArrayList<>(List.of("v: int64"));
    for (String name : names) {
      boolean isOptional =
          Stream.of(first, second)
              .anyMatch(
                  stream ->
                      stream.schema().indexOf(name) >= 0 && getField(stream, name).optional());
      fields.add(
          "%s: {type: %s, optional: %s}".formatted(name, getField(first, name).type(), isOptional));
    }
    return String.join(", ", fields);
  }

  private static Field getField(StreamAnalysis stream, String name) {
    return stream.schema().getField(stream.schema().requireIndex(name));
  }

  private <T> T choose(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
