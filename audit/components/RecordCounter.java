package audit;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Row;
import io.sealflow.api.State;

/** Emits 1, 2, 3, ... for the records of a partition, which is confluent. */
public final class RecordCounter implements Component {
  private LongSlot count;
  private Output output;
  private OutputField countField;

  @Override
  public void configure(Configuration configuration) {
    count = configuration.declareLong();
    output = configuration.getOutput("rows");
    countField = output.getField("event_count");
  }

  @Override
  public void onRecord(Row row, State state) {
    state.setLong(count, state.getLong(count) + 1);
    output.setLong(countField, state.getLong(count)).emit();
  }
}
