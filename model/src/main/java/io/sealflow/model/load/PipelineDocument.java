package io.sealflow.model.load;

import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.TimestampDefaults;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A parsed pipeline file that can be changed and resolved again, which is how advice is confirmed.
 * Changed copies share caches with the original, and all are thread-safe.
 */
public final class PipelineDocument {
  private record Context(
      String fileName,
      String text,
      ErrorCollector yamlErrors,
      ExpressionParser parser,
      TableReader tables,
      ComponentCache cache,
      CustomClassResolver resolver,
      TimestampDefaults timestamps) {}

  private final Node.Mapping root;
  private final Context context;

  private PipelineDocument(Node.Mapping root, Context context) {
    this.root = root;
    this.context = context;
  }

  /**
   * Parses the YAML of {@code files}.
   *
   * @throws InvalidPipelineException if it is malformed
   */
  public static PipelineDocument parse(PipelineFiles files, CustomClassResolver resolver) {
    return parseText(
        files.fileName(),
        files.text(),
        file -> {
          byte[] bytes = files.tables().get(file);
          if (bytes == null) {
            throw new IOException("its contents were not supplied with the pipeline");
          }
          return bytes;
        },
        new ZoneReader(files.tables()),
        resolver,
        files.getTimestampDefaults());
  }

  /**
   * Reads and parses {@code file}. Tables are read relative to it when the document is resolved.
   *
   * @throws InvalidPipelineException if the file is unreadable or malformed
   */
  public static PipelineDocument read(Path file, CustomClassResolver resolver) {
    return parseText(
        file.toString(),
        PipelineLoader.readText(file),
        table -> PipelineLoader.readTable(file, table),
        new ZoneReader(Map.of()),
        resolver,
        new TimestampDefaults(RuleVersion.CURRENT, Set.of()));
  }

  private static PipelineDocument parseText(
      String fileName,
      String text,
      TableReader.TableSource tables,
      ZoneReader zones,
      CustomClassResolver resolver,
      TimestampDefaults timestamps) {
    ErrorCollector errors = new ErrorCollector();
    Node.Mapping root =
        errors.tryGet(() -> YamlReader.readDocument(text, errors).asMapping("the file"));
    if (root == null) {
      InvisibleCharacters.addErrors(text, errors);
      throw errors.createException(fileName);
    }
    return new PipelineDocument(
        root,
        new Context(
            fileName,
            text,
            errors,
            new ExpressionParser(timestamps.rules(), zones),
            new TableReader(tables, zones, timestamps.rules()),
            new ComponentCache(),
            resolver,
            timestamps));
  }

  /**
   * Resolves and type-checks the document.
   *
   * @throws InvalidPipelineException with all errors
   */
  public Pipeline resolve() {
    ErrorCollector errors = context.yamlErrors().copy();
    Pipeline pipeline =
        new PipelineReader(
                root, new ValueReader(errors, context.parser(), context.timestamps(), ""))
            .readPipeline(
                context.resolver(),
                context.tables(),
                context.cache(),
                context.timestamps().rules());
    if (errors.hasErrors()) {
      InvisibleCharacters.addErrors(context.text(), errors);
      throw errors.createException(context.fileName());
    }
    return pipeline;
  }

  /**
   * Returns a copy in which the nested {@code keys} lead to {@code value}.
   *
   * @param value a List, Map, {@code ComponentPath}, {@code Schema} or scalar; null removes the
   *     last key
   */
  public PipelineDocument withValue(List<String> keys, @Nullable Object value) {
    return new PipelineDocument(NodeFactory.replaceValue(root, keys, value), context);
  }

  /** Returns the names of all sources and components, in a mutable set. */
  public Set<String> getOwnerNames() {
    Set<String> names = new HashSet<>(getKeys("sources"));
    names.addAll(getKeys("components"));
    return names;
  }

  /** Returns a value that is equal for documents that differ only in layout and comments. */
  public Object describeContents() {
    return describeNode(root);
  }

  private static Object describeNode(Node node) {
    return switch (node) {
      case Node.Scalar scalar -> Map.entry(scalar.text(), scalar.plain());
      case Node.Sequence sequence ->
          sequence.items().stream().map(PipelineDocument::describeNode).toList();
      case Node.Mapping mapping ->
          mapping.entries().values().stream()
              .map(entry -> Map.of(entry.key().text(), describeNode(entry.value())))
              .toList();
    };
  }

  /**
   * Returns the keys of the mapping to which the nested {@code path} leads; none if it is absent.
   */
  public Set<String> getKeys(String... path) {
    Node node = root;
    for (String key : path) {
      node = node instanceof Node.Mapping mapping ? mapping.find(key) : null;
    }
    return node instanceof Node.Mapping mapping ? Set.copyOf(mapping.entries().keySet()) : Set.of();
  }

  /** Returns the {@code table} values of all components. */
  public List<String> getTableNames() {
    if (!(root.find("components") instanceof Node.Mapping components)) {
      return List.of();
    }
    List<String> names = new ArrayList<>();
    for (Node.Entry entry : components.entries().values()) {
      if (entry.value() instanceof Node.Mapping section
          && section.find("table") instanceof Node.Scalar table) {
        names.add(table.text());
      }
    }
    return names;
  }
}
