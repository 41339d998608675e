import io.sealflow.api.*;

/** Emits each id, but overflows the stack after the time in it, as a less capable machine would. */
public final class Count implements Component {
  private InputField id;
  private Output output;

  @Override
  public void configure(Configuration configuration) {
    id = configuration.getInput("events").getField("id");
    output = configuration.getOutput("out");
  }

  @Override
  public void onRecord(Row row, State state) {
    if (System.currentTimeMillis() > row.getLong(id)) {
      overflowStack(0);
    }
    output.setLong(output.getField("id"), row.getLong(id)).emit();
  }

  private static int overflowStack(int depth) {
    return overflowStack(depth + 1) + 1;
  }
}
