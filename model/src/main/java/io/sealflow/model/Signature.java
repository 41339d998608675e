package io.sealflow.model;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What components of all types have in common.
 *
 * @param inputs in position order. Built-ins name them "input"; "left" and "right", also in a
 *     lookup of a stream; or, in a union, "input1", "input2", ...
 * @param outputs a built-in has one, named "output"
 * @param paths a threshold's path is OW here; the analyzer relabels it CW if it is monotone
 * @param orderBy the explicit {@code order_by}, or empty
 * @param release the requested release, or null
 * @param ttlMillis the event time without a write after which a built-in's partition expires, or 0
 */
public record Signature(
    String name,
    Position position,
    List<Input> inputs,
    List<Output> outputs,
    List<ComponentPath> paths,
    List<SortKey> orderBy,
    @Nullable Release release,
    boolean forceOrder,
    int replicas,
    long ttlMillis) {

  /** Creates the signature of a component without {@code ttl}. */
  public Signature(
      String name,
      Position position,
      List<Input> inputs,
      List<Output> outputs,
      List<ComponentPath> paths,
      List<SortKey> orderBy,
      @Nullable Release release,
      boolean forceOrder,
      int replicas) {
    this(name, position, inputs, outputs, paths, orderBy, release, forceOrder, replicas, 0);
  }

  /** The input {@code name}, which reads {@code stream}. */
  public record Input(String name, String stream, Schema schema) {}

  /** The output {@code name}, which is the stream {@code stream}. */
  public record Output(String name, String stream, Schema schema) {}

  /** Returns the input {@code inputName}, or throws if there is none. */
  public Input getInput(String inputName) {
    for (Input input : inputs) {
      if (input.name().equals(inputName)) {
        return input;
      }
    }
    throw new IllegalArgumentException("'" + name + "' has no input '" + inputName + "'");
  }

  /**
   * Returns the key of state, sharding and ordering: the intersection of the declared gates,
   * restricted to the fields that every input has, in the order of the first declared gate. An OR
   * or OW path without a gate declares the empty gate.
   */
  public List<String> getEffectiveGate() {
    List<String> gate = null;
    for (ComponentPath path : paths) {
      List<String> declared = path.gate();
      if (declared == null && path.label().isOrderSensitive()) {
        return List.of();
      } else if (declared != null && gate == null) {
        gate = new ArrayList<>(declared);
      } else if (declared != null && gate != null) {
        gate.retainAll(declared);
      }
    }
    if (gate == null) {
      return List.of();
    }
    gate.removeIf(field -> inputs.stream().anyMatch(input -> input.schema().indexOf(field) < 0));
    return List.copyOf(gate);
  }

  /** Returns the inputs with a CW or OW path or, if there is none, the inputs with an OR path. */
  public List<Input> getWriters() {
    List<Input> writers = findInputs(PathLabel::isWriting);
    return writers.isEmpty() ? findInputs(PathLabel::isOrderSensitive) : writers;
  }

  private List<Input> findInputs(Predicate<PathLabel> condition) {
    Set<String> names = new HashSet<>();
    for (ComponentPath path : paths) {
      if (condition.test(path.label())) {
        names.add(path.from());
      }
    }
    return inputs.stream().filter(input -> names.contains(input.name())).toList();
  }

  /**
   * Returns the input field that every emitting path to {@code output} copies to {@code field}, or
   * null.
   */
  public @Nullable String findPreservedField(Output output, String field) {
    List<String> originals =
        paths.stream()
            .filter(path -> path.emits() && path.to().equals(output.name()))
            .map(path -> path.preserves().getOrDefault(field, ""))
            .distinct()
            .toList();
    return originals.size() == 1 && !originals.getFirst().isEmpty() ? originals.getFirst() : null;
  }

  /** Returns whether the timestamp {@code field} has different precisions in two inputs. */
  public boolean hasMixedPrecisions(String field) {
    return getInputTypes(field)
        .containsAll(List.of(FieldType.TIMESTAMP, FieldType.TIMESTAMP_MICROS));
  }

  /** Returns the type in which the inputs' values of {@code field} are compared: the coarsest. */
  public FieldType getComparedType(String field) {
    return hasMixedPrecisions(field) ? FieldType.TIMESTAMP : getInputTypes(field).getFirst();
  }

  private List<FieldType> getInputTypes(String field) {
    return inputs.stream()
        .flatMap(input -> input.schema().fields().stream())
        .filter(each -> each.name().equals(field))
        .map(Field::type)
        .toList();
  }

  public List<Schema> getInputSchemas() {
    return inputs.stream().map(Input::schema).toList();
  }

  /** Returns this signature with {@code field} as the last one of each input and of the gate. */
  public Signature appendGateField(Field field) {
    List<String> gate =
        Stream.concat(getEffectiveGate().stream(), Stream.of(field.name())).toList();
    return new Signature(
        name,
        position,
        inputs.stream()
            .map(
                input ->
                    new Input(
                        input.name(),
                        input.stream(),
                        new Schema(
                            Stream.concat(input.schema().fields().stream(), Stream.of(field))
                                .toList())))
            .toList(),
        outputs,
        paths.stream()
            .map(
                path ->
                    new ComponentPath(
                        path.from(),
                        path.to(),
                        path.label(),
                        gate,
                        path.preserves(),
                        path.emits(),
                        path.isFinal(),
                        path.commutative()))
            .toList(),
        orderBy,
        release,
        forceOrder,
        replicas,
        ttlMillis);
  }
}
