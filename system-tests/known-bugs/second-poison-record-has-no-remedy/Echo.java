import io.sealflow.api.*;

/** Emits each id three times, and never returns for a negative one. */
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
    while (row.getLong(id) < 0) {}
    for (int count = 0; count < 3; count++) {
      output.setLong(output.getField("id"), row.getLong(id)).emit();
    }
  }
}
