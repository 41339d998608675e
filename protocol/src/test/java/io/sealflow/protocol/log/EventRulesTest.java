package io.sealflow.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventRulesTest {
  @Test
  void findsTheFirstRowWithAnUnpairedSurrogateInDictionariesOfAnySize() {
    SplittableRandom random = new SplittableRandom(1);
    Field field = Field.of("text", FieldType.STRING);
    for (int round = 0; round < 500; round++) {
      String[] dictionary = new String[random.nextInt(1, 200)];
      Arrays.setAll(dictionary, index -> "text " + index);
      int invalidIndex = random.nextInt(dictionary.length);
      dictionary[invalidIndex] = String.valueOf(Character.MIN_HIGH_SURROGATE);
      long[] indexes = random.longs(random.nextInt(1, 200), 0, dictionary.length).toArray();
      int fromRow = random.nextInt(indexes.length);
      int expectedRow =
          IntStream.range(fromRow, indexes.length)
              .filter(row -> indexes[row] == invalidIndex)
              .findFirst()
              .orElse(indexes.length);

      Column column = Column.ofStrings(indexes, dictionary);
      assertThat(EventRules.findInvalidRow(field, column, fromRow, indexes.length))
          .isEqualTo(expectedRow);
    }
  }
}
