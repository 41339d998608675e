package io.sealflow.analyzer.report;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.analyzer.Phrases;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.analyzer.StreamLabel;
import io.sealflow.analyzer.TableAnalysis;
import io.sealflow.analyzer.TieBreakers;
import io.sealflow.analyzer.advice.Advice;
import io.sealflow.model.Release;
import io.sealflow.model.Signature;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** An analysis with its explanations and advice: the input of every report format. */
public final class Report {
  private final Analysis analysis;
  private final Map<String, Advice> advice;
  private final Map<String, StateSize> stateSizes;
  private final Waits waits;
  private final TieBreakers tieBreakers;

  /** Creates a report. {@code advice} is by component name, and is empty if none was requested. */
  public Report(Analysis analysis, Map<String, Advice> advice) {
    this(analysis, advice, Map.of());
  }

  public Report(Analysis analysis, Map<String, Advice> advice, Map<String, StateSize> stateSizes) {
    this.stateSizes = stateSizes;
    this.analysis = analysis;
    this.advice = advice;
    this.waits = new Waits(analysis);
    this.tieBreakers = new TieBreakers(analysis);
  }

  Map<String, StateSize> getStateSizes() {
    return stateSizes;
  }

  public Analysis getAnalysis() {
    return analysis;
  }

  /** Returns, for example, "28 need no coordination, 26 wait for seals, 6 need an order". */
  public String getSummary() {
    return formatCount(Coordination.NONE, "need", "no coordination")
        + ", "
        + formatCount(Coordination.SEAL, "wait", "for seals")
        + ", "
        + formatCount(Coordination.ORDER, "need", "an order");
  }

  private String formatCount(Coordination coordination, String verb, String object) {
    long count = analysis.countComponents(coordination);
    return count + " " + verb + (count == 1 ? "s " : " ") + object;
  }

  public Explanation explainComponent(ComponentAnalysis component) {
    return new Explainer(analysis, waits, component).explainComponent();
  }

  /** Returns, for each input that {@code component} sorts, the fields that break its ties. */
  Map<String, List<String>> findTieFields(ComponentAnalysis component) {
    Map<String, List<String>> fields = new LinkedHashMap<>();
    for (Signature.Input input : component.component().getInputs()) {
      if (component.writers().contains(input.name()) || component.release() == Release.PREFIX) {
        fields.put(input.name(), tieBreakers.findFields(component, input));
      }
    }
    fields.values().removeIf(List::isEmpty);
    return fields;
  }

  /** Returns the placement of {@code table}, its last record, and what its answers promise. */
  static String describeTable(TableAnalysis table) {
    String key = Phrases.formatKey(table.key());
    String lastRecord =
        switch (table.lastRecord()) {
          case LOG_ORDER ->
              "none. The last record per %s is by log order, because one log of `%s` holds the key."
                  .formatted(key, table.logComponent());
          case SEALED_TIME ->
              "none. The last record per %s is by the sealed time `%s`, and then by %s."
                  .formatted(
                      key,
                      table.timeField(),
                      table.logComponent() == null ? "the other fields" : "log order");
          case ORDER ->
              "order per %s. No computed log holds the key in a fixed order and the records have no sealed time, so replicas would disagree on the last one."
                  .formatted(key);
        };
    return lastRecord
        + (table.timeField() == null
            ? " `complete_before` is null."
            : " `complete_before` refers to `" + table.timeField() + "`.");
  }

  /** Returns the longest wait that seals impose on the way to {@code stream}. */
  public Wait getWait(String stream) {
    return waits.getWait(stream);
  }

  List<Advice.Proposal> getProposals(String component) {
    Advice result = advice.get(component);
    return result == null ? List.of() : result.proposals();
  }

  /** Returns why a component that advice was requested for has no proposal. */
  Optional<String> findAdviceNote(String component) {
    return Optional.ofNullable(advice.get(component))
        .filter(result -> result.proposals().isEmpty())
        .map(
            result ->
                result.searched()
                    ? "No small change avoids this order."
                    : "Not searched: the pipeline exceeds the limit of the search.");
  }

  /** Returns the label for people: a sealed Async stream is shown as {@code Seal[...]}. */
  static String formatLabel(StreamAnalysis stream) {
    if (stream.label() == StreamLabel.ASYNC && stream.enforcedLabel() == StreamLabel.ASYNC) {
      return stream.isSealed() ? Derivation.formatTerms(stream) : "Async";
    }
    if (stream.label() == stream.enforcedLabel()) {
      return describeAnomaly(stream.label());
    }
    String label =
        (stream.label() == StreamLabel.ASYNC && stream.isSealed())
            ? Derivation.formatTerms(stream)
            : "without an order, " + describeAnomaly(stream.label());
    return label + "; as deployed, " + describeAnomaly(stream.enforcedLabel());
  }

  private static String describeAnomaly(StreamLabel label) {
    String meaning =
        switch (label) {
          case ASYNC -> "only the order of records varies";
          case RUN -> "replicas agree, but another run may give other results";
          case INST -> "replicas emit different results";
          case DIVERGE -> "replicas keep different state forever";
        };
    return meaning + " (" + label + ")";
  }
}
