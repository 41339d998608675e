package io.sealflow.protocol.id;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LogMapTest {
  private final Random random = new Random(1);

  @Test
  void behavesLikeASortedMap() {
    LogMap<Integer> actual = new LogMap<>();
    Map<LogId, Integer> expected = new TreeMap<>();
    for (int round = 0; round < 2000; round++) {
      LogId log = drawLog(0);
      if (random.nextInt(4) == 0) {
        actual.set(log, null);
        expected.remove(log);
      } else {
        actual.set(log, round);
        expected.put(log, round);
      }
      LogId probe = drawLog(-2);
      assertThat(actual.get(probe)).isEqualTo(expected.get(probe));
    }
    assertThat(actual.getValues()).containsExactlyElementsOf(expected.values());
  }

  private LogId drawLog(int minIndex) {
    LogGroup.Kind kind = LogGroup.Kind.values()[random.nextInt(LogGroup.Kind.values().length)];
    return new LogGroup(kind, random.nextInt(minIndex, 5)).getLog(random.nextInt(minIndex, 40));
  }
}
