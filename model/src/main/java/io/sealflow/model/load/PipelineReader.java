package io.sealflow.model.load;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.model.Sink;
import io.sealflow.model.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the top level of a pipeline file and resolves the names of streams. */
final class PipelineReader {
  private static final int MAX_INFERENCE_PASSES = 32;

  private final Node.Mapping root;
  private final ValueReader values;
  private final ErrorCollector errors;
  private final Map<String, Schema> sourceSchemas = new HashMap<>();
  private final Set<String> streams = new LinkedHashSet<>();
  private final Set<String> names = new HashSet<>();

  /** By stream, the keys of sinks, which are resolved once all schemas are known. */
  private final Map<String, Node> sinkKeys = new HashMap<>();

  /** The sources and components that have an error; a reference to one is not a further error. */
  private final Set<String> invalidNames = new HashSet<>();

  PipelineReader(Node.Mapping root, ValueReader values) {
    this.root = root;
    this.values = values;
    this.errors = values.errors();
  }

  /** Returns the pipeline, which is incomplete if there are errors. */
  Pipeline readPipeline(
      CustomClassResolver resolver, TableReader tables, ComponentCache cache, RuleVersion rules) {
    root.checkKeys(List.of("pipeline", "sources", "components", "sinks"), errors);
    String name =
        errors.getOrDefault(() -> root.require("pipeline").asScalar("pipeline").text(), "");
    List<Source> sources =
        readEntries(
            "sources",
            entry -> new SourceReader(entry, values.withOwner(entry.key().text())).readSource());
    for (Source source : sources) {
      sourceSchemas.put(source.name(), source.schema());
      streams.add(source.name());
    }
    List<ComponentDefinition> definitions =
        root.find("components") == null
            ? List.of()
            : readEntries("components", entry -> ComponentDefinition.read(entry, values, resolver));
    definitions.forEach(this::declareOutputs);
    for (ComponentDefinition definition : definitions) {
      errors.setComponent(definition.name());
      definition.inputs().values().forEach(this::checkStream);
    }
    errors.setComponent(null);
    List<Sink> sinks = readSinks();
    List<Component> components = readComponents(definitions, tables, cache);
    Map<String, Schema> schemas = new HashMap<>(sourceSchemas);
    components.forEach(
        component ->
            component
                .getOutputs()
                .forEach(output -> schemas.put(output.stream(), output.schema())));
    return new Pipeline(
        name,
        sources,
        components,
        sinks.stream()
            .map(sink -> errors.getOrDefault(() -> readKey(sink, schemas.get(sink.stream())), sink))
            .toList(),
        values.parser().getZoneReader().getZones(),
        rules,
        components.stream()
            .map(Component::getName)
            .filter(values.timestamps()::hasTransitionExemption)
            .toList(),
        sinks.stream()
            .map(Sink::stream)
            .filter(values.timestamps()::hasSequencerExemption)
            .toList());
  }

  /** Returns {@code sink} with its key. {@code schema} is null if the stream has an error. */
  private Sink readKey(Sink sink, @Nullable Schema schema) {
    Node key = sinkKeys.get(sink.stream());
    if (key == null || schema == null) {
      return sink;
    }
    if (key.asList("key").isEmpty()) {
      errors.add(
          ErrorCode.INVALID_VALUE,
          key.position(),
          "the 'key' of the sink '" + sink.stream() + "' is empty; list at least one field");
    }
    return new Sink(
        sink.stream(),
        sink.retention(),
        values.readFieldList(key, "key", schema, "the sink '" + sink.stream() + "'"));
  }

  private <T> List<T> readEntries(String key, Function<Node.Entry, T> reader) {
    List<T> results = new ArrayList<>();
    for (Node.Entry entry :
        errors.getOrDefault(
            () -> root.require(key).asMapping(key).entries().values(), List.<Node.Entry>of())) {
      errors.setComponent(entry.key().text());
      T result =
          errors.tryGet(
              () -> {
                claimName(entry.key());
                return reader.apply(entry);
              });
      if (result == null) {
        invalidNames.add(entry.key().text());
      } else {
        results.add(result);
      }
    }
    errors.setComponent(null);
    return List.copyOf(results);
  }

  private void claimName(Node.Scalar key) {
    String name = ValueReader.readName(key);
    if (name.equals(Pipeline.ERRORS_SINK)) {
      throw ErrorCode.DUPLICATE_NAME.createException(
          key.position(),
          "the name '" + name + "' is reserved for the sink of failed records; choose another");
    }
    if (!names.add(name)) {
      throw ErrorCode.DUPLICATE_NAME.createException(
          key.position(), "'" + name + "' is already the name of a source; choose another");
    }
  }

  private void declareOutputs(ComponentDefinition definition) {
    if (definition.type() != ComponentType.CUSTOM) {
      streams.add(definition.name());
    }
    for (Signature.Output output : definition.declaredOutputs()) {

      streams.add(output.stream());
    }
  }

  private void checkStream(Node.Scalar reference) {
    String stream = reference.text();
    if (streams.contains(stream)) {
      return;
    }
    String owner = stream.split("\\.", 2)[0];
    if (!invalidNames.contains(owner)) {
      List<String> ownerStreams =
          streams.stream()
              .filter(name -> name.equals(owner) || name.startsWith(owner + "."))
              .toList();
      errors.add(
          ErrorCode.UNKNOWN_STREAM,
          reference.position(),
          "no stream '"
              + stream
              + "'"
              + Suggestions.suggest(stream, ownerStreams.isEmpty() ? streams : ownerStreams));
    }
  }

  private List<Sink> readSinks() {
    Map<String, Sink> sinks = new LinkedHashMap<>();
    for (Node item :
        errors.getOrDefault(() -> root.require("sinks").asList("sinks"), List.<Node>of())) {
      boolean implicit =
          item instanceof Node.Scalar scalar && scalar.text().equals(Pipeline.ERRORS_SINK);
      Sink sink = implicit ? null : errors.tryGet(() -> readSink(item));
      if (sink != null && sinks.putIfAbsent(sink.stream(), sink) != null) {
        errors.add(
            ErrorCode.DUPLICATE_NAME,
            item.position(),
            "'sinks' lists '" + sink.stream() + "' twice; remove one");
      }
    }
    return List.copyOf(sinks.values());
  }

  private Sink readSink(Node item) {
    Node stream = item;
    Node retention = null;
    if (item instanceof Node.Mapping details) {
      details.checkKeys(List.of("stream", "retention", "key"), errors);
      stream = details.require("stream");
      retention = details.find("retention");
      Node key = details.find("key");
      if (key != null) {
        sinkKeys.put(stream.asScalar("sinks").text(), key);
      }
    }
    checkStream(stream.asScalar("sinks"));
    return new Sink(
        stream.asScalar("sinks").text(),
        retention == null ? null : ValueReader.readDuration(retention, "retention"),
        List.of());
  }

  private List<Component> readComponents(
      List<ComponentDefinition> definitions, TableReader tables, ComponentCache cache) {
    Map<String, Schema> assumptions = new HashMap<>();
    // After a cycle, a precision may pass through only one custom component in each pass.
    long passCount =
        MAX_INFERENCE_PASSES
            + definitions.stream().filter(each -> each.type() == ComponentType.CUSTOM).count();
    for (int pass = 0; pass < passCount; pass++) {
      ErrorCollector passErrors = errors.copy();
      SchemaInference inference =
          new SchemaInference(
              sourceSchemas, assumptions, values.withErrors(passErrors), tables, cache);
      Map<String, Component> components = inference.readComponents(definitions);
      if (inference.isConfirmed()) {
        errors.addAll(passErrors);
        if (!errors.hasErrors()) {
          definitions.forEach(
              definition ->
                  cache.addComponent(
                      definition, Objects.requireNonNull(components.get(definition.name()))));
        }
        return definitions.stream()
            .flatMap(definition -> Stream.ofNullable(components.get(definition.name())))
            .toList();
      }
    }
    errors.add(
        ErrorCode.INVALID_VALUE,
        root.require("components").position(),
        "the fields of "
            + new TreeSet<>(assumptions.keySet())
            + " change on every pass around their cycle; fix the fields of the feedback stream with a map that has 'select'");
    return List.of();
  }
}
