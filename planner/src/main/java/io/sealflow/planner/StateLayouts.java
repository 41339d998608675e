package io.sealflow.planner;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.analyzer.report.StateSizes;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.SealTerm;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.plan.OperatorCatalog;
import io.sealflow.plan.Task;
import io.sealflow.planner.plan.Planner;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.batch.Batch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes the size of a key's state from the tables of an operator that gets no input. */
public final class StateLayouts implements StateSizes.Layouts {
  /** Between a short code and a UUID. */
  private static final int ASSUMED_STRING_BYTES = 24;

  private final ClassLoader classLoader;
  private final OperatorCatalog catalog;

  private final Map<String, Task> tasks = new HashMap<>();

  /** {@code classLoader} has the custom components whose slots are counted. */
  public StateLayouts(Analysis analysis, ClassLoader classLoader) {
    this.classLoader = classLoader;
    catalog = new OperatorCatalog(classLoader, Map.of());
    OperatorCatalog builtIns = new OperatorCatalog(StateLayouts.class.getClassLoader(), Map.of());
    Planner.createPlan(analysis, builtIns, PlannerOptions.parse(Map.of())).stages().stream()
        .flatMap(stage -> stage.tasks().stream())
        .forEach(task -> tasks.put(task.getName(), task));
  }

  @Override
  public List<SealTerm> getWaitTerms(ComponentAnalysis analysis) {
    return getTask(analysis).inputs().stream()
        .filter(input -> input.handling().isBuffered())
        .flatMap(input -> input.waitTerms().stream())
        .toList();
  }

  @Override
  public @Nullable Long findKeyBytes(ComponentAnalysis analysis) {
    Component component = analysis.component();
    if (component instanceof Component.Custom custom && !hasClass(custom)) {
      return null;
    }
    long tableBytes =
        catalog
            .createFactory(component)
            .createOperator(createOptions(analysis), new DiscardedOutput())
            .getTables()
            .stream()
            .mapToLong(named -> named.getSlotBytes() + countStringBytes(named.table().getFields()))
            .sum();
    long rowCount =
        switch (component) {
          case Component.Top top -> top.limit();
          case Component.Join join when join.kind() == Component.JoinKind.LATEST -> 1;
          default -> 0;
        };
    return tableBytes + (long) ((double) rowCount * getRecordBytes(analysis));
  }

  @Override
  public long getRecordBytes(ComponentAnalysis analysis) {
    Component component = analysis.component();
    boolean isUnknown = component instanceof Component.Custom custom && !hasClass(custom);
    return IntStream.range(0, component.getInputs().size())
        .mapToLong(
            input -> {
              Schema schema = component.getInputs().get(input).schema();
              List<Field> fields =
                  (isUnknown ? schema.getNames() : catalog.getShippedFields(component, input))
                      .stream().map(name -> schema.getField(schema.requireIndex(name))).toList();
              return (long) Long.BYTES * fields.size() + countStringBytes(fields);
            })
        .max()
        .orElse(0);
  }

  private OperatorOptions createOptions(ComponentAnalysis analysis) {
    Task task = getTask(analysis);
    return new OperatorOptions(
        List.of(), Set.of(), task.timeField(), task.timerRules(), false, null);
  }

  private Task getTask(ComponentAnalysis analysis) {
    return Objects.requireNonNull(tasks.get(analysis.getName()));
  }

  private boolean hasClass(Component.Custom custom) {
    String name = custom.className();
    return name != null && classLoader.getResource(name.replace('.', '/') + ".class") != null;
  }

  private static long countStringBytes(List<Field> fields) {
    return ASSUMED_STRING_BYTES
        * fields.stream().filter(field -> field.type() == FieldType.STRING).count();
  }

  private static final class DiscardedOutput implements OperatorOutput {
    @Override
    public void emit(int output, Batch rows) {}

    @Override
    public void emitErrors(Batch errors) {}
  }
}
