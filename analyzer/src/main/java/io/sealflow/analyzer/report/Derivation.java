package io.sealflow.analyzer.report;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.analyzer.Phrases;
import io.sealflow.analyzer.SealPreconditions;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Release;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Lists the facts from which a component's placement follows. */
record Derivation(Analysis analysis, ComponentAnalysis component) {
  List<String> describeSteps() {
    Signature signature = component.component().signature();
    List<String> steps = new ArrayList<>();
    for (ComponentPath path : component.paths()) {
      steps.add(
          "The path from `"
              + path.from()
              + "` to `"
              + path.to()
              + "` is "
              + path.label()
              + ": "
              + describeLabel(path)
              + ".");
    }
    if (component.coordination() != Coordination.NONE) {
      steps.add(
          component.gate().isEmpty()
              ? "It has no partition key: any two records may interact."
              : "Only records with equal " + Phrases.formatKey(component.gate()) + " interact.");
      for (Signature.Input input : signature.inputs()) {
        StreamAnalysis stream = analysis.getStream(input.stream());
        steps.add(
            "The "
                + (component.writers().contains(input.name()) ? "writer `" : "reader `")
                + stream.name()
                + "` is "
                + (stream.isSealed()
                    ? "sealed: " + formatTerms(stream)
                    : "not sealed: " + stream.unsealedCause())
                + ".");
      }
    }
    steps.add(describeDecision(signature));
    if (component.coordination() == Coordination.SEAL) {
      steps.add(
          component.foldsOnArrival()
              ? "Its writes commute, so they are folded on arrival."
              : "Writes are sorted by "
                  + Phrases.joinNames(
                      component.orderBy().stream().map(SortKey::toString).toList(), "and")
                  + (component.orderBy().isEmpty() ? "" : ", then by ")
                  + "all their other fields in schema order.");
    }
    return steps;
  }

  private static String describeLabel(ComponentPath path) {
    return (path.label().isOrderSensitive() ? "order-sensitive" : "the same in every order")
        + (path.label().isWriting() ? ", writes state" : ", writes no state")
        + (path.emits() ? "" : ", emits nothing")
        + (path.isFinal() ? ", emits when its partition closes" : "");
  }

  private String describeDecision(Signature signature) {
    if (signature.forceOrder()) {
      return "`force_order` overrides the analysis.";
    }
    if (component.coordination() == Coordination.NONE) {
      return "No path is order-sensitive, so nothing waits.";
    }
    if (component.coordination() == Coordination.SEAL
        && (component.component().sliding() != null
            || (component.component().interval() != null
                && component.release() == Release.PREFIX))) {
      return "Only records that are close in a sealed time interact, so each result becomes complete.";
    }
    String timeKey = component.component().findEventTimeKey();
    if (timeKey != null && component.release() == Release.PREFIX) {
      return "`"
          + timeKey
          + "` measures event time, and `"
          + component.orderBy().getFirst()
          + "` is a sealed time of every input.";
    }
    if (component.release() == Release.PARTITION) {
      return "The partition key covers the seals of every writer, so each partition closes.";
    }
    String partition =
        signature.release() == Release.PREFIX
            ? "Release by prefix is requested. "
            : "No partition closes, because "
                + SealPreconditions.findPartitionViolation(component, analysis.streams())
                    .orElseThrow()
                + ". ";
    return partition
        + SealPreconditions.findPrefixViolation(component, analysis.streams())
            .map(violation -> "Release by prefix is impossible, because " + violation + ".")
            .orElse("`order_by` starts with a sealed time of every input.");
  }

  /**
   * Returns, for example, {@code Seal[card_events: merchant_id, hour]}: keys and the finest time
   * field.
   */
  static String formatTerms(StreamAnalysis stream) {
    return stream.terms().stream()
        .map(
            term -> {
              List<String> fields = new ArrayList<>(term.getKeyFields());
              term.timeFields().stream().findFirst().ifPresent(field -> fields.add(field.name()));
              return term.source() + (fields.isEmpty() ? "" : ": " + String.join(", ", fields));
            })
        .distinct()
        .collect(Collectors.joining("; ", "Seal[", "]"));
  }
}
