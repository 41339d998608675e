package io.sealflow.operators.custom;

import io.sealflow.api.Component;
import io.sealflow.api.MergeableComponent;
import io.sealflow.model.Component.Custom;
import io.sealflow.model.RuleVersion;
import io.sealflow.operators.InvalidComponentException;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.SharedTable;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.guard.CallbackMonitor;
import io.sealflow.operators.guard.ProcessDefaults;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.state.ScratchStore;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The factory of a custom component. Every operator gets its own instance of the class. */
public final class CustomFactory implements OperatorFactory {
  private static final Logger LOGGER = LoggerFactory.getLogger(CustomFactory.class);

  /** Loading happens once and may read a large resource, so it has more time than a callback. */
  private static final CallbackPolicy LOADING_POLICY =
      new CallbackPolicy(
          Duration.ofSeconds(20), List.of(), null, stuck -> LOGGER.error("{}", stuck.getMessage()));

  private final Custom definition;
  private final Versioned<Custom> definitions;
  private final Class<? extends Component> componentClass;
  private final List<BitSet> readColumns;
  private final CallbackPolicy policy;
  private final ScratchStore scratchStore;

  private CustomFactory(Versioned<Custom> definitions, Class<? extends Component> componentClass) {
    this.definitions = definitions;
    definition = definitions.getCurrent();
    this.componentClass = componentClass;
    policy = CallbackPolicy.UNLIMITED;
    readColumns = configureInstance(OperatorOptions.DEFAULT).getReadColumns();
    scratchStore = new ScratchStore();
  }

  private CustomFactory(CustomFactory original, CallbackPolicy policy, ScratchStore scratchStore) {
    this.scratchStore = scratchStore;
    definition = original.definition;
    definitions = original.definitions;
    componentClass = original.componentClass;
    readColumns = original.readColumns;
    this.policy = policy;
  }

  /** Loads the class and configures one instance, to learn which columns it reads. */
  public static CustomFactory load(Custom definition, ClassLoader classLoader) {
    return load(Versioned.of(definition), classLoader);
  }

  /** Loads the class of {@code definitions}, which differ only in their parameters. */
  public static CustomFactory load(Versioned<Custom> definitions, ClassLoader classLoader) {
    Custom definition = definitions.getCurrent();
    String prefix = "component '" + definition.getName() + "'";
    String className = definition.className();
    if (className == null) {
      throw new InvalidComponentException(prefix + " has no class, so it can only be analyzed");
    }
    ClassLoader selectedLoader = ComponentJars.selectLoader(classLoader, definition.rules());
    try {
      return CallbackMonitor.callGuarded(
          LOADING_POLICY,
          ComponentJars.getDefaults(selectedLoader),
          definition.getName(),
          "its initializers or configure",
          () ->
              new CustomFactory(
                  definitions, ComponentJars.loadComponentClass(className, selectedLoader)));
    } catch (PoisonRecordException exception) {
      throw new InvalidComponentException(String.valueOf(exception.getMessage()), exception);
    } catch (InvalidComponentException exception) {
      throw new InvalidComponentException(prefix + ": " + exception.getMessage(), exception);
    }
  }

  /**
   * Loads a corrected class. It gets the current parameters instead of any earlier ones with which
   * it cannot be configured.
   */
  public static CustomFactory loadCorrection(
      Versioned<Custom> definitions, ClassLoader classLoader) {
    Custom current = definitions.getCurrent();
    return load(
        definitions.mapValues(
            each -> acceptsParameters(each, current, classLoader) ? each : current),
        classLoader);
  }

  /** Returns whether an instance of {@code earlier} can use the state of one of {@code current}. */
  public static boolean acceptsParameters(Custom earlier, Custom current, ClassLoader classLoader) {
    if (earlier.hasParameters(current.parameters())) {
      return true;
    }
    CustomFactory factory = load(current, classLoader);
    try {
      CallbackMonitor.callGuarded(
          LOADING_POLICY,
          factory.getDefaults(),
          current.getName(),
          "its initializers or configure",
          () ->
              factory.configureEarlierInstance(
                  factory.configureInstance(OperatorOptions.DEFAULT), earlier.parameters()));
      return true;
    } catch (PoisonRecordException exception) {
      // A timeout depends on the node, so it must not select the parameters.
      throw new InvalidComponentException(String.valueOf(exception.getMessage()), exception);
    } catch (InvalidComponentException exception) {
      return false;
    }
  }

  @Override
  public boolean canFail() {
    return true;
  }

  @Override
  public List<String> getGateFields() {
    return definition.signature().getEffectiveGate();
  }

  @Override
  public BitSet getReadColumns(int input) {
    return (BitSet) readColumns.get(input).clone();
  }

  /** What a class declares about its state in {@code configure}. */
  public record DeclaredState(List<String> slotNames, boolean hasTimers, long timeToLiveMillis) {
    public boolean hasExpiry() {
      return timeToLiveMillis > 0;
    }
  }

  /** Configures an instance, and returns its declarations. */
  public DeclaredState describeState() {
    ComponentBinding binding = configureInstance(OperatorOptions.DEFAULT);
    return new DeclaredState(binding.slotNames, binding.hasTimers(), binding.getTimeToLiveMillis());
  }

  /** Returns whether the state can be stored and restored without running code of the class. */
  public boolean hasPlainState() {
    ComponentBinding binding = configureInstance(OperatorOptions.DEFAULT);
    return !binding.layout.hasUserCodec() && binding.collections.isEmpty();
  }

  @Override
  public CustomFactory withCallbackPolicy(CallbackPolicy newPolicy) {
    return new CustomFactory(this, newPolicy, scratchStore);
  }

  @Override
  public CustomFactory withScratchStore(ScratchStore store) {
    return new CustomFactory(this, policy, store);
  }

  public boolean isMergeable() {
    return MergeableComponent.class.isAssignableFrom(componentClass);
  }

  @Override
  public CustomOperator createOperator(OperatorOptions options, OperatorOutput output) {
    return createOperator(options, output, new FailureLogger(definition.getName()));
  }

  /** Creates an operator that passes whatever a callback throws to {@code failureListener}. */
  public CustomOperator createOperator(
      OperatorOptions options, OperatorOutput output, Consumer<Throwable> failureListener) {
    OperatorContext context = new OperatorContext(definition.signature(), options, output);
    ComponentBinding binding = configureInstance(options);
    CustomLogic logic =
        new CustomLogic(
            binding,
            createInstanceSuppliers(binding),
            context,
            policy,
            scratchStore,
            failureListener);
    return new CustomOperator(context, readColumns, logic);
  }

  /** Returns the defaults that the component's code needs, or null if any will do. */
  public @Nullable ProcessDefaults getDefaults() {
    return ComponentJars.getDefaults(componentClass.getClassLoader());
  }

  private Component createInstance() {
    String className = componentClass.getName();
    try {
      return componentClass.getConstructor().newInstance();
    } catch (InvocationTargetException exception) {
      throw new InvalidComponentException(
          "the constructor of " + className + " threw " + exception.getCause(), exception);
    } catch (ReflectiveOperationException exception) {
      throw new InvalidComponentException(
          className + " must be a public class with a public constructor without parameters",
          exception);
    }
  }

  private ComponentBinding configureInstance(OperatorOptions options) {
    SharedTable table = options.sharedTable();
    StateLayout layout =
        table == null ? new StateLayout() : table.getLayout().createSharingLayout();
    return configureNewInstance(
        instance ->
            ComponentBinding.configure(definition, instance, options.timerRules(), layout, policy));
  }

  /** An instance with earlier parameters is created only if a record of their version arrives. */
  private Versioned<Supplier<Component>> createInstanceSuppliers(ComponentBinding binding) {
    Map<Object, Component> instances = new HashMap<>();
    instances.put(getInstanceKey(definition), binding.instance);
    return definitions.mapValues(
        each ->
            () ->
                instances.computeIfAbsent(
                    getInstanceKey(each),
                    _ -> configureEarlierInstance(binding, each.parameters())));
  }

  private static Object getInstanceKey(Custom custom) {
    return custom.rules().isAtLeast(RuleVersion.V5)
        ? Custom.describeParameters(custom.parameters())
        : custom.parameters();
  }

  private Component configureEarlierInstance(
      ComponentBinding binding, Map<String, Object> parameters) {
    return configureNewInstance(
        instance -> {
          binding.configureEarlierInstance(instance, parameters);
          return instance;
        });
  }

  private <T> T configureNewInstance(Function<Component, T> configure) {
    return CallbackMonitor.callGuarded(
        CallbackPolicy.UNLIMITED,
        getDefaults(),
        definition.getName(),
        "configure",
        () -> {
          Component instance = createInstance();
          try {
            return configure.apply(instance);
          } catch (VirtualMachineError error) {
            throw error;
          } catch (Throwable exception) {
            throw new InvalidComponentException(
                componentClass.getName() + ".configure threw " + exception, exception);
          }
        });
  }
}
