package io.sealflow.engine.shard;

import io.sealflow.api.Schema;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.plan.Task;

/** An input of a task. */
record Member(TaskRunner runner, Task.Input input) {
  Section.Reader describe(long maskBits) {
    return new Section.Reader(Section.Owner.of(runner.getTask()), getName(), maskBits);
  }

  /** Returns whether the rows that waited for {@code stored} now wait for this input. */
  boolean continues(Section.Reader stored) {
    return Section.Owner.of(runner.getTask()).continues(stored.owner())
        && getName().equals(stored.input());
  }

  Schema getSchema() {
    return runner.getSchema(input);
  }

  private String getName() {
    return runner.getTask().component().getInputs().get(input.index()).name();
  }
}
