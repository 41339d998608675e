import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.io.File;

/** Emits a row for each record, but exceeds the heap while the file of a parameter exists. */
public final class Forward implements Component {
  private File failureFile;
  private Output output;

  @Override
  public void configure(Configuration configuration) {
    failureFile = new File((String) configuration.getParameters().get("failure_file"));
    output = configuration.getOutput("out");
  }

  @Override
  public void onRecord(Row row, State state) {
    long[] values = new long[failureFile.exists() ? Integer.MAX_VALUE : 1];
    output.setLong(output.getField("total"), values.length).emit();
  }
}
