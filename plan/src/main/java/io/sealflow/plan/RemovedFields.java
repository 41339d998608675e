package io.sealflow.plan;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.SealTerm;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.aggregate.DefinitionInputs;
import java.util.ArrayList;
import java.util.List;

/** Finds the fields that a task gets only for the records of its earlier definitions. */
public final class RemovedFields {
  private RemovedFields() {}

  /** Returns, by record version, the fields of {@code input} that only earlier versions use. */
  public static Versioned<List<String>> findFields(
      RecordVersions versions, Task task, Task.Input input) {
    Component component = task.component();
    if (!(component instanceof Component.Threshold || component instanceof Component.Aggregate)
        || versions.getEarlierDefinitions(task.getName()).isEmpty()) {
      return Versioned.of(List.of());
    }
    List<String> keyFields = new ArrayList<>(task.gate());
    keyFields.addAll(SealTerm.getFields(input.waitTerms()));
    task.orderBy().forEach(key -> keyFields.add(key.field()));
    Schema schema = component.getInputs().get(input.index()).schema();
    Versioned<DefinitionInputs> inputs = DefinitionInputs.of(versions.getDefinitions(component));
    return inputs.mapValues(
        each ->
            inputs.values().getFirst().columns().stream()
                .filter(column -> !each.columns().get(column))
                .mapToObj(column -> schema.getField(column).name())
                .filter(field -> !keyFields.contains(field))
                .toList());
  }
}
