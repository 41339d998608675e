package io.sealflow.verifier;

import io.sealflow.protocol.batch.Batch;

/**
 * A record, or an action between records.
 *
 * @param id identifies the step in both runs of an experiment
 * @param input the position of the record's input, {@link #RESTART} or {@link #SPLIT}
 * @param row one row
 */
record Step(int id, int input, Batch row) {
  /** Checkpoints the state and restores it into a new instance. */
  static final int RESTART = -1;

  /** Sends the following records to a second instance, whose state is merged at the end. */
  static final int SPLIT = -2;

  static Step createAction(int id, int action) {
    return new Step(id, action, Batch.of(0));
  }
}
