package io.sealflow.analyzer.report;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.Coordination;
import io.sealflow.analyzer.Phrases;
import io.sealflow.model.Diagnostic;
import io.sealflow.model.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The report for a terminal: a summary, the components grouped by placement, the sinks, the
 * diagnostics.
 */
public final class TextReport {
  private final Report report;
  private final Analysis analysis;
  private final StringBuilder text = new StringBuilder();

  private TextReport(Report report) {
    this.report = report;
    this.analysis = report.getAnalysis();
  }

  /** Renders {@code analysis} without advice. */
  public static String render(Analysis analysis) {
    return render(new Report(analysis, Map.of()));
  }

  public static String render(Report report) {
    return new TextReport(report).renderAll();
  }

  private String renderAll() {
    int count = analysis.components().size();
    text.append("Pipeline ")
        .append(analysis.pipeline().name())
        .append(" has ")
        .append(count)
        .append(count == 1 ? " component: " : " components: ")
        .append(report.getSummary())
        .append(".\n");
    appendGroup(Coordination.ORDER, "Need an order");
    appendGroup(Coordination.SEAL, "Wait for seals");
    appendGroup(Coordination.NONE, "Need no coordination");
    appendSection(
        "Sources",
        analysis.pipeline().sources().stream()
            .map(
                source ->
                    source.name() + ": " + Report.formatLabel(analysis.getStream(source.name())))
            .toList());
    appendSection(
        "Longest wait for seals, by sink",
        analysis.pipeline().sinks().stream()
            .map(sink -> sink.stream() + ": " + report.getWait(sink.stream()))
            .toList());
    appendSection(
        "Estimated state of one replica",
        report.getStateSizes().entrySet().stream()
            .map(entry -> entry.getKey() + ": " + entry.getValue())
            .toList());
    appendSection(
        "Tables",
        analysis.tables().stream()
            .map(table -> table.sink() + ": " + Report.describeTable(table))
            .toList());
    appendSection(
        "Diagnostics", analysis.diagnostics().stream().map(Diagnostic::toString).toList());
    if (analysis.hasErrors()) {
      text.append("\nThe pipeline has errors and cannot be deployed.\n");
    }
    return text.toString();
  }

  private void appendSection(String title, List<String> lines) {
    if (!lines.isEmpty()) {
      text.append('\n').append(title).append('\n');
      lines.forEach(line -> text.append("  ").append(line).append('\n'));
    }
  }

  private void appendGroup(Coordination coordination, String title) {
    List<String> lines = new ArrayList<>();
    for (ComponentAnalysis component : analysis.components().values()) {
      if (component.coordination() == coordination) {
        addComponent(component, lines);
      }
    }
    appendSection(title, lines);
  }

  private void addComponent(ComponentAnalysis component, List<String> lines) {
    Explanation explanation = report.explainComponent(component);
    String heading =
        component.getName() + ": " + explanation.placement() + ". " + explanation.reason();
    String labels =
        component.component().getOutputs().stream()
            .map(
                output ->
                    (component.component().getOutputs().size() == 1
                            ? ""
                            : "`" + output.name() + "` is ")
                        + Report.formatLabel(analysis.getStream(output.stream())))
            .collect(Collectors.joining("; ", "", "."));
    if (component.coordination() == Coordination.NONE) {
      lines.add(heading + " State: " + explanation.state() + " Output: " + labels);
      return;
    }
    lines.add(heading);
    List<String> details = new ArrayList<>();
    explanation
        .awaitedSources()
        .forEach(source -> details.add("Awaits:     " + source.description() + "."));
    report
        .findTieFields(component)
        .forEach(
            (input, fields) ->
                details.add(
                    "Ties:       Records of `"
                        + component.component().signature().getInput(input).stream()
                        + "`"
                        + (component.orderBy().isEmpty()
                            ? ""
                            : " with equal "
                                + Phrases.formatKey(
                                    component.orderBy().stream().map(SortKey::field).toList()))
                        + " are ordered by "
                        + Phrases.formatKey(fields)
                        + "."));
    details.add("Without it: " + explanation.anomaly());
    details.add("State:      " + explanation.state());
    details.add("Output:     " + labels);
    report
        .getProposals(component.getName())
        .forEach(proposal -> details.add("Advice:     " + proposal));
    report
        .findAdviceNote(component.getName())
        .ifPresent(note -> details.add("Advice:     " + note));
    details.forEach(detail -> lines.add("    " + detail));
  }
}
