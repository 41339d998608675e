package io.sealflow.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.control.ProducerRequests.InputHistory;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputNumberingTest {
  private static final int LINE_COUNT = 10;

  private InputHistory history = new InputHistory(0, List.of(), false);
  private final List<String> savedLines = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void scriptThatIsRestartedAfterEachInterruptionSavesEachLineOnce(long seed) {
    Random random = new Random(seed);
    long file = 0;
    while (file < 8) {
      int lineCount = random.nextInt(5) == 0 ? random.nextInt(LINE_COUNT) : LINE_COUNT;
      sendInput(file, lineCount);
      file = lineCount == LINE_COUNT ? file + 1 : 0;
    }
    assertThat(savedLines).hasSize(8 * LINE_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void streamIsNewInputUnlessItsPredecessorWasInterrupted() {
    sendInput(null, LINE_COUNT);
    sendInput(null, 0);
    sendInput(null, 4);
    assertThatThrownBy(() -> sendInput(null, LINE_COUNT))
        .hasMessageContaining("--first-sequence 10");
    assertThat(savedLines).hasSize(14);
  }

  @Test
  void interruptedInputIsNotResumedOverTheNumbersOfALaterOne() {
    sendInput(1L, 4);
    InputNumbering numbering = createNumbering();
    var input = beginInput(numbering, 2L, 4);
    savedLines.add("2:0");
    numbering.completeInput(input);
    assertThatThrownBy(() -> sendInput(1L, LINE_COUNT)).hasMessageContaining("cannot be resumed");
  }

  @Test
  void eachAttemptThatSendsNewLinesIsStored() {
    IntStream.of(3, 3, 7, LINE_COUNT, LINE_COUNT).forEach(lineCount -> sendInput(1L, lineCount));

    assertThat(history.inputs().getFirst().attempts())
        .map(ProducerInputs.Attempt::firstSequence)
        .containsExactly(0L, 3L, 7L);
  }

  private ProducerInputs.Input beginInput(
      InputNumbering numbering, Long fingerprint, long firstSequence) {
    return numbering.beginInput(
        fingerprint,
        null,
        firstSequence,
        0,
        new ProducerInputs.Attempt(savedLines.size(), SealMap.EMPTY, null));
  }

  private InputNumbering createNumbering() {
    return new InputNumbering(history, savedLines.size(), changed -> history = changed);
  }

  private void sendInput(Long fingerprint, int lineCount) {
    InputNumbering numbering = createNumbering();
    long firstSequence = numbering.findFirstSequence(fingerprint, savedLines.size());
    var input = beginInput(numbering, fingerprint, firstSequence);
    for (long line = savedLines.size() - firstSequence; line < lineCount; line++) {
      savedLines.add(fingerprint + ":" + line);
    }
    if (lineCount == LINE_COUNT) {
      numbering.completeInput(input);
    }
  }
}
