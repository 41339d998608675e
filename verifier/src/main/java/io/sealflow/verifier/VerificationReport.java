package io.sealflow.verifier;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The results of the custom components, in the order of the pipeline file. */
public record VerificationReport(List<ComponentResult> components) {
  /**
   * The result of one component.
   *
   * @param caseCount 0 if the component has no class
   * @param finding null if all cases passed
   * @param warnings what limits the value of a pass
   */
  public record ComponentResult(
      String name,
      int caseCount,
      long recordCount,
      long outputCount,
      @Nullable Finding finding,
      List<String> warnings) {}

  public boolean isPassed() {
    return components.stream().allMatch(component -> component.finding() == null);
  }

  /** Returns the report as lines of text. */
  public String render() {
    if (components.isEmpty()) {
      return "The pipeline has no custom components.\n";
    }
    StringBuilder text = new StringBuilder();
    for (ComponentResult component : components) {
      Finding finding = component.finding();
      if (finding != null) {
        renderFinding(component.name(), finding, text);
      } else if (component.caseCount() == 0) {
        text.append("SKIP ").append(component.name()).append('\n');
      } else {
        text.append(
            "PASS %s: %d cases, %d input records, %d output records\n"
                .formatted(
                    component.name(),
                    component.caseCount(),
                    component.recordCount(),
                    component.outputCount()));
      }
      component
          .warnings()
          .forEach(warning -> text.append("  warning: ").append(warning).append('\n'));
    }
    return text.toString();
  }

  private static void renderFinding(String name, Finding finding, StringBuilder text) {
    text.append(
        "FAIL %s (%s): %s\n"
            .formatted(name, finding.kind().name().toLowerCase(Locale.ROOT), finding.message()));
    for (int index = 0; index < finding.runs().size(); index++) {
      Finding.Trace run = finding.runs().get(index);
      text.append("  run ").append(index + 1).append(":\n");
      run.steps().forEach(step -> text.append("    ").append(step).append('\n'));
      for (String line : run.output().isEmpty() ? List.of("no output") : run.output()) {
        text.append("    => ").append(line).append('\n');
      }
    }
  }
}
