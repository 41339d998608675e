package audit;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.DoubleSlot;
import io.sealflow.api.InputField;
import io.sealflow.api.LongArraySlot;
import io.sealflow.api.LongSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.util.List;
import java.util.Objects;

/** Uses every kind of slot. A record whose id is a multiple of 97 throws after its assignments. */
public final class PartitionSummary implements Component {
  private InputField id;
  private InputField label;
  private LongSlot digest;
  private DoubleSlot average;

  /** One array is stored beside the key, and the other is too long for that. */
  private List<LongArraySlot> histograms;

  private ObjectSlot<String> lastLabel;
  private Output output;
  private List<OutputField> fields;

  @Override
  public void configure(Configuration configuration) {
    id = configuration.getInput("events").getField("id");
    label = configuration.getInput("events").getField("label");
    digest = configuration.declareLong();
    average = configuration.declareDouble();
    histograms = List.of(configuration.declareLongArray(3), configuration.declareLongArray(70));
    lastLabel = configuration.declareObject(Codec.STRING);
    output = configuration.getOutput("rows");
    fields = List.of("digest", "average", "last_label").stream().map(output::getField).toList();
  }

  @Override
  public void onRecord(Row row, State state) {
    long value = row.getLong(id);
    state.setLong(digest, RunningDigest.extendDigest(state.getLong(digest), value));
    state.setDouble(average, state.getDouble(average) * 0.9 + value);
    for (LongArraySlot histogram : histograms) {
      int index = Math.floorMod(value, histogram.length());
      state.setLong(histogram, index, state.getLong(histogram, index) + 1);
    }
    state.setObject(lastLabel, row.isNull(label) ? null : row.getString(label) + value % 2_000);
    if (value % 97 == 0) {
      throw new IllegalArgumentException("id " + value + " is a multiple of 97");
    }
  }

  @Override
  public void onClose(State state) {
    long result = state.getLong(digest);
    for (LongArraySlot histogram : histograms) {
      for (int index = 0; index < histogram.length(); index++) {
        result = RunningDigest.extendDigest(result, state.getLong(histogram, index));
      }
    }
    output
        .setLong(fields.get(0), result)
        .setDouble(fields.get(1), state.getDouble(average))
        .setString(fields.get(2), Objects.requireNonNullElse(state.getObject(lastLabel), "none"))
        .emit();
  }
}
