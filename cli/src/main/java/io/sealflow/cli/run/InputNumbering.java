package io.sealflow.cli.run;

import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the sequence numbers of an input, so that sending it again is a retry. The controllers
 * store each choice before a record is sent.
 */
public final class InputNumbering {
  private final List<Input> inputs;
  private final Consumer<InputHistory> store;
  private long revision;
  private boolean isResumable;

  /** Continues {@code history}, which was read before the present session was opened. */
  public InputNumbering(InputHistory history, long nextSequence, Consumer<InputHistory> store) {
    this.store = store;
    inputs = new ArrayList<>(history.inputs());
    revision = history.revision();
    isResumable = history.isResumable();
    // An input that has saved nothing is as if it had not been sent.
    if (inputs.removeIf(input -> input.firstSequence() >= nextSequence)) {
      isResumable = false;
    }
  }

  /**
   * Returns the first sequence number of the earlier input with {@code fingerprint}, or {@code
   * nextSequence}. Throws if an interruption makes that ambiguous.
   */
  public long findFirstSequence(@Nullable Long fingerprint, long nextSequence) {
    Input earlier =
        inputs.reversed().stream()
            .filter(input -> fingerprint != null && fingerprint.equals(input.fingerprint()))
            .findFirst()
            .orElse(null);
    if (earlier != null && (earlier.isComplete() || canResume(earlier))) {
      return earlier.firstSequence();
    }
    Input interrupted = earlier != null || inputs.isEmpty() ? earlier : inputs.getLast();
    if (interrupted == null || interrupted.isComplete()) {
      return nextSequence;
    }
    // Tells the controllers that the present session has sent nothing.
    storeHistory();
    throw new IllegalArgumentException(
        canResume(interrupted)
            ? "the producer's previous input was interrupted after %d lines. If this input starts with the same lines, pass --first-sequence %d; otherwise pass --new-input"
                .formatted(nextSequence - interrupted.firstSequence(), interrupted.firstSequence())
            : "the producer's input from sequence number %d was interrupted, and the name has been used since, so it cannot be resumed. Pass --new-input to save every line of this input"
                .formatted(interrupted.firstSequence()));
  }

  /** Stores that an input is about to be sent, unless it has been sent completely before. */
  public void beginInput(@Nullable Long fingerprint, long firstSequence) {
    int index = findIndex(firstSequence);
    if (index < 0) {
      inputs.removeIf(input -> input.fingerprint() == null && input.isComplete());
      if (inputs.size() == ProducerInputs.MAX_INPUT_COUNT) {
        inputs.removeFirst();
      }
      inputs.add(new Input(fingerprint, firstSequence, false));
      isResumable = true;
    } else if (fingerprint == null || !fingerprint.equals(inputs.get(index).fingerprint())) {
      inputs.set(index, new Input(fingerprint, firstSequence, false));
      isResumable = index == inputs.size() - 1;
    }
    storeHistory();
  }

  /** Stores that every line of the input has its outcome. */
  public void completeInput(long firstSequence) {
    int index = findIndex(firstSequence);
    inputs.set(index, new Input(inputs.get(index).fingerprint(), firstSequence, true));
    storeHistory();
  }

  private boolean canResume(Input input) {
    return isResumable && input.equals(inputs.getLast());
  }

  private int findIndex(long firstSequence) {
    return inputs.stream().map(Input::firstSequence).toList().indexOf(firstSequence);
  }

  private void storeHistory() {
    store.accept(new InputHistory(++revision, List.copyOf(inputs), isResumable));
  }
}
