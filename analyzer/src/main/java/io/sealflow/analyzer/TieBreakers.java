package io.sealflow.analyzer;

import io.sealflow.model.Component;
import io.sealflow.model.PathLabel;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the fields that order records with equal {@code order_by} keys. The order is that of all
 * fields in schema order, but a field need not be compared if the fields before it determine it.
 *
 * <p>Counterexample: by its read fields alone, a threshold on {@code sum(amount) < 0} applies a
 * withdrawal before the deposit that precedes it, unless it also selects their ids.
 */
public final class TieBreakers {
  private final boolean comparesUnreadFields;
  private final UniqueKeys keys;

  public TieBreakers(Analysis analysis) {
    comparesUnreadFields = analysis.pipeline().rules().isAtLeast(RuleVersion.V4);
    keys = UniqueKeys.withDeclaredKeys(analysis);
  }

  /** Returns whether the order of tied records can change the results of {@code component}. */
  public static boolean dependsOnTies(ComponentAnalysis component) {
    return component.coordination() == Coordination.SEAL
        && !component.foldsOnArrival()
        && component.paths().stream()
            .anyMatch(
                path ->
                    path.label() == PathLabel.OW
                        || component.component() instanceof Component.Custom);
  }

  /**
   * Returns those fields of {@code input} in schema order. Earlier rules compare only read fields,
   * and have none.
   */
  public List<String> findFields(ComponentAnalysis component, Signature.Input input) {
    if (!comparesUnreadFields || !dependsOnTies(component)) {
      return List.of();
    }
    List<String> equalFields = new ArrayList<>(component.gate());
    equalFields.removeIf(component.component().signature()::hasMixedPrecisions);
    component.orderBy().forEach(key -> equalFields.add(key.field()));
    equalFields.retainAll(input.schema().getNames());
    List<String> fields = new ArrayList<>();
    for (String field : input.schema().getNames()) {
      if (!keys.determinesFields(input.stream(), equalFields, List.of(field))) {
        fields.add(field);
        equalFields.add(field);
      }
    }
    return fields;
  }
}
