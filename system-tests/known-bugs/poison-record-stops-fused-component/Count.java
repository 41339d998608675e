import io.sealflow.api.*;

/** Counts the records of a partition, and exceeds the heap on the third. */
public final class Count implements Component {
  private LongSlot count;
  private Output counts;

  @Override
  public void configure(Configuration configuration) {
    count = configuration.declareLong();
    counts = configuration.getOutput("counts");
  }

  @Override
  public void onRecord(Row row, State state) {
    state.setLong(count, state.getLong(count) + 1);
    if (state.getLong(count) == 3) {
      state.setLong(count, new long[Integer.MAX_VALUE].length);
    }
  }

  @Override
  public void onClose(State state) {
    counts.setLong(counts.getField("total"), state.getLong(count)).emit();
  }
}
