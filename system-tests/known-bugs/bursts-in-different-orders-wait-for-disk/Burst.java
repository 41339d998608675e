import io.sealflow.api.*;
import java.util.SplittableRandom;

/** Emits 8,192 rows of 32 bytes for each record. */
public final class Burst implements Component {
  private InputField id;
  private Output output;
  private final OutputField[] fields = new OutputField[4];

  @Override
  public void configure(Configuration configuration) {
    id = configuration.getInput("events").getField("id");
    output = configuration.getOutput("out");
    for (int index = 0; index < fields.length; index++) {
      fields[index] = output.getField("value_" + index);
    }
  }

  @Override
  public void onRecord(Row row, State state) {
    SplittableRandom random = new SplittableRandom(row.getLong(id));
    for (int index = 0; index < 8192; index++) {
      for (OutputField field : fields) {
        output.setLong(field, random.nextLong());
      }
      output.emit();
    }
  }
}
