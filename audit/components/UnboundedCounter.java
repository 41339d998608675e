package audit;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.util.ArrayList;
import java.util.List;

/** Counts the records of a partition. It never returns for two ids, after it has counted them. */
public final class UnboundedCounter implements Component {
  private static final long LOOPING_ID = -1;
  private static final long ALLOCATING_ID = -2;

  private InputField id;
  private LongSlot count;
  private Output output;
  private OutputField countField;

  @Override
  public void configure(Configuration configuration) {
    id = configuration.getInput("events").getField("id");
    count = configuration.declareLong();
    output = configuration.getOutput("rows");
    countField = output.getField("event_count");
  }

  @Override
  public void onRecord(Row row, State state) {
    state.setLong(count, state.getLong(count) + 1);
    while (row.getLong(id) == LOOPING_ID) {
      Thread.onSpinWait();
    }
    List<long[]> arrays = new ArrayList<>();
    while (row.getLong(id) == ALLOCATING_ID) {
      arrays.add(new long[1_000]);
    }
  }

  @Override
  public void onClose(State state) {
    output.setLong(countField, state.getLong(count)).emit();
  }
}
