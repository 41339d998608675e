package io.sealflow.testkit.plan;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.Input;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps an order-sensitive hash of the field {@code v} of the inputs whose names start with
 * "write". The parameter {@code emitting} lists the inputs whose records emit the hash. With {@code
 * commutative}, the hash is a sum. A record with the value -5 fails.
 */
public final class Digest implements Component {
  private final Map<String, InputField> values = new HashMap<>();
  private List<?> emitting;
  private long multiplier;
  private LongSlot digest;
  private Output output;
  private OutputField outputValue;

  @Override
  public void configure(Configuration configuration) {
    for (Input input : configuration.getInputs()) {
      values.put(input.getName(), input.getField("v"));
    }
    emitting = (List<?>) configuration.getParameters().get("emitting");
    multiplier = configuration.getParameters().get("commutative").equals(true) ? 1 : 31;
    digest = configuration.declareLong();
    output = configuration.getOutput("out");
    outputValue = output.getField("v");
  }

  @Override
  public void onRecord(Row row, State state) {
    String input = row.getInput().getName();
    long value = row.getLong(values.get(input));
    if (value == -5) {
      throw new IllegalArgumentException("v is -5");
    }
    long hash =
        Math.floorMod(state.getLong(digest) * multiplier + value % 101 + input.length(), 101);
    if (input.startsWith("write")) {
      state.setLong(digest, hash);
    }
    if (emitting.contains(input)) {
      output.setLong(outputValue, hash).emit();
    }
  }

  @Override
  public void onClose(State state) {
    output.setLong(outputValue, state.getLong(digest)).emit();
  }
}
