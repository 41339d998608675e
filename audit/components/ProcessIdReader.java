package audit;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Row;
import io.sealflow.api.State;

/** Contradicts every declaration: its output differs on each replica. */
public final class ProcessIdReader implements Component {
  private Output output;
  private OutputField processId;

  @Override
  public void configure(Configuration configuration) {
    output = configuration.getOutput("rows");
    processId = output.getField("process_id");
  }

  @Override
  public void onRecord(Row row, State state) {
    output.setLong(processId, ProcessHandle.current().pid()).emit();
  }
}
