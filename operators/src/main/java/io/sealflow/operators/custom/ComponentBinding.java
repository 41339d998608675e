package io.sealflow.operators.custom;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.DoubleSlot;
import io.sealflow.api.Field;
import io.sealflow.api.Input;
import io.sealflow.api.InputField;
import io.sealflow.api.ListSlot;
import io.sealflow.api.LongArraySlot;
import io.sealflow.api.LongSlot;
import io.sealflow.api.MapSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Schema;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.model.Component.Custom;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.PathLabel;
import io.sealflow.model.Release;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.model.TimerRules;
import io.sealflow.operators.collection.TreePageCodec;
import io.sealflow.operators.collection.TreeStorage;
import io.sealflow.operators.guard.CodecGuard;
import io.sealflow.operators.guard.GuardedCodec;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.StringPool;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.engine.CallbackPolicy;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A configured instance of a custom component, with its handles and its declared state. */
final class ComponentBinding implements Configuration {
  static final int KEY_INPUT = -1;

  final Component instance;
  final StateLayout layout;
  final List<Input> inputs = new ArrayList<>();
  final List<OutputWriter> outputs = new ArrayList<>();

  /** By object index: where a string is stored as a code of the {@link StringPool}, if it is. */
  final Map<Integer, StateLayout.BitField> stringCodes = new HashMap<>();

  /** The indexes of the objects that need an {@link ObjectBackup}. */
  final BitSet mutableObjects = new BitSet();

  /** The heap of a partition's long arrays that are objects. */
  long longArrayBytes;

  /** The type of each declared slot, in the order of declaration. */
  final List<String> slotNames = new ArrayList<>();

  /** The indexes of the component's other objects. */
  final List<Integer> declaredObjects = new ArrayList<>();

  /** The map and list slots, by the indexes of their handles. */
  final List<CollectionBuffer.Declaration> collections = new ArrayList<>();

  final Invocation invocation;

  private final Custom definition;
  private final Schema keySchema;
  private final CodecGuard codecGuard;
  private final List<BitSet> readColumns = new ArrayList<>();
  private final Map<String, Integer> unnamedSlotCounts = new HashMap<>();
  private final Map<String, Integer> slotIndexes = new HashMap<>();

  /** Not null while {@link #configureEarlierInstance} runs. */
  private @Nullable Map<String, Object> earlierParameters;

  private long timeToLiveMillis;

  private boolean hasTimers;
  private boolean isConfigured;

  private ComponentBinding(
      Custom definition,
      Component instance,
      TimerRules timerRules,
      StateLayout layout,
      CallbackPolicy policy) {
    codecGuard = new CodecGuard(policy, definition.getName());
    this.layout = layout;
    this.definition = definition;
    this.instance = instance;
    Signature signature = definition.signature();
    Gate gate = Gate.of(signature);
    keySchema = gate.getSchema();
    for (Signature.Input input : signature.inputs()) {
      BitSet columns = gate.getColumns(inputs.size());
      signature.paths().stream()
          .filter(path -> path.from().equals(input.name()) && path.emits() && !path.isFinal())
          .flatMap(path -> path.preserves().values().stream())
          .forEach(field -> columns.set(input.schema().requireIndex(field)));
      readColumns.add(columns);
      inputs.add(new InputHandle(input, inputs.size()));
    }
    invocation = new Invocation(inputs);
    for (int output = 0; output < signature.outputs().size(); output++) {
      outputs.add(new OutputWriter(definition, output, invocation, timerRules));
    }
  }

  static ComponentBinding configure(
      Custom definition,
      Component instance,
      TimerRules timerRules,
      StateLayout layout,
      CallbackPolicy policy) {
    ComponentBinding binding =
        new ComponentBinding(definition, instance, timerRules, layout, policy);
    instance.configure(binding);
    binding.isConfigured = true;

    return binding;
  }

  /** Gives {@code earlier} the handles of {@link #instance}, whose expiry and timers apply. */
  void configureEarlierInstance(Component earlier, Map<String, Object> parameters) {
    List<Object> shippedColumns = readColumns.stream().map(BitSet::clone).toList();
    long currentTimeToLiveMillis = timeToLiveMillis;
    boolean hadTimers = hasTimers;
    unnamedSlotCounts.clear();
    earlierParameters = parameters;
    isConfigured = false;
    earlier.configure(this);
    isConfigured = true;
    earlierParameters = null;
    timeToLiveMillis = currentTimeToLiveMillis;
    if (hasTimers != hadTimers || !shippedColumns.equals(List.<Object>copyOf(readColumns))) {
      throw new IllegalStateException(
          "the earlier parameters " + parameters + " need other fields or timers");
    }
  }

  List<BitSet> getReadColumns() {
    return readColumns;
  }

  /** Returns 0 if state never expires. */
  long getTimeToLiveMillis() {
    return timeToLiveMillis;
  }

  RuleVersion getRules() {
    return definition.rules();
  }

  boolean hasTimers() {
    return hasTimers;
  }

  @Override
  public Input getInput(String name) {
    return findByName("input", name, inputs, Input::getName);
  }

  @Override
  public List<Input> getInputs() {
    return List.copyOf(inputs);
  }

  @Override
  public Output getOutput(String name) {
    return findByName("output", name, outputs, Output::getName);
  }

  @Override
  public Map<String, Object> getParameters() {
    return earlierParameters == null ? definition.parameters() : earlierParameters;
  }

  @Override
  public InputField getKeyField(String name) {
    Field field = findByName("gate field", name, keySchema.fields(), Field::name);
    return new InputField(name, field.type().getBaseType(), KEY_INPUT, keySchema.indexOf(name));
  }

  @Override
  public LongSlot declareLong() {
    return new LongSlot(declareSlot("declareLong", null, "long", layout::addWord));
  }

  @Override
  public LongSlot declareLong(String name) {
    return new LongSlot(declareSlot("declareLong", name, "long", layout::addWord));
  }

  @Override
  public DoubleSlot declareDouble() {
    return new DoubleSlot(declareSlot("declareDouble", null, "double", layout::addWord));
  }

  @Override
  public DoubleSlot declareDouble(String name) {
    return new DoubleSlot(declareSlot("declareDouble", name, "double", layout::addWord));
  }

  @Override
  public LongArraySlot declareLongArray(int length) {
    return addLongArray(null, length);
  }

  @Override
  public LongArraySlot declareLongArray(String name, int length) {
    return addLongArray(name, length);
  }

  private LongArraySlot addLongArray(@Nullable String name, int length) {

    if (length <= 0) {
      throw new IllegalArgumentException("the array length " + length + " is not positive");
    }
    longArrayBytes += length <= StateView.MAX_INLINE_ARRAY_LENGTH ? 0 : (long) Long.BYTES * length;
    return new LongArraySlot(
        declareSlot(
            "declareLongArray",
            name,
            "long[" + length + "]",
            field ->
                length <= StateView.MAX_INLINE_ARRAY_LENGTH
                    ? layout.addWords(field, length)
                    : addPlainObject(field, new LongArrayCodec(length))),
        length);
  }

  @Override
  public <T> ObjectSlot<T> declareObject(Codec<T> codec) {
    return addObject(null, codec);
  }

  @Override
  public <T> ObjectSlot<T> declareObject(String name, Codec<T> codec) {
    return addObject(name, codec);
  }

  private <T> ObjectSlot<T> addObject(@Nullable String name, Codec<T> codec) {
    return new ObjectSlot<>(
        codec.equals(Codec.STRING)
            ? declareSlot("declareObject", name, "string", this::addString)
            : declareSlot("declareObject", name, "object", field -> addUserObject(field, codec)),
        codec);
  }

  private int addUserObject(String field, Codec<?> codec) {
    layout.declareUserCodec();
    int index = addPlainObject(field, GuardedCodec.wrapCodec(codec, codecGuard));
    mutableObjects.set(index, getRules().isAtLeast(RuleVersion.V3));
    return index;
  }

  @Override
  public <K, V> MapSlot<K, V> declareMap(String name, Codec<K> keyCodec, Codec<V> valueCodec) {
    String type = "map<" + getTypeName(keyCodec) + ", " + getTypeName(valueCodec) + ">";
    return new MapSlot<>(
        declareSlot("declareMap", name, type, field -> addCollection(field, keyCodec, valueCodec)),
        keyCodec,
        valueCodec);
  }

  @Override
  public <T> ListSlot<T> declareList(String name, Codec<T> codec) {
    String type = "list<" + getTypeName(codec) + ">";
    return new ListSlot<>(
        declareSlot("declareList", name, type, field -> addCollection(field, Codec.LONG, codec)),
        codec);
  }

  private static String getTypeName(Codec<?> codec) {
    if (codec.equals(Codec.LONG)) {
      return "long";
    }
    return codec.equals(Codec.STRING) ? "string" : "object";
  }

  private int addCollection(String field, Codec<?> keyCodec, Codec<?> valueCodec) {
    TreePageCodec codec =
        new TreePageCodec(
            field,
            GuardedCodec.wrapCodec(keyCodec, codecGuard),
            GuardedCodec.wrapCodec(valueCodec, codecGuard));
    declaredObjects.add(codec.addPageObject(layout, field));
    collections.add(
        new CollectionBuffer.Declaration(
            field,
            codec,
            declaredObjects.getLast(),
            layout.addWords("counters of " + field, TreeStorage.Counter.values().length)));
    return collections.size() - 1;
  }

  private int addString(String field) {
    StateLayout.PooledString string = layout.addPooledString(field);
    stringCodes.put(string.object(), string.code());
    return string.object();
  }

  /**
   * Returns the index of a slot, which {@code addField} allocates by its name in snapshots. The
   * slots without a {@code name} are numbered within their {@code type}.
   */
  private int declareSlot(
      String method, @Nullable String name, String type, ToIntFunction<String> addField) {
    requireConfiguring(method);
    String field =
        type
            + " "
            + (name == null
                ? "#" + unnamedSlotCounts.merge(type, 1, Integer::sum)
                : "'" + name + "'");
    if (earlierParameters == null) {
      slotNames.add(field);
      slotIndexes.put(field, addField.applyAsInt(field));
    }
    Integer index = slotIndexes.get(field);
    if (index == null) {
      throw new IllegalStateException(
          "the earlier parameters " + earlierParameters + " need the slot " + field);
    }
    return index;
  }

  @Override
  public void setStateExpiry(Duration timeToLive) {
    requireEventTime("setStateExpiry");
    if (timeToLive.toMillis() <= 0) {
      throw new IllegalArgumentException("timeToLive " + timeToLive + " is less than 1 ms");
    }
    timeToLiveMillis = timeToLive.toMillis();
  }

  @Override
  public void enableTimers() {
    requireEventTime("enableTimers");
    hasTimers = true;
  }

  /**
   * If a partition could also close, then the size of a seal step would decide whether a timer
   * fires before that close, and the output would differ between runs.
   */
  private void requireEventTime(String method) {
    requireConfiguring(method);
    Signature signature = definition.signature();
    if (signature.release() != Release.PREFIX
        || signature.forceOrder()
        || signature.orderBy().isEmpty()
        || signature.paths().stream().noneMatch(path -> path.label() == PathLabel.OW)) {
      throw new IllegalStateException(
          method + " requires an OW path, order_by and release: prefix, without force_order");
    }
    if (signature.paths().stream().anyMatch(ComponentPath::isFinal)
        || keySchema.fields().stream().anyMatch(field -> field.type().isTimestamp())) {
      throw new IllegalStateException(
          method
              + " requires a gate without timestamps and no final path; use onClose for windows");
    }
    String timeField = signature.orderBy().getFirst().field();
    for (int input = 0; input < inputs.size(); input++) {
      readColumns.get(input).set(inputs.get(input).getSchema().requireIndex(timeField));
    }
  }

  private void requireConfiguring(String method) {
    if (isConfigured) {
      throw new IllegalStateException(method + " is valid only during configure");
    }
  }

  private static <T> T findByName(
      String kind, String name, List<T> candidates, Function<T, String> getName) {
    List<String> names = candidates.stream().map(getName).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException(
          "no " + kind + " '" + name + "'; expected one of " + names);
    }
    return candidates.get(names.indexOf(name));
  }

  private final class InputHandle implements Input {
    private final Signature.Input input;
    private final int position;

    InputHandle(Signature.Input input, int position) {
      this.input = input;
      this.position = position;
    }

    @Override
    public String getName() {
      return input.name();
    }

    @Override
    public Schema getSchema() {
      return Timestamps.roundToMillis(input.schema());
    }

    @Override
    public InputField getField(String name) {
      requireConfiguring("Input.getField");
      int column = input.schema().requireIndex(name);
      readColumns.get(position).set(column);
      return new InputField(
          name, input.schema().getField(column).type().getBaseType(), position, column);
    }
  }

  private record LongArrayCodec(int length) implements Codec<long[]> {
    @Override
    public void write(long[] values, DataOutput output) throws IOException {
      WireWriter writer = new WireWriter(length);
      Arrays.stream(values).forEach(writer::writeSigned);
      output.writeInt(writer.size());
      output.write(writer.getBuffer(), 0, writer.size());
    }

    @Override
    public long[] read(DataInput input) throws IOException {
      byte[] bytes = new byte[input.readInt()];
      input.readFully(bytes);
      return LongStream.generate(new WireReader(bytes)::readSigned).limit(length).toArray();
    }
  }

  private int addPlainObject(String field, Codec<?> codec) {
    declaredObjects.add(layout.addObject(field, codec));
    return declaredObjects.getLast();
  }
}
