import io.sealflow.api.*;

/** Emits each count of its records, but exceeds the heap on an even id after an odd one. */
public final class Count implements Component {
  private InputField id;
  private LongSlot count;
  private LongSlot oddCount;
  private Output output;

  @Override
  public void configure(Configuration configuration) {
    id = configuration.getInput("events").getField("id");
    count = configuration.declareLong();
    oddCount = configuration.declareLong();
    output = configuration.getOutput("out");
  }

  @Override
  public void onRecord(Row row, State state) {
    boolean isPoison = row.getLong(id) % 2 == 0 && state.getLong(oddCount) > 0;
    long[] values = new long[isPoison ? Integer.MAX_VALUE : 1];
    state.setLong(count, state.getLong(count) + values.length);
    state.setLong(oddCount, state.getLong(oddCount) + row.getLong(id) % 2);
    output.setLong(output.getField("total"), state.getLong(count)).emit();
  }
}
