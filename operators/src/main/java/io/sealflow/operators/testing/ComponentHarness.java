package io.sealflow.operators.testing;

import io.sealflow.analyzer.Analyzer;
import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Signature;
import io.sealflow.model.Source;
import io.sealflow.model.TimerRules;
import io.sealflow.model.load.AnnotationResolver;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.operators.InputTimes;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.protocol.batch.Batch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one custom or stateful component in process, for unit tests. Records are applied in the
 * order in which they are sent. Values are Long (int64, timestamp), Double, Boolean, String or
 * null.
 */
public final class ComponentHarness {
  private final Signature signature;
  private final Function<OperatorOutput, StatefulOperator> operatorSupplier;
  private final Map<String, List<Map<String, @Nullable Object>>> outputs = new LinkedHashMap<>();
  private final List<Map<String, @Nullable Object>> errors = new ArrayList<>();
  private final Map<String, Source> sourcesByInput = new LinkedHashMap<>();
  private final Collector collector = new Collector();
  private StatefulOperator operator;

  /** Creates a harness for the operators that {@code operatorSupplier} returns. */
  public ComponentHarness(
      Signature signature, Function<OperatorOutput, StatefulOperator> operatorSupplier) {
    this.signature = signature;
    this.operatorSupplier = operatorSupplier;
    signature.outputs().forEach(output -> outputs.put(output.name(), new ArrayList<>()));
    operator = operatorSupplier.apply(collector);
  }

  /** Loads a component of a pipeline file, with its class from the class path. */
  public static ComponentHarness load(Path pipelineFile, String componentName) {
    ClassLoader loader = Thread.currentThread().getContextClassLoader();
    Pipeline pipeline = PipelineLoader.loadFile(pipelineFile, new AnnotationResolver(loader));
    TimerRules timerRules = Analyzer.analyze(pipeline).getComponent(componentName).timerRules();
    ComponentHarness harness =
        create(
            pipeline.getComponent(componentName),
            OperatorOptions.DEFAULT.withTimerRules(timerRules));
    for (Signature.Input input : harness.signature.inputs()) {
      findSource(pipeline, input.stream())
          .ifPresent(source -> harness.sourcesByInput.put(input.name(), source));
    }
    return harness;
  }

  /** Returns the source whose unchanged records {@code stream} consists of. */
  private static Optional<Source> findSource(Pipeline pipeline, String stream) {
    for (Component component : pipeline.components()) {
      if (component.getName().equals(stream)) {
        return switch (component) {
          case Component.Filter _, Component.Deduplicate _ ->
              findSource(pipeline, component.getInputs().getFirst().stream());
          default -> Optional.empty();
        };
      }
    }
    return pipeline.sources().stream().filter(source -> source.name().equals(stream)).findFirst();
  }

  public static ComponentHarness create(Component component, OperatorOptions options) {
    OperatorFactory factory =
        Operators.createFactory(component, Thread.currentThread().getContextClassLoader());
    return new ComponentHarness(
        component.signature(), output -> factory.createOperator(options, output));
  }

  /**
   * Sends one record. After {@link #load}, the omitted derived fields of a source are computed. Any
   * other omitted field is null if it is optional, and otherwise 0, false or "".
   *
   * @throws IllegalArgumentException if the record has a time, but omits a window of the key
   */
  public ComponentHarness sendRecord(String inputName, Map<String, ?> values) {
    Signature.Input input = signature.getInput(inputName);
    values.keySet().forEach(input.schema()::requireIndex);
    Source source = sourcesByInput.get(inputName);
    Map<String, ?> fields = source == null ? values : TestRecords.addDerivedFields(source, values);
    boolean hasTime =
        input.schema().fields().stream()
            .anyMatch(field -> field.type().isTimestamp() && values.containsKey(field.name()));
    for (String name : signature.getEffectiveGate()) {
      Field field = input.schema().getField(input.schema().requireIndex(name));
      if (hasTime && field.type().isTimestamp() && !field.optional() && !fields.containsKey(name)) {
        throw new IllegalArgumentException(
            "the record omits '%s', which is in the key of '%s'".formatted(name, signature.name()));
      }
    }
    operator.process(
        signature.inputs().indexOf(input), TestRecords.createRow(input.schema(), fields));
    return this;
  }

  /** Declares all records before {@code timeMillis} sent: fires timers and expires state. */
  public ComponentHarness advanceTime(long timeMillis) {
    for (boolean isComplete = false; !isComplete; ) {
      isComplete = operator.advanceTime(timeMillis);
    }
    return this;
  }

  /** Ends the stream: runs each chain of timers to its end and closes all partitions. */
  public ComponentHarness closePartitions() {
    for (int input = 0; input < signature.inputs().size(); input++) {
      BooleanSupplier work = operator.advanceInput(input, InputTimes.OPEN, InputTimes.CLOSED);
      for (boolean isComplete = false; !isComplete; ) {
        isComplete = work.getAsBoolean();
      }
    }
    return advanceTime(Long.MAX_VALUE).closePartitions(PartitionSelector.ALL, false);
  }

  /** Closes the partitions that {@code selector} matches. */
  public ComponentHarness closePartitions(PartitionSelector selector, boolean isStateRetained) {
    operator.beginClose(selector, isStateRetained);
    for (boolean isComplete = false; !isComplete; ) {
      isComplete = operator.continueClose();
    }
    return this;
  }

  /** Replaces the component by a new instance that is restored from a checkpoint. */
  public ComponentHarness restartComponent() {
    try {
      List<NamedTable> oldTables = operator.getTables();
      operator = operatorSupplier.apply(collector);
      for (int index = 0; index < oldTables.size(); index++) {
        oldTables.get(index).copyTo(operator.getTables().get(index));
      }
      operator.finishRestore().complete();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return this;
  }

  /** Returns the records emitted so far on {@code outputName}; a built-in's is "output". */
  public List<Map<String, @Nullable Object>> getOutput(String outputName) {
    List<Map<String, @Nullable Object>> records = outputs.get(outputName);
    if (records == null) {
      throw new IllegalArgumentException(
          "no output '" + outputName + "'; expected one of " + outputs.keySet());
    }
    return List.copyOf(records);
  }

  /** Returns the records emitted so far on the sink {@code errors}. */
  public List<Map<String, @Nullable Object>> getErrors() {
    return List.copyOf(errors);
  }

  public StatefulOperator getOperator() {
    return operator;
  }

  private static void addRecords(
      Schema schema, Batch rows, List<Map<String, @Nullable Object>> target) {
    for (int row = 0; row < rows.rowCount(); row++) {
      Map<String, @Nullable Object> values = new LinkedHashMap<>();
      for (int column = 0; column < schema.size(); column++) {
        values.put(schema.getField(column).name(), rows.getColumn(column).getObject(row));
      }
      target.add(values);
    }
  }

  private final class Collector implements OperatorOutput {
    @Override
    public void emit(int output, Batch rows) {
      Signature.Output declared = signature.outputs().get(output);
      addRecords(declared.schema(), rows, Objects.requireNonNull(outputs.get(declared.name())));
    }

    @Override
    public void emitErrors(Batch rows) {
      addRecords(ErrorSink.SCHEMA, rows, errors);
    }
  }
}
