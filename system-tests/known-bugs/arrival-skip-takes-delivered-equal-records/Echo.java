import io.sealflow.api.*;

/** Emits each id. The callback number SLOW_CALLBACK of a process exceeds its time, as on an overloaded machine. */
public final class Echo implements Component {
  private InputField id;
  private Output output;

  @Override
  public void configure(Configuration configuration) {
    id = configuration.getInput("events").getField("id");
    output = configuration.getOutput("out");
  }

  @Override
  public void onRecord(Row row, State state) {
    String callbackCount = String.valueOf(Integer.getInteger("echo.callbacks", 0) + 1);
    System.setProperty("echo.callbacks", callbackCount);
    boolean isSlow = callbackCount.equals(System.getenv("SLOW_CALLBACK"));
    for (long endNanos = System.nanoTime() + 30_000_000_000L; isSlow && System.nanoTime() < endNanos; ) {}
    output.setLong(output.getField("id"), row.getLong(id)).emit();
  }
}
