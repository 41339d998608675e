package io.sealflow.testkit.oracle;

import io.sealflow.api.Codec;
import io.sealflow.api.Configuration;
import io.sealflow.api.DoubleSlot;
import io.sealflow.api.FieldType;
import io.sealflow.api.Input;
import io.sealflow.api.InputField;
import io.sealflow.api.ListSlot;
import io.sealflow.api.LongArraySlot;
import io.sealflow.api.LongSlot;
import io.sealflow.api.MapSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.protocol.batch.Timestamps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records the handles and state that a custom component declares. */
final class CustomConfiguration implements Configuration {
  private final Component.Custom custom;
  private final List<Input> inputs = new ArrayList<>();
  private final List<CustomOutput> outputs = new ArrayList<>();

  private int slotCount;
  private @Nullable Duration timeToLive;

  private final class InputHandle implements Input {
    private final int position;

    InputHandle(int position) {
      this.position = position;
    }

    @Override
    public String getName() {
      return custom.getInputs().get(position).name();
    }

    @Override
    public Schema getSchema() {
      return Timestamps.roundToMillis(custom.getInputs().get(position).schema());
    }

    @Override
    public InputField getField(String name) {
      int column = getSchema().requireIndex(name);
      return new InputField(name, getSchema().getField(column).type(), position, column);
    }
  }

  CustomConfiguration(Component.Custom custom) {
    this.custom = custom;
    for (int position = 0; position < custom.getInputs().size(); position++) {
      inputs.add(new InputHandle(position));
    }
    for (Signature.Output output : custom.getOutputs()) {
      outputs.add(new CustomOutput(outputs.size(), output));
    }
  }

  List<CustomOutput> getOutputs() {
    return outputs;
  }

  @Nullable Duration getTimeToLive() {
    return timeToLive;
  }

  @Override
  public Input getInput(String name) {
    return inputs.get(custom.getInputs().indexOf(custom.signature().getInput(name)));
  }

  @Override
  public List<Input> getInputs() {
    return inputs;
  }

  @Override
  public Output getOutput(String name) {
    return outputs.stream()
        .filter(output -> output.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no output '" + name + "'"));
  }

  @Override
  public Map<String, Object> getParameters() {
    return custom.parameters();
  }

  @Override
  public InputField getKeyField(String name) {
    Schema schema = inputs.getFirst().getSchema();
    FieldType type = schema.getField(schema.requireIndex(name)).type();
    return new InputField(name, type, -1, custom.signature().getEffectiveGate().indexOf(name));
  }

  @Override
  public LongSlot declareLong() {
    return new LongSlot(slotCount++);
  }

  @Override
  public DoubleSlot declareDouble() {
    return new DoubleSlot(slotCount++);
  }

  @Override
  public LongArraySlot declareLongArray(int length) {
    return new LongArraySlot(slotCount++, length);
  }

  @Override
  public <T> ObjectSlot<T> declareObject(Codec<T> codec) {
    return new ObjectSlot<>(slotCount++, codec);
  }

  @Override
  public <K, V> MapSlot<K, V> declareMap(String name, Codec<K> keyCodec, Codec<V> valueCodec) {
    return new MapSlot<>(slotCount++, keyCodec, valueCodec);
  }

  @Override
  public <T> ListSlot<T> declareList(String name, Codec<T> codec) {
    return new ListSlot<>(slotCount++, codec);
  }

  @Override
  public void setStateExpiry(Duration newTimeToLive) {
    timeToLive = newTimeToLive;
  }

  @Override
  public void enableTimers() {
    // Timers are always available in the oracle.
  }
}
