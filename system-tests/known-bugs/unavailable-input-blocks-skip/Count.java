import io.sealflow.api.*;

/** Emits the id of each query, and overflows the stack for a negative id. */
public final class Count implements Component {
  private Input queries;
  private InputField id;
  private Output output;

  @Override
  public void configure(Configuration configuration) {
    queries = configuration.getInput("queries");
    id = queries.getField("id");
    output = configuration.getOutput("out");
  }

  @Override
  public void onRecord(Row row, State state) {
    if (!row.getInput().equals(queries)) {
      return;
    }
    if (row.getLong(id) < 0) {
      overflowStack(0);
    }
    output.setLong(output.getField("id"), row.getLong(id)).emit();
  }

  private static int overflowStack(int depth) {
    return overflowStack(depth + 1) + 1;
  }
}
