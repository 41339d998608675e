package io.sealflow.plan;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Source;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.StateHistory;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.operators.custom.CustomFactory;
import io.sealflow.operators.factory.Operators;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates operators, and answers the planner's questions without running custom code. */
public final class OperatorCatalog {
  /** Starts the options of a bundle that list the fields that custom classes read. */
  public static final String READS_PREFIX = "reads.";

  /** Starts the options that name the custom classes with {@link CustomFactory#hasPlainState}. */
  public static final String PLAIN_STATE_PREFIX = "plain_state.";

  private final ClassLoader classLoader;
  private final Map<String, String> options;
  private final StateHistory history;
  private final boolean hasCorrectedJars;

  /** By component, the corrected jars that apply to it alone. */
  private final Map<String, ClassLoader> componentLoaders;

  /** Creates a catalog; {@code options} may hold the result of {@link #describeCustomReads}. */
  public OperatorCatalog(ClassLoader classLoader, Map<String, String> options) {
    this(classLoader, options, StateHistory.NONE, false, Map.of());
  }

  private OperatorCatalog(
      ClassLoader classLoader,
      Map<String, String> options,
      StateHistory history,
      boolean hasCorrectedJars,
      Map<String, ClassLoader> componentLoaders) {
    this.componentLoaders = componentLoaders;
    this.hasCorrectedJars = hasCorrectedJars;
    this.history = history;
    this.classLoader = classLoader;
    this.options = options;
  }

  /** Returns a catalog that loads the custom classes from {@code jars}. */
  public OperatorCatalog withJars(List<byte[]> jars) {
    return new OperatorCatalog(
        ComponentJars.createCorrectionLoader(jars), options, history, true, Map.of());
  }

  /** Returns a catalog that loads only the class of {@code component} from {@code jars}. */
  public OperatorCatalog withJars(String component, List<byte[]> jars) {
    Map<String, ClassLoader> loaders = new HashMap<>(componentLoaders);
    loaders.put(component, ComponentJars.createCorrectionLoader(jars));
    return new OperatorCatalog(classLoader, options, history, hasCorrectedJars, loaders);
  }

  /** Returns a catalog with {@code mapper} applied to the loader of each set of jars. */
  public OperatorCatalog mapLoaders(UnaryOperator<ClassLoader> mapper) {
    Map<String, ClassLoader> loaders = new HashMap<>(componentLoaders);
    loaders.replaceAll((_, loader) -> mapper.apply(loader));
    return new OperatorCatalog(
        mapper.apply(classLoader), options, history, hasCorrectedJars, loaders);
  }

  /** See {@link ComponentJars#holdsLaterLibrary}. */
  public boolean holdsLaterLibrary(RuleVersion rules) {
    return Stream.concat(Stream.of(classLoader), componentLoaders.values().stream())
        .anyMatch(loader -> ComponentJars.holdsLaterLibrary(loader, rules));
  }

  public OperatorCatalog withHistory(StateHistory newHistory) {
    return new OperatorCatalog(
        classLoader, options, newHistory, hasCorrectedJars, componentLoaders);
  }

  public StateHistory getHistory() {
    return history;
  }

  /** Configures each custom class, and returns options that list the fields that it reads. */
  public Map<String, String> describeCustomReads(List<Component> components) {
    Map<String, String> reads = new HashMap<>();
    for (Component component : components) {
      if (component instanceof Component.Custom) {
        OperatorFactory factory = createFactory(component);
        for (int input = 0; input < component.getInputs().size(); input++) {
          List<String> fields = getReadFields(component, factory, input);
          reads.put(getReadsOption(component, input), String.join(",", fields));
        }
      }
    }
    return reads;
  }

  /** Configures each custom class, and returns the options that {@link #hasPlainState} reads. */
  public Map<String, String> describeCustomStates(List<Component> components) {
    Map<String, String> states = new HashMap<>();
    for (Component component : components) {
      if (component instanceof Component.Custom custom
          && CustomFactory.load(custom, classLoader).hasPlainState()) {
        states.put(PLAIN_STATE_PREFIX + component.getName(), "true");
      }
    }
    return states;
  }

  /** Returns false if that is unknown. */
  public boolean hasPlainState(Component component) {
    return options.containsKey(PLAIN_STATE_PREFIX + component.getName());
  }

  /** Returns the fields of {@code input} that the operator reads or copies, in schema order. */
  public static List<String> getReadFields(
      Component component, OperatorFactory factory, int input) {
    Schema schema = component.getInputs().get(input).schema();
    return factory.getReadColumns(input).stream()
        .mapToObj(column -> schema.getField(column).name())
        .toList();
  }

  /** Returns the factory of a component that runs in a stage. Loads a custom class. */
  public OperatorFactory createFactory(Component component) {
    if ((hasCorrectedJars || componentLoaders.containsKey(component.getName()))
        && component instanceof Component.Custom) {
      return CustomFactory.loadCorrection(
          history
              .recordVersions()
              .getDefinitions(component)
              .mapValues(Component.Custom.class::cast),
          componentLoaders.getOrDefault(component.getName(), classLoader));
    }
    return Operators.isStateless(component)
        ? new StatelessOperatorFactory(component, history.recordVersions())
        : Operators.createFactory(component, classLoader, history);
  }

  /** Returns the operator of an inline stream, or of a source's derived fields, or else null. */
  public static @Nullable StatelessOperator createInline(StreamGraph graph, String stream) {
    Component component = graph.findInline(stream);
    if (component != null) {
      return Operators.createStateless(component);
    }
    if (graph.findProducer(stream) != null) {
      return null;
    }
    Source source = graph.getPipeline().getSource(stream);
    return Operators.createDerivedFields(source);
  }

  public static boolean canInlineFail(StreamGraph graph, String stream) {
    Component component = graph.findInline(stream);
    if (component != null) {
      return new StatelessOperatorFactory(component, graph.getRecordVersions()).canFail();
    }
    StatelessOperator operator = createInline(graph, stream);
    return operator != null && operator.canFail();
  }

  /** Returns at least the fields that the operator reads. */
  public List<String> getShippedFields(Component component, int input) {
    if (!(component instanceof Component.Custom)) {
      return getReadFields(component, createFactory(component), input);
    }
    String reads = options.get(getReadsOption(component, input));
    return reads == null
        ? component.getInputs().get(input).schema().getNames()
        : List.of(reads.split(",", -1));
  }

  public boolean canFail(Component component) {
    return component instanceof Component.Custom
        || history.foldsWithHeldErrors().contains(component.getName())
        || createFactory(component).canFail();
  }

  public boolean canSpeculate(Component component) {
    return !(component instanceof Component.Custom) && createFactory(component).canSpeculate();
  }

  public boolean canCombine(Component component) {
    return !(component instanceof Component.Custom)
        && createFactory(component).createCombiner().isPresent();
  }

  private static String getReadsOption(Component component, int input) {
    return READS_PREFIX + component.getName() + "." + input;
  }
}
