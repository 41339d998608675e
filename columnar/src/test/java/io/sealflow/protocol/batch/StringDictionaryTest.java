package io.sealflow.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StringDictionaryTest {
  @Test
  void numbersStringsByFirstOccurrenceAlsoIfTheirHashCodesCollide() {
    Random random = new Random(1);
    StringDictionary dictionary = new StringDictionary();
    Map<String, Integer> expected = new LinkedHashMap<>();
    for (int count = 0; count < 20_000; count++) {
      String text =
          random
              .ints(random.nextInt(8), 0, 3)
              .mapToObj(List.of("Aa", "BB", "c")::get)
              .collect(Collectors.joining());

      assertThat(dictionary.getOrAddIndex(text))
          .isEqualTo(expected.computeIfAbsent(text, absent -> expected.size()));
    }
    assertThat(dictionary.toArray()).containsExactlyElementsOf(expected.keySet());
  }
}
