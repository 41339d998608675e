package io.sealflow.operators.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StringRanksTest {
  private static final List<String> PARTS =
      List.of(
          "",
          "\0",
          "a",
          "b",
          "a long common prefix",
          "\u00fe",
          "\u00ff",
          "\uffff",
          "\ud83d\ude00",
          "\ud83d\ude01");

  @Test
  void rankIsTheNumberOfLesserUtf8Encodings() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      String[] strings = new String[random.nextInt(1, 200)];
      int partCount = random.nextInt(1, PARTS.size() + 1);
      Arrays.setAll(
          strings,
          _ ->
              random
                  .ints(random.nextInt(6), 0, partCount)
                  .mapToObj(PARTS::get)
                  .collect(Collectors.joining()));
      List<byte[]> encodings =
          Arrays.stream(strings).map(text -> text.getBytes(StandardCharsets.UTF_8)).toList();

      assertThat(StringRanks.computeRanks(strings))
          .containsExactly(
              encodings.stream()
                  .mapToLong(
                      own ->
                          encodings.stream()
                              .filter(other -> Arrays.compareUnsigned(other, own) < 0)
                              .count())
                  .toArray());
    }
  }
}
