import io.sealflow.api.*;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** Counts records, but blocks on an even id after an odd one. Without an even id, it is slow. */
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
    if (row.getLong(id) % 2 == 0 && state.getLong(oddCount) > 0) {
      new Semaphore(0).acquireUninterruptibly();
    }
    if (state.getLong(count) == state.getLong(oddCount) && state.getLong(count) % 100 == 0) {
      LockSupport.parkNanos(5_000_000);
    }
    state.setLong(count, state.getLong(count) + 1);
    state.setLong(oddCount, state.getLong(oddCount) + row.getLong(id) % 2);
  }

  @Override
  public void onClose(State state) {
    output.setLong(output.getField("total"), state.getLong(count)).emit();
  }
}
