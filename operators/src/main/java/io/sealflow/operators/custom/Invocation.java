package io.sealflow.operators.custom;

import io.sealflow.api.Input;
import io.sealflow.api.Row;
import java.util.List;

/** The callback that is running: its kind, and the record or partition that causes it. */
final class Invocation {
  /** The callbacks of a component. */
  enum Callback {
    NONE,
    RECORD,
    TIMER,
    CLOSE
  }

  final RecordView record = new RecordView();
  final ValuesView key = new ValuesView(this);
  Callback callback = Callback.NONE;
  int input;
  int row;

  /** The event time of the record or timer, if the component uses timers or expiry. */
  long timeMillis;

  /** The index of the parameters with which records are processed. */
  int definitionIndex;

  /** Whether the callback has called a method of an output. */
  boolean hasUsedOutput;

  private final List<Input> inputs;

  Invocation(List<Input> inputs) {
    this.inputs = inputs;
  }

  /** The {@link Row} that {@code onRecord} receives. */
  final class RecordView extends ValuesView implements Row {
    RecordView() {
      super(Invocation.this);
    }

    @Override
    public Input getInput() {
      return inputs.get(input);
    }
  }
}
