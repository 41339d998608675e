import io.sealflow.api.*;
import java.util.concurrent.locks.LockSupport;

/** Emits each id. The second negative id of a process times out, as on an overloaded machine. */
public final class Count implements Component {
  private InputField id;
  private Output output;

  @Override
  public void configure(Configuration configuration) {
    id = configuration.getInput("events").getField("id");
    output = configuration.getOutput("out");
    // Without a state slot, skip-record is documented to take all records with equal values.
    configuration.declareLong();
  }

  @Override
  public void onRecord(Row row, State state) {
    if (row.getLong(id) < 0) {
      int callbackCount = Integer.getInteger("count.callbacks", 0) + 1;
      System.setProperty("count.callbacks", "" + callbackCount);
      while (callbackCount == 2) {}
    } else if (row.getLong(id) % 1000 == 0) {
      // Leaves time to commit the first output entries before the step ends.
      LockSupport.parkNanos(20_000_000);
    }
    output.setLong(output.getField("id"), row.getLong(id)).emit();
  }
}
