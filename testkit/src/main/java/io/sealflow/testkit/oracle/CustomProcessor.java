package io.sealflow.testkit.oracle;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Signature;
import io.sealflow.model.TimerRules;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hosts a custom component, with its state in hash maps. */
final class CustomProcessor implements Processor {
  private final Signature signature;
  private final List<String> gate;
  private final TimerRules timerRules;
  private final Emitter emitter;
  private final io.sealflow.api.Component instance;
  private final CustomConfiguration configuration;
  private final Map<Tuple, CustomState> states = new LinkedHashMap<>();

  /** For each partition, the timers since its last written record. */
  private final Map<Tuple, Integer> chainLengths = new HashMap<>();

  CustomProcessor(
      Component.Custom custom, TimerRules timerRules, ClassLoader classLoader, Emitter emitter) {
    this.timerRules = timerRules;
    this.emitter = emitter;
    signature = custom.signature();
    gate = signature.getEffectiveGate();
    try {
      instance =
          classLoader
              .loadClass(requireNonNull(custom.className(), "the component has no class"))
              .asSubclass(io.sealflow.api.Component.class)
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException("cannot instantiate " + custom.className(), exception);
    }
    configuration = new CustomConfiguration(custom);
    instance.configure(configuration);
  }

  @Override
  public void processRecord(int input, Tuple row) {
    Signature.Input declaration = signature.inputs().get(input);
    Schema schema = declaration.schema();
    Tuple key = Times.createKeyReader(signature.getInputSchemas(), input, gate).apply(row);
    Long timeMillis = findTimeMillis(schema, row);
    if (timeMillis != null) {
      advanceTime(key, timeMillis);
    }
    Predicate<ComponentPath> isFromInput = path -> path.from().equals(declaration.name());
    boolean isWriter = signature.getWriters().contains(declaration);
    CustomState state = copyState(key);
    runCallback(
        isFromInput.and(path -> !path.isFinal()),
        schema.getNames(),
        row,
        _ -> Map.of(),
        () -> instance.onRecord(new CustomRow(configuration.getInputs().get(input), row), state));
    if (isWriter) {
      chainLengths.remove(key);
      state.setLastRecordMillis(timeMillis == null ? 0 : timeMillis);
      storeState(key, state);
    }
  }

  @Override
  public void closePartitions() {
    for (Tuple key : List.copyOf(states.keySet())) {
      advanceTime(key, Long.MAX_VALUE);
      if (states.containsKey(key) && findPaths(ComponentPath::isFinal).findAny().isPresent()) {
        emitter.runGuarded(
            key,
            () ->
                runCallback(
                    ComponentPath::isFinal,
                    gate,
                    key,
                    _ -> Map.of(),
                    () -> instance.onClose(copyState(key))));
      }
    }
  }

  /** Returns the value of the first {@code order_by} field, if that is a timestamp. */
  private @Nullable Long findTimeMillis(Schema schema, Tuple row) {
    if (signature.orderBy().isEmpty()) {
      return null;
    }
    int index = schema.requireIndex(signature.orderBy().getFirst().field());
    return schema.getField(index).type().isTimestamp()
        ? (Long) Times.roundDown(row.get(index))
        : null;
  }

  /** Fires the partition's timers before {@code timeMillis}, then discards it if it has expired. */
  private void advanceTime(Tuple key, long timeMillis) {
    Duration timeToLive = configuration.getTimeToLive();
    for (CustomState state = states.get(key); state != null; state = states.get(key)) {
      Long timerMillis = state.getTimerMillis();
      long expiryMillis =
          timeToLive == null ? Long.MAX_VALUE : state.getLastRecordMillis() + timeToLive.toMillis();
      if (timerMillis != null && timerMillis < timeMillis && timerMillis < expiryMillis) {
        state.cancelTimer();
        emitter.runGuarded(key, () -> fireTimer(key, timerMillis));

      } else if (timeToLive != null && expiryMillis <= timeMillis) {
        states.remove(key);
      } else {
        return;
      }
    }
  }

  private void fireTimer(Tuple key, long timerMillis) {
    if (chainLengths.merge(key, 1, Integer::sum) > timerRules.maxChainLength()) {
      throw new IllegalStateException("the chain of timers is too long");
    }
    CustomState state = copyState(key);
    runCallback(
        path -> path.label() == PathLabel.OW,
        gate,
        key,
        output -> computeTimes(output, timerMillis),
        () -> instance.onTimer(timerMillis, state));
    storeState(key, state);
  }

  private Map<String, Long> computeTimes(String output, long timerMillis) {
    Map<String, Long> times = new HashMap<>();
    timerRules
        .outputTimes()
        .getOrDefault(output, Map.of())
        .forEach((field, mapping) -> times.put(field, mapping.apply(timerMillis)));
    return times;
  }

  /**
   * Runs {@code callback}, whose output is caused by {@code cause} along the matching paths.
   *
   * @param computedFields returns the further fixed fields of an output
   */
  private void runCallback(
      Predicate<ComponentPath> isActive,
      List<String> causeFields,
      Tuple cause,
      Function<String, Map<String, Long>> computedFields,
      Runnable callback) {
    for (CustomOutput output : configuration.getOutputs()) {
      Map<String, @Nullable Object> preserved = null;
      for (ComponentPath path : findPaths(isActive).toList()) {
        if (path.emits() && path.to().equals(output.getName())) {
          preserved =
              preserved == null
                  ? new HashMap<String, @Nullable Object>(computedFields.apply(path.to()))
                  : preserved;
          for (Map.Entry<String, String> entry : path.preserves().entrySet()) {
            if (causeFields.contains(entry.getValue())) {
              preserved.put(entry.getKey(), cause.get(causeFields.indexOf(entry.getValue())));
            }
          }
        }
      }
      output.beginCallback(preserved);
    }
    callback.run();
    configuration.getOutputs().forEach(output -> output.commitCallback(emitter));
  }

  private Stream<ComponentPath> findPaths(Predicate<ComponentPath> condition) {
    return signature.paths().stream().filter(condition);
  }

  private CustomState copyState(Tuple key) {
    CustomState state = states.get(key);
    return state == null ? new CustomState(new CustomRow(null, key)) : state.copyState();
  }

  private void storeState(Tuple key, CustomState state) {
    if (state.isEmpty()) {
      states.remove(key);
    } else {
      states.put(key, state);
    }
  }
}
