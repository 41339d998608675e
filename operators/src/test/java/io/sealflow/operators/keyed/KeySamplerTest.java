package io.sealflow.operators.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.engine.KeyShare;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySamplerTest {
  private long nowNanos;
  private final KeySampler sampler = new KeySampler(() -> nowNanos);
  private int nextKey;

  @Test
  void aPeriodicHotKeyIsFoundAndLaterForgotten() {
    for (int batch = 0; batch < 10_000; batch++) {
      sampler.addRows(1024, row -> row % 4 == 0 ? "hot" : "key " + nextKey++);
    }
    assertThat(sampler.findHotKeys()).map(KeyShare::key).containsExactly("hot");
    assertThat(sampler.findHotKeys().getFirst().share()).isBetween(0.12, 0.4);

    sampler.addRows(5_000_000, _ -> "key " + nextKey++);
    assertThat(sampler.findHotKeys()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 240, 100_000})
  void aNewHotKeyRanksFirstWithinSeconds(int rowsPerSecond) {
    addSeconds(180, rowsPerSecond, "old");
    addSeconds(12, rowsPerSecond, "new");
    assertThat(sampler.findHotKeys().getFirst().key()).isEqualTo("new");

    addSeconds(12, rowsPerSecond, "new");
    assertThat(sampler.findHotKeys()).map(KeyShare::key).containsExactly("new");
    assertThat(sampler.findHotKeys().getFirst().share()).isBetween(0.45, 0.75);

    addSeconds(31, 0, "none");
    assertThat(sampler.findHotKeys()).isEmpty();
  }

  private void addSeconds(int secondCount, int rowsPerSecond, String hotKey) {
    for (int second = 0; second < secondCount; second++) {
      nowNanos += 1_000_000_000;
      sampler.addRows(rowsPerSecond, row -> row % 5 < 3 ? hotKey : "key " + nextKey++);
    }
  }

  @Test
  void aLongKeyIsCutBetweenCodePoints() {
    sampler.addRows(10, _ -> "a" + "😀".repeat(1000));

    assertThat(sampler.findHotKeys())
        .containsExactly(new KeyShare("a" + "😀".repeat(119) + "...", 1));
  }
}
