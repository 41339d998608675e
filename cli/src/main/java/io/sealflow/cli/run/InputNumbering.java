package io.sealflow.cli.run;

import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerInputs.Attempt;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the sequence numbers of an input, so that sending it again is a retry. The controllers
 * store each choice before a record is sent.
 */
public final class InputNumbering {
  /** Bounds the history of a name that has sealed scattered keys through another interface. */
  private static final int MAX_INTERVAL_COUNT = 1 << 16;

  private final List<Input> inputs;
  private final Consumer<InputHistory> store;
  private long revision;
  private boolean isResumable;

  /** Continues {@code history}, which was read after the present session was opened. */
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

    throw new IllegalArgumentException(
        canResume(interrupted)
            ? "the producer's previous input was interrupted after %d lines. If this input starts with the same lines, pass --first-sequence %d; otherwise pass --new-input"
                .formatted(nextSequence - interrupted.firstSequence(), interrupted.firstSequence())
            : "the producer's input from sequence number %d was interrupted, and the name has been used since, so it cannot be resumed. Pass --new-input to save every line of this input"
                .formatted(interrupted.firstSequence()));
  }

  /**
   * Stores that {@code attempt} is about to send an input, unless that has been sent completely
   * before. Returns the input with all its attempts.
   */
  public Input beginInput(
      @Nullable Long fingerprint, long firstSequence, long nowMillis, Attempt attempt) {
    int index = findIndex(firstSequence);
    Input input = new Input(fingerprint, firstSequence, false, nowMillis, List.of(attempt));
    if (index < 0) {
      inputs.removeIf(other -> other.fingerprint() == null && other.isComplete());
      if (inputs.size() == ProducerInputs.MAX_INPUT_COUNT) {
        inputs.removeFirst();
      }
      inputs.add(input);
      isResumable = true;
    } else if (fingerprint == null || !fingerprint.equals(inputs.get(index).fingerprint())) {
      inputs.set(index, input);
      isResumable = index == inputs.size() - 1;
    } else if (!inputs.get(index).isComplete() && !canResume(inputs.get(index))) {
      // Other events may have taken the numbers after the earlier attempts.
      inputs.set(index, input);
    } else {
      input = addAttempt(inputs.get(index), attempt);
      inputs.set(index, input);
    }
    forgetOldAttempts();
    storeHistory();
    return input;
  }

  /** Returns whether no other events than the lines of {@code input} have had their numbers. */
  public static boolean ownsSequences(InputHistory history, Input input) {
    return (input.isComplete()
            || (history.isResumable() && input.equals(history.inputs().getLast())))
        && !input.attempts().isEmpty()
        && input.attempts().getFirst().firstSequence() <= input.firstSequence();
  }

  /** Stores that every line of the input has its outcome. */
  public void completeInput(long firstSequence) {
    int index = findIndex(firstSequence);
    inputs.set(index, changeInput(inputs.get(index), true, inputs.get(index).attempts()));
    storeHistory();
  }

  private static Input addAttempt(Input input, Attempt attempt) {
    if (input.isComplete()) {
      return input;
    }
    Stream<Attempt> earlier =
        input.attempts().stream().filter(other -> other.firstSequence() < attempt.firstSequence());
    return changeInput(input, false, Stream.concat(earlier, Stream.of(attempt)).toList());
  }

  private void forgetOldAttempts() {
    long intervalCount = 0;
    for (int index = inputs.size() - 1; index >= 0; index--) {
      Input input = inputs.get(index);
      intervalCount +=
          input.attempts().stream()
              .mapToLong(attempt -> attempt.sealedRegion().getIntervalCount())
              .sum();
      if (intervalCount > MAX_INTERVAL_COUNT) {
        inputs.set(index, changeInput(input, input.isComplete(), List.of()));
      }
    }
  }

  private static Input changeInput(Input input, boolean isComplete, List<Attempt> attempts) {
    return new Input(
        input.fingerprint(), input.firstSequence(), isComplete, input.startMillis(), attempts);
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
